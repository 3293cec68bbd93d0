package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

const repairedRepositoryCount = 24

// repairCluster has small repositories in databases, and logs that no longer have their pushes.
type repairCluster struct {
	*testcluster.Cluster
	t    *testing.T
	data *dataset
	// names maps the name of each database file to that of its repository.
	names map[string]string
}

func getFailpointPath(node *testcluster.Node, name failpoint.Name) string {
	return filepath.Join(node.DataDirectory+".failpoints", string(name))
}

func startRepairCluster(t *testing.T, nodeCount, shardCount int, gracePeriod string) *repairCluster {
	t.Parallel()
	r := &repairCluster{t: t, names: map[string]string{}, Cluster: testcluster.Start(t, testcluster.Options{
		NodeCount: nodeCount, ShardCount: shardCount, NodeFlags: []string{"--checkpoint-bytes=2MiB", "--grace-period=" + gracePeriod},
		ConfigureNode: func(node *testcluster.Node) {
			require.NoError(t, os.MkdirAll(getFailpointPath(node, ""), 0o700))
			node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+getFailpointPath(node, ""))
		},
	})}
	r.data = &dataset{t: t, tree: testcluster.NewWorkTree(t), tips: map[string]string{}}
	tip := r.data.tree.CommitFile("file", []byte("first"))
	for index := range repairedRepositoryCount {
		created := r.Nodes[0].CreateRepository(findName(fmt.Sprint("small-", index), model.ShardID(index%shardCount+1), shardCount))
		r.data.tree.RunGit("push", r.Nodes[0].GetRemote(created.Name), "main")
		r.data.tips[created.Name], r.names[created.ID+".db"] = tip, created.Name
	}
	r.truncateLogs(shardCount)
	return r
}

// truncateLogs pushes to other repositories until each replica has the databases and has removed a part of its log.
func (r *repairCluster) truncateLogs(shardCount int) {
	tree, round := testcluster.NewWorkTree(r.t), uint64(0)
	var fillers []string
	for index := range shardCount {
		fillers = append(fillers, r.Nodes[0].CreateRepository(findName("filler", model.ShardID(index+1), shardCount)).Name)
	}
	testcluster.WaitUntil(r.t, func() error {
		round++
		tree.CommitFile("file", testcluster.GenerateBytes(round, model.MaxRowPackBytes*3/4))
		for _, name := range fillers {
			tree.RunGit("push", r.Nodes[0].GetRemote(name), "main")
		}
		databaseCount := 0
		for _, node := range r.Nodes {
			databaseCount += len(r.listDatabases(node))
		}
		if databaseCount < 3*repairedRepositoryCount || int(round)*shardCount < 16 {
			return fmt.Errorf("the nodes have %d databases", databaseCount)
		}
		return nil
	})
}

// listDatabases returns the sorted paths of the databases of the small repositories.
func (r *repairCluster) listDatabases(node *testcluster.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "repos", "*", "*.db")) // The pattern is valid.
	return slices.DeleteFunc(paths, func(path string) bool { return r.names[filepath.Base(path)] == "" })
}

func (r *repairCluster) requireIntactDatabases(node *testcluster.Node) {
	for _, id := range repodb.ListRepositories(node.DataDirectory) {
		require.NoError(r.t, repodb.Verify(node.DataDirectory, model.LayerID{Repo: id, Seq: 1}))
	}
}

// damageDatabases zeroes the end of the first file, truncates the second, and gives the third the content of the fourth.
func damageDatabases(t *testing.T, paths []string) {
	first, firstErr := os.ReadFile(paths[0])
	fourth, fourthErr := os.ReadFile(paths[3])
	require.NoError(t, errors.Join(firstErr, fourthErr))
	clear(first[len(first)/4:])
	require.NoError(t, errors.Join(os.WriteFile(paths[0], first, 0o600), os.Truncate(paths[1], 100), os.WriteFile(paths[2], fourth, 0o600)))
}

func TestSnapshot_resumesAfterAPowerLossBeforeItsSync(t *testing.T) {
	r := startRepairCluster(t, 3, 1, "1h")
	node := r.Nodes[2]
	node.Kill()
	node.RemoveData()
	holdPath := getFailpointPath(node, failpoint.DatabaseBatchSync)
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	node.Start()
	testcluster.WaitUntil(t, func() error {
		_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
		return err
	})
	require.NotZero(t, r.Nodes[0].GetStatus().UnderReplicatedShards)
	node.Kill()
	require.NoError(t, os.Remove(holdPath))
	damageDatabases(t, r.listDatabases(node))

	node.Start()
	r.WaitUntilHealthy()
	require.Len(t, r.listDatabases(node), repairedRepositoryCount)
	r.requireIntactDatabases(node)
	r.data.verifyClones(node.Client)
}

func TestReturningNode_keepsItsIntactFilesAndRemovesPurgedOnes(t *testing.T) {
	r := startRepairCluster(t, 4, 4, "1s")
	node := r.Nodes[3]
	node.Kill()
	r.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[3].State == api.NodeDead && status.UnderReplicatedShards+status.Recovery.MovingShards == 0
	})
	// The planner may return only some shards, so each gets every kind of file.
	intact, purged := map[string]os.FileInfo{}, []string{}
	changedTip := r.data.tree.CommitFile("file", []byte("second"))
	for paths := range slices.Chunk(r.listDatabases(node), repairedRepositoryCount/4) {
		damageDatabases(t, paths)
		changedName, purgedName := r.names[filepath.Base(paths[4])], r.names[filepath.Base(paths[5])]
		r.data.tree.RunGit("push", r.Nodes[0].GetRemote(changedName), "main")
		r.Nodes[0].Call(http.MethodDelete, "/v1/repos/"+purgedName+"?purge=true", nil, nil)
		r.data.tips[changedName], purged = changedTip, append(purged, paths[5])
		delete(r.data.tips, purgedName)
		info, err := os.Stat(paths[3])
		require.NoError(t, err)
		intact[paths[3]] = info
	}

	node.Start()
	r.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[3].State == api.NodeLive && status.Recovery.Balanced
	})
	keptCount := 0
	for path, before := range intact {
		if after, err := os.Stat(path); err == nil && after.ModTime().Equal(before.ModTime()) &&
			slices.Contains(node.GetPlacement(r.names[filepath.Base(path)]).Replicas, node.ID) {
			keptCount++
		}
	}
	require.NotZero(t, keptCount)
	r.data.verifyClones(node.Client)
	testcluster.WaitUntil(t, func() error {
		if remaining := slices.DeleteFunc(r.listDatabases(node), func(path string) bool { return !slices.Contains(purged, path) }); len(remaining) > 0 {
			return fmt.Errorf("the node has the purged databases %v", remaining)
		}
		return nil
	})
}

func TestRestartedNode_servesBeforeItsScanAndIsNoCopy(t *testing.T) {
	r := startRepairCluster(t, 3, 1, "1h")
	node := r.Nodes[2]
	node.Kill()
	waitUntilDemoted(r.Cluster, node)
	damageDatabases(t, r.listDatabases(node))
	holdPath := getFailpointPath(node, failpoint.DatabaseScan)
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	node.Start()
	node.WaitUntilReady()
	status := r.WaitForStatus(func(status *api.Cluster) bool { return status.LeaderlessShards+status.UnknownShards == 0 })
	index := slices.IndexFunc(status.UnhealthyShards, func(shard api.UnhealthyShard) bool { return shard.Shard == 1 })
	require.GreaterOrEqual(t, index, 0)
	require.NotContains(t, status.UnhealthyShards[index].FullReplicas, node.ID)
	r.data.verifyClones(node.Client)

	require.NoError(t, os.Remove(holdPath))
	r.WaitUntilHealthy()
	r.requireIntactDatabases(node)
}
