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

func TestHungDatabase_isReadFromAnotherReplica(t *testing.T) {
	t.Parallel()
	checkReadWithHungDatabase(t, repositoryName)
}

func TestHungDatabase_doesNotBlockAFork(t *testing.T) {
	t.Parallel()
	checkReadWithHungDatabase(t, repositoryName+"-fork")
}

// Opening a FIFO blocks, like a read of a sector that the device keeps retrying.
func checkReadWithHungDatabase(t *testing.T, readName string) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	created, source := cluster.Nodes[0].CreateRepository(repositoryName), testcluster.NewWorkTree(t)
	for seed := range uint64(8) {
		source.CommitFile(fmt.Sprint(seed), testcluster.GenerateBytes(seed, 300<<10))
		source.RunGit("push", cluster.Nodes[0].GetRemote(repositoryName), "main")
	}
	paths := waitForDatabases(t, cluster, created.ID, func(size int64) bool { return size > 300<<10 })
	require.NoError(t, cluster.Nodes[0].TryCall(http.MethodPost, "/v1/repos/"+repositoryName+"/forks", map[string]string{"name": repositoryName + "-fork"}, nil))
	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitUntilBalanced()
	owner := cluster.GetOwner(repositoryName)
	require.NoError(t, syscall.Mkfifo(paths[owner.Index]+".fifo", 0o600))
	require.NoError(t, os.Rename(paths[owner.Index]+".fifo", paths[owner.Index]))

	result := make(chan error, 1)
	go func() {
		result <- cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)].TryCall(http.MethodGet, "/v1/repos/"+readName+"/archive", nil, nil)
	}()
	require.Eventually(t, func() bool { return len(result) > 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, <-result)
	// The gauge is set after the node has begun to refuse requests.
	require.Eventually(t, func() bool { return owner.ReadMetric("gitfleet_node_faulty") == 1 }, time.Minute, 10*time.Millisecond)
}
