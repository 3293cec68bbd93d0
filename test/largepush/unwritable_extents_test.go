package largepush

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// A regular file in place of the directory fails the writes of root too.
func TestUnwritableExtentDirectory_movesTheLeadership(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	owner, source := cluster.GetOwner(repositoryName), testcluster.NewWorkTree(t)
	remote := cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)].GetRemote(repositoryName)
	source.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	pushCommit := func() error {
		_, err := source.TryGit("push", remote, "main")
		return err
	}
	path := filepath.Join(owner.DataDirectory, "blobs")
	require.NoError(t, os.WriteFile(path+".file", nil, 0o600))
	exchangePaths := func() {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".file", unix.RENAME_EXCHANGE))
	}

	exchangePaths()
	demotionTimeout := time.After(15 * time.Second) // A faulty node would have lost its vote by then.
	require.NoError(t, pushCommit())                // The gateway retries for longer than a failover takes.
	source.CommitFile("large", testcluster.GenerateBytes(2, 2<<20))
	_, err := source.TryGit("push", owner.GetRemote(repositoryName), "main")
	knownbug.ExpectFailure(t, "a node that cannot store extents refuses large pushes", func(t require.TestingT) { require.NoError(t, err) })

	// The owner must still vote, or the shard loses its quorum with the next node.
	<-demotionTimeout
	cluster.Nodes[(owner.Index+2)%len(cluster.Nodes)].Kill()
	exchangePaths()
	testcluster.WaitUntil(t, pushCommit)
}
