package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestKnownIssue_proxyHidesWhyAForwardedPushWasRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	require.NoError(t, cluster.Nodes[0].TryCall(http.MethodPatch, "/v1/repos/"+repositoryName, api.UpdateRequest{ReadOnly: new(true)}, nil))
	command := a.firstCommit + " " + strings.Repeat("0", len(a.firstCommit)) + " refs/heads/topic\x00report-status delete-refs\n"
	header := http.Header{"Content-Type": {"application/x-git-receive-pack-request"}, "X-Forwarded-For": {"192.0.2.1"}}
	sendPush := func(baseURL string) string {
		response, err := testcluster.NewClient(t, baseURL, a.repository.Token).
			TrySend(http.MethodPost, "/"+repositoryName+".git/git-receive-pack", fmt.Sprintf("%04x%s0000", len(command)+4, command), header)
		require.NoError(t, err)
		return string(response.Body)
	}
	require.Contains(t, sendPush(cluster.Nodes[0].URL), "read-only")
	message := sendPush(proxy.URL)
	t.Log(message)
	knownbug.ExpectFailure(t, "the proxy hides why a forwarded push was refused", func(t require.TestingT) { require.Contains(t, message, "read-only") })
}
