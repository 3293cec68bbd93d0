package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func runRootCommand(input string, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.Execute()
	return output.String(), err
}

func TestApplyVariables_refusesShellSyntaxAndTrimsSpace(t *testing.T) {
	for value, expected := range map[string]string{"a": "a", " a\r": "a", "a#1": "a#1", "a # rack 1": "", "# none": "", `"a"`: "", "'a'\r": ""} {
		t.Setenv("GITFLEET_ZONE", value)
		flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
		zone := flags.String("zone", "", "")
		if err := applyVariables(flags); expected == "" {
			require.ErrorContains(t, err, "GITFLEET_ZONE", value)
		}
		require.Equal(t, expected, *zone)
	}
}

func TestListUnknownVariables_acceptsTheFlagsOfEveryCommand(t *testing.T) {
	for _, name := range []string{"GITFLEET_ZONE", "GITFLEET_TOKEN", "GITFLEET_ZONES", "gitfleet_zone"} {
		t.Setenv(name, "a")
	}
	unknown := listUnknownVariables(newRootCommand())
	require.Subset(t, unknown, []string{"GITFLEET_ZONES", "gitfleet_zone"})
	require.NotContains(t, unknown, "GITFLEET_ZONE")
	require.NotContains(t, unknown, "GITFLEET_TOKEN")
}

func TestCommands_sendNoTokenToTheHostOfACheckedOutManifest(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("X-Request-Id", "1")
		_, _ = io.WriteString(writer, "{}") // The client reports a failure.
	}))
	defer server.Close()
	t.Chdir(t.TempDir())
	t.Setenv("GITFLEET_URL", "")
	t.Setenv("GITFLEET_TOKEN", "private")
	const path = "gitfleet-data/cluster.json"
	require.NoError(t, os.Mkdir("gitfleet-data", 0o755))
	require.NoError(t, os.WriteFile(path, []byte(`{"nodes": [{"url": "`+server.URL+`"}]}`), 0o600))

	for _, arguments := range [][]string{{"credential", "get"}, {"credential", "get", "--data-dir=gitfleet-data"}} {
		output, err := runRootCommand("protocol=http\nhost="+server.Listener.Addr().String()+"\n", arguments...)
		require.ErrorContains(t, err, "absolute --data-dir")
		require.Empty(t, output)
	}
	_, err := runRootCommand("", "status")
	require.ErrorContains(t, err, "may have come with a checkout", "a checkout with the umask 077 has the mode 0600")
	require.NoError(t, os.Chmod("gitfleet-data", 0o755|os.ModeSticky))
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = runRootCommand("", "status")
	require.ErrorContains(t, err, "may have come with a checkout")
	require.Zero(t, requestCount.Load())

	_, err = runRootCommand("", "status", "--data-dir=gitfleet-data")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o600))
	_, err = runRootCommand("", "status")
	require.NoError(t, err)
	require.EqualValues(t, 2, requestCount.Load())
	require.False(t, isWrittenByLocalCluster(path, []string{server.URL, "https://git.example.com"}))
}
