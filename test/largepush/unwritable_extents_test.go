package largepush

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/test/testcluster"
)

// A regular file in place of the directory fails the writes of root too.
func TestUnwritableExtentDirectory_movesTheLeadership(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	owner, source := cluster.GetOwner(repositoryName), testcluster.NewWorkTree(t)
	path := filepath.Join(owner.DataDirectory, "blobs")
	require.NoError(t, os.WriteFile(path+".file", nil, 0o600))
	exchangePaths := func(expectsReady bool) {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, path+".file", unix.RENAME_EXCHANGE))
		require.Eventually(t, func() bool {
			return (owner.TryCall(http.MethodGet, "/readyz", nil, nil) == nil) == expectsReady
		}, time.Minute, 10*time.Millisecond)
	}
	exchangePaths(false)
	source.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	source.RunGit("push", cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)].GetRemote(repositoryName), "main")
	exchangePaths(true)
}
