package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// createGrandchild forks team/root twice in a chain, and purges the fork in between after updateChild.
func (f *fixture) createGrandchild(updateChild func()) {
	f.forkRepository("team/root", api.ForkRequest{Name: "team/child"})
	updateChild()
	f.forkRepository("team/child", api.ForkRequest{Name: "team/grandchild"})
	require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), "team/child"))
}

// pruneLaterSecret restores team/grandchild while team/root has a commit from after the backup, and returns the forks that retain that commit.
func (f *fixture) pruneLaterSecret(tree *testcluster.WorkTree) []string {
	firstCommit := f.pushFile(tree, "team/root", inlineBytes)
	f.createBackup(f.admin)
	require.NoError(f.t, f.admin.PurgeRepository(f.t.Context(), "team/grandchild"))
	f.waitForNoRetainingFork("team/root")
	secretCommit := f.pushFile(tree, "team/root", inlineBytes)
	require.Empty(f.t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team/grandchild"}).Failures)
	require.False(f.t, f.isCommitReadable("team/grandchild", secretCommit))
	tree.RunGit("reset", "--hard", firstCommit)
	tree.RunGit("push", "--force", f.getRemote("team/root"), "HEAD:main")
	return f.pruneNow("team/root").RetainingForkNames
}

func TestRestore_pinsNoLaterVersionOfARootThatWasEmpty(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/root")
	f.createGrandchild(func() { f.pushFile(testcluster.NewWorkTree(t), "team/child", inlineBytes) })
	for range 2 { // The second backup has the restored grandchild.
		require.Empty(t, f.pruneLaterSecret(tree))
	}

	f.pushFile(tree, "team/root", inlineBytes)
	tree.RunGit("push", f.getRemote("team/grandchild"), "HEAD:refs/heads/copy")
	tree.RunGit("push", "--force", f.getRemote("team/root"), "HEAD~:main")
	require.Equal(t, 1, f.pruneNow("team/root").RetainingForks, "the prune must still count a pushed copy")
}

func TestRestore_pinsNoLaterVersionOfACopiedRoot(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/root")
	f.pushFile(tree, "team/root", inlineBytes)
	f.createGrandchild(func() { f.pushFile(testcluster.CloneWorkTree(t, f.getRemote("team/child")), "team/child", inlineBytes) })
	f.pushFile(tree, "team/root", inlineBytes)
	f.createBackup(f.admin)

	target := startFixture(t, 1) // It never has the inherited version, so the grandchild gets a copy.
	target.store = f.store
	require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: "team/root"}).Failures)
	secretCommit := target.pushFile(tree, "team/root", inlineBytes)
	require.Empty(t, target.restoreBackup(target.admin, backup.RestoreOptions{Selection: "team/grandchild"}).Failures)
	require.False(t, target.isCommitReadable("team/grandchild", secretCommit))
	tree.RunGit("push", "--force", target.getRemote("team/root"), "HEAD~:main")
	require.Empty(t, target.pruneNow("team/root").RetainingForkNames)
}
