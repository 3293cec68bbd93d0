package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// startRecordingServer answers every request with an empty object, and sends its Authorization header to the result.
func startRecordingServer(t *testing.T) (url string, authorizations chan string) {
	authorizations = make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("X-Request-Id", "1")
		_, _ = io.WriteString(writer, "{}") // The client reports a failure.
	}))
	t.Cleanup(server.Close)
	return server.URL, authorizations
}

func TestCommands_neverReplaceAnEmptyTokenByTheAdminToken(t *testing.T) {
	url, authorizations := startRecordingServer(t)
	directory := t.TempDir()
	manifest := `{"admin_token": "admin", "nodes": [{"url": "` + url + `"}]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(manifest), 0o600))
	t.Setenv("GITFLEET_URL", url)
	t.Setenv("GITFLEET_DATA_DIR", directory)
	for _, value := range []string{"", " \n"} {
		t.Setenv("GITFLEET_TOKEN", value)
		for _, arguments := range [][]string{{"repo", "delete", "--namespace=team"}, {"credential", "get"}} {
			_, err := runRootCommand("", arguments...)
			require.ErrorContains(t, err, "GITFLEET_TOKEN is empty")
		}
	}
	require.Empty(t, authorizations)

	_, err := runRootCommand("", "status", "--token=flag")
	require.NoError(t, err)
	require.Equal(t, "Bearer flag", <-authorizations)
	require.NoError(t, os.Unsetenv("GITFLEET_TOKEN"))
	_, err = runRootCommand("", "status")
	require.NoError(t, err)
	require.Equal(t, "Bearer admin", <-authorizations)
}

func TestCommands_refuseEmptyAndContradictoryInput(t *testing.T) {
	url, authorizations := startRecordingServer(t)
	t.Setenv("GITFLEET_URL", url)
	t.Setenv("GITFLEET_TOKEN", "token")
	t.Chdir(t.TempDir())
	for _, test := range []struct {
		arguments     []string
		expectedError string
	}{
		{[]string{"backup", "delete", "store", "--keep=9", "--keep=1"}, "repeated with another value"},
		{[]string{"backup", "delete", "store", "--backup=a", "--backup=b"}, "repeated with another value"},
		{[]string{"backup", "verify", "store", "--backup=a", "--backup=b"}, "repeated with another value"},
		{[]string{"salvage", "", "../store"}, "argument 1 is empty"},
		{[]string{"repo", "create", "team/app", "--label=run=1", "--label=run=2"}, "repeated with another value"},
		{[]string{"repo", "list", "/"}, `namespace "" is invalid`},
	} {
		t.Run(test.arguments[0], func(t *testing.T) {
			_, err := runRootCommand("", test.arguments...)
			require.ErrorContains(t, err, test.expectedError)
		})
	}
	require.Empty(t, authorizations)
}
