package product

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestImportRefreshChangesSettingsAfterAnUnansweredCheck(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t)
	source.CommitFile("a", nil)
	runJSON[api.Repository](f.newCommandLine(), "repo", "import", source.Directory, "team/app")
	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)
	var patchCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPatch && patchCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer server.Close()
	cli := commandLine{t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken}}
	refreshed := runJSON[api.Repository](cli, "repo", "import", source.Directory, "team/app", "--label=run=42")
	require.Equal(t, map[string]string{"run": "42"}, refreshed.Labels)
}
