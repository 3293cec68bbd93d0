package largepush

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// The next checkpoint skips the effects that a database already has, and the log then drops them.
func TestCheckpoint_interruptedBeforeItsCatalogWriteSurvivesDamagedDatabases(t *testing.T) {
	t.Parallel()
	var holdPaths []string
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}, ConfigureNode: func(node *testcluster.Node) {
		directory := t.TempDir()
		holdPaths = append(holdPaths, filepath.Join(directory, string(failpoint.CatalogWrite)))
		require.NoError(t, os.WriteFile(holdPaths[node.Index], nil, 0o600))
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+directory)
	}})
	created, source := cluster.Nodes[0].CreateRepository(repositoryName), testcluster.NewWorkTree(t)
	var pushCount uint64
	pushUntil := func(check func() error) {
		testcluster.WaitUntil(t, func() error {
			err := check()
			if err != nil {
				pushCount++
				source.CommitFile(fmt.Sprint(pushCount), testcluster.GenerateBytes(pushCount, 300<<10))
				source.RunGit("push", cluster.Nodes[0].GetRemote(repositoryName), "main")
			}
			return err
		})
	}
	for _, path := range holdPaths {
		pushUntil(func() error { _, err := os.Stat(path + failpoint.ReachedSuffix); return err })
	}
	paths := waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size > 300<<10 })
	cluster.KillAll()
	for _, path := range paths[:2] {
		for offset := int64(100_000); offset < 300_000; offset += 50_000 {
			filetest.FlipBit(t, path, offset)
		}
	}
	for _, path := range holdPaths {
		require.NoError(t, os.Remove(path))
	}
	requireClones := func() {
		cluster.StartAll()
		cluster.WaitUntilBalanced()
		for _, node := range cluster.Nodes {
			require.Equal(t, source.RunGit("for-each-ref"), cloneAndListRefs(t, node, repositoryName))
		}
	}
	requireClones()
	pushUntil(func() error {
		if counts := readCheckpointCounts(cluster); slices.Min(counts) == 0 {
			return fmt.Errorf("the nodes have finished %v checkpoints, expected one each", counts)
		}
		return nil
	})
	cluster.KillAll()
	requireClones()
}
