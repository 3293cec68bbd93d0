package operations

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

func getNodePath(node *testcluster.Node) string { return "/v1/cluster/nodes/" + node.ID }

// waitUntilEmpty waits until node has destroyed the databases of every shard.
func waitUntilEmpty(t *testing.T, node *testcluster.Node) {
	t.Helper()
	shardCount := model.ShardID(node.GetStatus().ShardCount)
	testcluster.WaitUntil(t, func() error {
		for index := range shardCount {
			if _, err := os.Stat(repodb.GetShardDirectory(node.DataDirectory, index+1)); err == nil {
				return fmt.Errorf("node %s still stores shard %d", node.ID, index+1)
			}
		}
		return nil
	})
}

func TestRollingRestart_failsNoGitCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 16})
	load := startWorkload(t, c.Nodes)
	defer load.stopWriters()
	for _, node := range slices.Repeat(c.Nodes, 2) {
		load.waitForCommands(30)
		load.setGateways(slices.Delete(slices.Clone(c.Nodes), node.Index, node.Index+1))
		node.Restart()
		load.setGateways(c.Nodes)
		c.WaitUntilHealthy()
	}
	load.waitForCommands(30)
}

func TestGrowAndShrink_failsNoGitCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 17})
	data := createDataset(t, c.Nodes[0].Client)
	load := startWorkload(t, c.Nodes)
	defer load.stopWriters()
	for range 6 {
		c.AddNode()
		load.setGateways(c.Nodes)
	}
	for _, node := range c.WaitUntilBalanced().Nodes {
		require.InDelta(t, 6, node.ReplicaCount, 1, "replicas of node %s", node.ID)
		require.InDelta(t, 2, node.LeaderCount, 1, "leaders of node %s", node.ID)
	}
	data.verifyClones(c.Nodes[8].Client)

	// Removing the first six nodes moves every replica, including those of the system shard.
	removed, remaining := c.Nodes[:6], c.Nodes[6:]
	for _, node := range removed {
		node.Call(http.MethodPost, getNodePath(node)+"/drain", nil, nil)
	}
	c.WaitForStatus(func(status *api.Cluster) bool {
		return !slices.ContainsFunc(status.Nodes[:6], func(node api.Node) bool { return node.State != api.NodeDrained })
	})
	load.setGateways(remaining)
	for _, node := range removed {
		waitUntilEmpty(t, node)
		node.Stop()
		remaining[0].Call(http.MethodDelete, getNodePath(node), nil, nil)
	}
	require.Len(t, c.WaitUntilBalanced().Nodes, 3)
	load.waitForCommands(30)
	data.verifyClones(remaining[0].Client)
}

func TestDrainAndRemove_refuseUnsafeRequests(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	node := c.Nodes[1]
	require.Equal(t, http.StatusConflict, node.Send(http.MethodPost, getNodePath(node)+"/drain", nil).StatusCode)
	require.Equal(t, http.StatusConflict, node.Send(http.MethodDelete, getNodePath(node), nil).StatusCode)
	require.Equal(t, http.StatusNotFound, node.Send(http.MethodDelete, "/v1/cluster/nodes/unknown", nil).StatusCode)
	require.Equal(t, http.StatusConflict, node.Send(http.MethodPost, testcluster.GetRecoveryPath(c.Nodes[0]), nil).StatusCode)
	for query, expected := range map[string]int{
		"accept_data_loss=true&survivors=1&lost=unknown": http.StatusNotFound,
		"accept_data_loss=true&survivors=1":              http.StatusBadRequest,
		"accept_data_loss=true&survivors=0&lost=n0":      http.StatusBadRequest,
		"accept_data_loss=true&lost=n0":                  http.StatusBadRequest,
		"survivors=1&lost=n0":                            http.StatusBadRequest,
	} {
		require.Equal(t, expected, node.Send(http.MethodPost, "/v1/cluster/force-recover?"+query, nil).StatusCode, query)
	}
	for _, member := range node.GetStatus().Nodes {
		require.Equal(t, api.NodeLive, member.State)
	}
}

func TestNewZone_receivesOneReplicaOfEveryShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ConfigureNode: func(node *testcluster.Node) {
		node.Command = append(node.Command, fmt.Sprintf("--zone=z%d", node.Index%2))
	}})
	c.AddNode("--zone=z2")
	replicasByZone := map[string]int{}
	for _, node := range c.WaitUntilBalanced().Nodes {
		replicasByZone[node.Zone] += node.ReplicaCount
	}
	require.Equal(t, map[string]int{"z0": 10, "z1": 10, "z2": 9}, replicasByZone) // Every node has the system shard.
}
