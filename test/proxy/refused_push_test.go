package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/test/testcluster"
)

func TestProxy_reportsWhyAForwardedPushWasRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	require.NoError(t, cluster.Nodes[0].TryCall(http.MethodPatch, "/v1/repos/"+repositoryName, api.UpdateRequest{ReadOnly: new(true)}, nil))
	command := a.firstCommit + " " + strings.Repeat("0", len(a.firstCommit)) + " refs/heads/topic\x00report-status delete-refs\n"
	header := http.Header{"Content-Type": {"application/x-git-receive-pack-request"}, "X-Forwarded-For": {"192.0.2.1"}}
	for _, baseURL := range []string{cluster.Nodes[0].URL, proxy.URL} {
		response, err := testcluster.NewClient(t, baseURL, a.repository.Token).
			TrySend(http.MethodPost, "/"+repositoryName+".git/git-receive-pack", fmt.Sprintf("%04x%s0000", len(command)+4, command), header)
		require.NoError(t, err)
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
		require.Contains(t, string(response.Body), "read-only")
		require.Empty(t, response.Header.Get(tunnel.RefusalField))
	}
}
