package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The records and the backup of 06eae7c lack key RO, so the root of the fork is unknown.
func TestUpgrade_searchesAndCountsAForkOfTheReleaseThatIsRestoredBeforeItsRoot(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.Version4Release, testcluster.Options{NodeCount: 1, ShardCount: 2})
	root := d.createRepository("team/root", "sha1")
	d.pushCommit(root, smallPushBytes)
	secretCommit := d.pushCommit(root, smallPushBytes)
	child := d.forkRepository(root, api.ForkRequest{Name: "agents/child"})
	grandchild := d.forkRepository(child, api.ForkRequest{Name: "agents/grandchild"})
	store := t.TempDir()
	require.NoError(t, d.runBackupCommand("create", store))
	restartWithCurrentBinary(d)
	listHolders := func() []string {
		var page api.ObjectSearchPage
		d.node.Call(http.MethodPost, "/v1/namespaces/agents/object-search", api.ObjectSearchRequest{IDs: []string{secretCommit}}, &page)
		require.Empty(t, page.Unsearched)
		return page.Holders
	}
	require.Equal(t, []string{child.Name, grandchild.Name}, listHolders())

	for _, purged := range []*repository{grandchild, child, root} {
		d.purgeRepository(purged)
	}
	for _, restored := range []*repository{grandchild, root} {
		require.NoError(t, d.runBackupCommand("restore", store, restored.Name))
	}
	root.RunGit("push", "--force", d.node.GetRemote(root.Name), secretCommit+"~:refs/heads/main")
	require.Equal(t, 1, d.pruneNow(root).RetainingForks)
	require.Equal(t, []string{grandchild.Name}, listHolders())
}
