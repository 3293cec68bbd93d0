package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestEmptiedDataDirectory_isRefilledOnEveryNodeInTurn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 4})
	data := createDataset(t, c.Nodes[0].Client)
	for _, node := range c.Nodes {
		node.Kill()
		node.RemoveData()
		node.Start()
		node.WaitUntilReady()
		c.WaitUntilHealthy()
	}
	data.verifyClones(c.Nodes[2].Client)
	data.pushCommits(c.Nodes[0].Client)
}

func TestCorruptPlacementFiles_areReplacedFromPeers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 2, ShardCount: 1})
	// A node that joins later has a checkpoint of the system shard, from its snapshot.
	node := c.AddNode()
	c.WaitUntilBalanced()
	node.Kill()
	for _, name := range []string{"cached-map", "checkpoint"} {
		require.NoError(t, os.Truncate(filepath.Join(node.DataDirectory, "placement", name), 20))
	}
	node.Start()
	node.WaitUntilReady()
	require.Equal(t, 6, c.WaitUntilHealthy().Recovery.FullReplicas)
}

func TestRolledBackDataDirectory_losesNoAcknowledgedPush(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 4})
	current, rolledBack, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	data := createDataset(t, current.Client)
	rolledBack.Kill()
	backup := rolledBack.CopyData()
	rolledBack.Start()
	c.WaitUntilHealthy()
	lagging.Kill()
	data.pushCommits(current.Client)

	// The two running nodes are a majority, and neither has the last pushes.
	c.KillAll()
	rolledBack.RestoreData(backup)
	rolledBack.Start()
	lagging.Start()
	c.WaitForStatus(func(status *api.Cluster) bool { return status.Nodes[lagging.Index].State == api.NodeLive })
	_, err := data.tree.TryGit("ls-remote", rolledBack.GetRemote(data.parents[0]))
	require.ErrorContains(t, err, "503")
	require.Equal(t, 5, rolledBack.GetStatus().LeaderlessShards)

	current.Start()
	c.WaitUntilHealthy()
	current.Kill()
	data.verifyClones(rolledBack.Client)
}

func TestDeadNodes_areReplacedAutomatically(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 5, NodeFlags: []string{"--grace-period=1s"}})
	data := createDataset(t, c.Nodes[0].Client)
	var killed []*testcluster.Node
	for range 2 {
		node := c.GetNode(c.WaitUntilHealthy().PlacementLeader)
		node.Kill()
		killed = append(killed, node)
		require.Positive(t, c.GetRunningNode().GetStatus().UnderReplicatedShards)
		record := c.WaitUntilBalanced().Nodes[node.Index]
		require.Equal(t, api.NodeDead, record.State)
		require.Zero(t, record.ReplicaCount)
	}
	data.verifyClones(c.GetRunningNode().Client)
	data.pushCommits(c.GetRunningNode().Client)

	// The returning nodes have replicas that their groups removed in the meantime.
	for _, node := range killed {
		node.Start()
		c.WaitForStatus(func(status *api.Cluster) bool { return status.Nodes[node.Index].LeaderCount > 0 })
	}
	c.WaitUntilBalanced()
	data.verifyClones(killed[0].Client)
}

func TestDataShards_serveWithoutPlacementLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 6, ShardCount: 1})
	data := createDataset(t, c.Nodes[0].Client)
	holders := c.Nodes[0].GetPlacement(data.parents[0]).Replicas
	for _, node := range c.Nodes {
		if !slices.Contains(holders, node.ID) {
			node.Kill()
		}
	}
	node := c.GetNode(holders[0])
	node.Restart()
	status := node.GetStatus()
	require.Empty(t, status.PlacementLeader)
	require.EqualValues(t, model.SystemShard, status.UnhealthyShards[0].Shard)
	data.pushCommits(node.Client)
	data.verifyClones(node.Client)
}

func TestForceRecover_restoresShardsFromOneSurvivor(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	remainingNode, lost := c.Nodes[0], c.Nodes[1:]
	data := createDataset(t, remainingNode.Client)
	c.WaitUntilHealthy()
	for _, node := range lost {
		node.Kill()
	}
	status := remainingNode.GetStatus()
	require.Equal(t, 3, status.LeaderlessShards)
	remainingNode.Call(http.MethodPost, testcluster.GetRecoveryPath(lost...), nil, nil)
	data.verifyClones(remainingNode.Client)
	for _, node := range lost {
		testcluster.WaitUntil(t, func() error { return remainingNode.TryCall(http.MethodDelete, getNodePath(node), nil, nil) })
		c.AddNode()
	}
	require.Len(t, c.WaitUntilBalanced().Nodes, 3)
	remainingNode.Kill()
	data.verifyClones(c.Nodes[3].Client)
	data.pushCommits(c.Nodes[4].Client)
}
