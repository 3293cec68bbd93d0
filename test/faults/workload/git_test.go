package workload

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/history"
)

func TestRunGit_distinguishesARefusedTokenFromABrokenConnection(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" && strings.HasPrefix(request.URL.Path, "/broken/") {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("WWW-Authenticate", "Basic")
		http.Error(writer, "invalid token", http.StatusUnauthorized)
	}))
	defer server.Close()
	local, err := initGitRepository(t.TempDir())
	require.NoError(t, err)
	for name, expected := range map[string]history.Outcome{"refused": history.Unauthorized, "broken": history.Failed} {
		_, err := local.runGit(nil, "ls-remote", (&repository{name: name, token: "token"}).getGitURL(server.URL))
		require.Equal(t, expected, new(Workload).recordOperation(history.Operation{Outcome: history.Failed}, err).Outcome, "%v", err)
	}
}
