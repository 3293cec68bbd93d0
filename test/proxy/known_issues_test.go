package proxy

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestProxy_knownIssueAppliesADelayedPushAfterItsCopyWasRejected(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	otherRemote := cluster.Nodes[0].GetRemote(repositoryName)
	frontURL, takePost := startRecordingProxy(t, proxy.URL, sync.OnceFunc(func() {
		_, err := a.TryGit("push", otherRemote, "main:refs/heads/topic")
		assert.NoError(t, err)
	}))
	remote := testcluster.NewClient(t, frontURL, a.repository.Token).GetRemote(repositoryName)
	_, err := a.TryGit("push", remote, "main:refs/heads/topic")
	require.ErrorContains(t, err, "rejected")
	resend := takePost()
	a.RunGit("push", otherRemote, ":refs/heads/topic")
	a.RunGit("push", "--dry-run", remote, "main:refs/heads/other")
	resend()
	refs := a.RunGit("ls-remote", "origin", "topic")
	knownbug.ExpectFailure(t, "a push is applied through the proxy after its copy was rejected", func(t require.TestingT) { require.Empty(t, refs) })
}
