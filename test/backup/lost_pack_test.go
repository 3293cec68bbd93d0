package backup

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/test/testcluster"
)

func TestRestore_namesTheForkThatInheritsALostPack(t *testing.T) {
	t.Parallel()
	f, tree := startFixture(t, 1), testcluster.NewWorkTree(t)
	f.Nodes[0].CreateRepository("team/base")
	f.pushFile(tree, "team/base", inlineBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/early"})
	f.pushFile(tree, "team/base", fileBytes)
	f.forkRepository("team/base", api.ForkRequest{Name: "team/late"})
	expectedRefs, survivor := f.listRefs("team/late"), f.GetOwner("team/base")
	f.createBackup(f.admin)

	// The last write needs the survivor for its quorum, so that has stored the earlier ones.
	f.Nodes[(survivor.Index+1)%len(f.Nodes)].Kill()
	survivor.CreateRepository("other/barrier")
	f.KillAll()
	for path := range survivor.ListFiles("blobs") {
		require.NoError(t, os.Remove(path))
	}
	survivor.Start()
	survivor.ForceRecover(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *testcluster.Node) bool { return node == survivor })...)
	for _, node := range f.Nodes {
		if node != survivor {
			node.RemoveData()
			node.Start()
		}
	}
	f.WaitUntilHealthy()

	report := f.restoreBackup(f.admin, backup.RestoreOptions{})
	require.EqualValues(t, 1, report.PresentCount, "only team/early is intact")
	require.Len(t, report.Failures, 2)
	require.Equal(t, []string{"team/base", "team/late"}, []string{report.Failures[0].Name, report.Failures[1].Name})
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/late"))
	require.Equal(t, report.Failures[:1], f.restoreBackup(f.admin, backup.RestoreOptions{}).Failures)
	f.requireIntact("team/late", expectedRefs)
	require.NoError(t, f.admin.PurgeRepository(t.Context(), "team/base"))
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{}).Failures)
	f.requireIntact("team/base", expectedRefs)
}
