package largepush

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/api"
	"gitfleet/internal/model"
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
	source.RunGit("push", owner.GetRemote(repositoryName), "main")

	// The owner must still vote, or the shard loses its quorum with the next node.
	<-demotionTimeout
	cluster.Nodes[(owner.Index+2)%len(cluster.Nodes)].Kill()
	exchangePaths()
	testcluster.WaitUntil(t, pushCommit)
}

// No request has written to the shard's directory since the start of the node.
func TestUnwritableShardDirectory_evictsTheNodeUntilItWorks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 1, NodeFlags: []string{"--grace-period=1h"}})
	cluster.Nodes[0].CreateRepository(repositoryName)
	cluster.WaitUntilBalanced()
	owner, source := cluster.GetOwner(repositoryName), testcluster.NewWorkTree(t)
	gateway := cluster.Nodes[(owner.Index+1)%len(cluster.Nodes)]
	path := filepath.Join(owner.DataDirectory, "blobs", fmt.Sprint(model.FindShard(repositoryName, 1)))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	source.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	testcluster.WaitUntil(t, func() error {
		_, err := source.TryGit("push", gateway.GetRemote(repositoryName), "main")
		return err
	})
	testcluster.WaitUntil(t, func() error {
		var status api.Cluster
		if err := gateway.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || strings.HasSuffix(status.Nodes[owner.Index].Fault, "its writes") {
			return err
		}
		return fmt.Errorf("cluster status is %+v", status)
	})
	require.Error(t, owner.TryCall(http.MethodGet, "/readyz", nil, nil))
	testcluster.CloneWorkTree(t, gateway.GetRemote(repositoryName))

	require.NoError(t, os.Remove(path))
	owner.WaitUntilReady()
	cluster.WaitUntilHealthy()
}
