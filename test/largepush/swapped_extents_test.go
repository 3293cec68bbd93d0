package largepush

import (
	"bytes"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/test/testcluster"
)

func TestSwappedExtentFiles_areReplacedInsteadOfServed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	names, tips := []string{"first/app", "second/app"}, map[string]string{}
	for index, name := range names {
		cluster.Nodes[0].CreateRepository(name)
		source := testcluster.NewWorkTree(t)
		tips[name] = source.CommitFile("large", testcluster.GenerateBytes(uint64(index), 2<<20))
		source.RunGit("-c", "pack.compression=0", "push", cluster.Nodes[0].GetRemote(name), "main") // The packs have equal sizes.
	}
	damaged := cluster.Nodes[0]
	var paths []string
	require.Eventually(t, func() bool {
		paths = slices.Collect(maps.Keys(damaged.ListFiles("blobs/1")))
		return len(paths) == len(names)
	}, testcluster.Timeout, 10*time.Millisecond)
	damaged.Kill()
	expected, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.EqualValues(t, len(expected), damaged.ListFiles("blobs/1")[paths[1]])
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, paths[0], unix.AT_FDCWD, paths[1], unix.RENAME_EXCHANGE))
	damaged.Start()
	cluster.WaitUntilBalanced()

	for name, tip := range tips {
		require.Equal(t, tip, testcluster.CloneWorkTree(t, damaged.GetRemote(name)).RunGit("rev-parse", "HEAD"))
	}
	require.Eventually(t, func() bool {
		actual, _ := os.ReadFile(paths[0])
		return bytes.Equal(expected, actual)
	}, testcluster.Timeout, 10*time.Millisecond)
}
