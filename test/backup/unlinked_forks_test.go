package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

// pruneAfterLateRestore backs up a chain of forks of team/base, which all have a pushed copy of its secret. It purges
// them, restores the last one and then team/base, and returns the count of a prune of the secret.
func pruneAfterLateRestore(t *testing.T, forks []string) (*fixture, int) {
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	names := append([]string{"team/base"}, forks...)
	for index, fork := range forks {
		f.forkRepository(names[index], api.ForkRequest{Name: fork})
	}
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	tree.CommitFile("secret", []byte("secret"))
	for _, name := range names {
		tree.RunGit("push", f.getRemote(name), "HEAD:refs/heads/main")
	}
	f.createBackup(f.admin)
	for _, name := range names {
		require.NoError(t, f.admin.PurgeRepository(t.Context(), name))
	}
	for _, name := range []string{forks[len(forks)-1], "team/base"} {
		require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: name}).Failures)
	}
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	return f, f.pruneNow("team/base").RetainingForks
}

func TestPrune_countsAForkThatWasRestoredBeforeItsParent(t *testing.T) {
	t.Parallel()
	f, count := pruneAfterLateRestore(t, []string{"agents/fork"})
	require.Equal(t, 1, count)
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "agents/fork"))
	f.waitForNoRetainingFork("team/base")
}

// The original team/base is the ancestor of a fork that has released its restored, unlinked parent.
func TestPrune_countsTheForkOfAPurgedUnlinkedFork(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 2), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	f.forkRepository("team/base", api.ForkRequest{Name: "team/middle"})
	f.forkRepository("team/middle", api.ForkRequest{Name: "team/restored"})
	f.createBackup(f.admin)
	for _, name := range []string{"team/restored", "team/middle"} {
		require.NoError(t, f.admin.PurgeRepository(t.Context(), name))
	}
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team/restored"}).Failures)
	f.forkRepository("team/restored", api.ForkRequest{Name: "team/task"})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/restored"))
	testcluster.WaitUntil(t, func() error {
		usage, err := f.admin.GetNamespaceUsage(t.Context(), "team")
		if err == nil && usage.DeletedAncestors.RepoCount > 0 {
			err = fmt.Errorf("%d deleted ancestors remain, expected 0", usage.DeletedAncestors.RepoCount)
		}
		return err
	})
	firstCommit := f.pushFile(tree, "team/base", inlineBytes)
	tree.RunGit("push", f.getRemote("team/task"), f.pushFile(tree, "team/base", inlineBytes)+":refs/heads/main")
	tree.RunGit("push", "--force", f.getRemote("team/base"), firstCommit+":main")
	require.Equal(t, 1, f.pruneNow("team/base").RetainingForks)
}

func TestPrune_countsAnUnlinkedDescendantOnlyForItsOwnRoot(t *testing.T) {
	t.Parallel()
	f, count := pruneAfterLateRestore(t, []string{"agents/middle", "agents/task"})
	require.Equal(t, 1, count)

	tree := testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("agents/unrelated")
	f.pushFile(tree, "agents/unrelated", inlineBytes)
	f.pushFile(tree, "agents/unrelated", inlineBytes)
	tree.RunGit("push", "--force", f.getRemote("agents/unrelated"), "HEAD~:main")
	require.Zero(t, f.pruneNow("agents/unrelated").RetainingForks)
}
