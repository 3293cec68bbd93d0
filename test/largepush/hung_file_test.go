package largepush

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// Opening a FIFO blocks, like a read of a sector that the device keeps retrying.
func TestHungDatabase_isReadFromAnotherReplica(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	created, source := cluster.Nodes[0].CreateRepository(repositoryName), testcluster.NewWorkTree(t)
	for seed := range uint64(8) {
		source.CommitFile(fmt.Sprint(seed), testcluster.GenerateBytes(seed, 300<<10))
		source.RunGit("push", cluster.Nodes[0].GetRemote(repositoryName), "main")
	}
	paths := waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size > 300<<10 })
	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitUntilBalanced()
	owner := cluster.GetOwner(repositoryName)
	require.NoError(t, syscall.Mkfifo(paths[owner.Index]+".fifo", 0o600))
	require.NoError(t, os.Rename(paths[owner.Index]+".fifo", paths[owner.Index]))

	result := make(chan error, 1)
	go func() {
		result <- cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)].TryCall(http.MethodGet, "/v1/repos/"+repositoryName+"/archive", nil, nil)
	}()
	require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, <-result)
}
