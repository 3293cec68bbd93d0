package largepush

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

func TestDamagedInodes_areSetAsideAtStart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository(repositoryName)
	source.CommitFile("file", testcluster.GenerateBytes(1, 2<<20))
	source.RunGit("push", node.GetRemote(repositoryName), "main")
	expectedRefs := cloneAndListRefs(t, node, repositoryName)
	node.Kill()

	// strace matches the argument of a call, and os.RemoveAll passes base names.
	const damagedName = "damaged-inode"
	strace := []string{prerequisite.RequireProgram(t, "strace"), "-D", "-f", "--seccomp-bpf", "-qq", "--output=" + os.DevNull, "--trace=openat,newfstatat,unlinkat", "--inject=openat,newfstatat,unlinkat:error=EBADMSG", "--trace-path=" + damagedName}
	parents := []string{"blobs", "repos", "cache/files", "spill"}
	for _, parent := range parents {
		require.NoError(t, os.MkdirAll(filepath.Join(node.DataDirectory, parent, damagedName), 0o700))
		for _, suffix := range []string{"", ".rebuild"} {
			strace = append(strace, "--trace-path="+filepath.Join(node.DataDirectory, parent+suffix, damagedName))
		}
	}
	node.Command = append(strace, node.Command...)
	node.Start()
	cluster.WaitUntilHealthy()
	for _, parent := range parents {
		require.NoDirExists(t, filepath.Join(node.DataDirectory, parent, damagedName))
	}
	require.Equal(t, expectedRefs, cloneAndListRefs(t, node, repositoryName))
}
