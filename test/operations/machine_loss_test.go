package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func getRecreationPath(shard model.ShardID, survivorCount int) string {
	return fmt.Sprintf("/v1/cluster/shards/%d/recreate?survivors=%d", shard, survivorCount)
}

func waitUntilDemoted(c *testcluster.Cluster, node *testcluster.Node) {
	c.WaitForStatus(func(status *api.Cluster) bool {
		return status.LeaderlessShards+status.UnknownShards == 0 &&
			!slices.ContainsFunc(status.UnhealthyShards, func(shard api.UnhealthyShard) bool { return slices.Contains(shard.Voters, node.ID) })
	})
}

func startNodes(nodes ...*testcluster.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// forceRemoveNode sends one removal that accepts data loss, as soon as gateway accepts connections.
func forceRemoveNode(t *testing.T, gateway, removed *testcluster.Node) {
	t.Helper()
	testcluster.WaitUntil(t, func() error { return gateway.TryCall(http.MethodGet, "/healthz", nil, nil) })
	gateway.Call(http.MethodDelete, getNodePath(removed)+"?accept_data_loss=true", nil, nil)
}

func TestLostMachine_blocksNoLaterRestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 3})
	lost, first, second := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	data := createDataset(t, first.Client)
	c.WaitUntilHealthy()
	lost.Kill()
	first.Restart()
	data.pushCommits(first.Client)

	c.KillAll()
	second.RemoveData()
	startNodes(first, second)
	second.WaitUntilReady()
	data.verifyClones(second.Client)

	// A node is ready once it votes again, so the next one may then fail.
	lost.Start()
	lost.WaitUntilReady()
	first.Kill()
	data.pushCommits(lost.Client)
}

func TestRemove_restoresServiceWithoutPlacementLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 5}) // Five voters would elect one.
	data := createDataset(t, c.Nodes[0].Client)
	lost := c.GetNode(c.WaitUntilBalanced().PlacementLeader)
	c.KillAll()
	startNodes(slices.Delete(slices.Clone(c.Nodes), lost.Index, lost.Index+1)...)
	gateway := c.GetRunningNode()
	require.Empty(t, c.WaitForStatus(func(*api.Cluster) bool { return true }).PlacementLeader)

	forceRemoveNode(t, gateway, lost)
	require.Len(t, c.WaitUntilBalanced().Nodes, 3)
	data.verifyClones(gateway.Client)
	data.pushCommits(gateway.Client)

	lost.Start()
	lost.WaitUntilBanned()
	lost.Stop()
	lost.RemoveData()
	lost.Start()
	c.WaitForStatus(func(status *api.Cluster) bool {
		return len(status.Nodes) == 4 && status.Nodes[lost.Index].LeaderCount > 0
	})
	data.verifyClones(lost.Client)
}

func TestRemove_replacesOneOfTwoVotersByTheLearner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	survivor, demoted, lost := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	data := createDataset(t, survivor.Client)
	demoted.Kill()
	waitUntilDemoted(c, demoted)
	data.pushCommits(survivor.Client)
	lost.Kill()
	demoted.Start()

	forceRemoveNode(t, survivor, lost)
	data.verifyClones(demoted.Client)
	data.pushCommits(demoted.Client)
}

func TestRemove_keepsWritesThatOnlyTheRemovedNodeHas(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	lagging, stale, current := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	data := createDataset(t, current.Client)
	c.WaitUntilHealthy()
	stale.Kill()
	oldDisk := stale.CopyData()
	stale.Start()
	c.WaitUntilHealthy()
	lagging.Kill()
	waitUntilDemoted(c, lagging)
	data.pushCommits(current.Client)
	c.KillAll()
	stale.RestoreData(oldDisk)
	startNodes(lagging, stale)

	testcluster.WaitUntil(t, func() error {
		err := lagging.TryCall(http.MethodDelete, getNodePath(current), nil, nil)
		require.Error(t, err, "the removal must be refused")
		if strings.Contains(err.Error(), "3 shards [0 1 2] wait for node "+current.ID) {
			return nil
		}
		return err
	})
	current.Start()
	c.WaitUntilHealthy()
	data.verifyClones(stale.Client)
}

func TestRecreateShard_makesItsNamesUsableAgain(t *testing.T) {
	t.Parallel()
	const shardCount, lostShard = 4, 1
	c := testcluster.Start(t, testcluster.Options{NodeCount: 6, ShardCount: shardCount})
	c.WaitUntilBalanced()
	data := createDataset(t, c.Nodes[0].Client)
	name := data.parents[lostShard-1]
	require.Equal(t, http.StatusConflict, c.Nodes[0].Send(http.MethodPost, getRecreationPath(lostShard, len(c.Nodes)), nil).StatusCode)
	var previous api.Repository
	c.Nodes[0].Call(http.MethodGet, "/v1/repos/"+name, nil, &previous)
	var lost []*testcluster.Node
	for _, id := range c.Nodes[0].GetPlacement(name).Replicas {
		lost = append(lost, c.GetNode(id))
	}
	// Any other shard that these nodes shared is lost as well, or has to be recovered.
	for _, node := range lost {
		node.Kill()
	}
	gateway := c.GetRunningNode()
	require.Equal(t, http.StatusConflict, gateway.Send(http.MethodPost, getRecreationPath(lostShard, len(c.Nodes)-len(lost)), nil).StatusCode)
	for _, node := range lost {
		node.RemoveData()
		node.Start()
	}
	for _, node := range lost {
		testcluster.WaitUntil(t, func() error { return node.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
	}
	gateway.Call(http.MethodPost, getRecreationPath(lostShard, len(c.Nodes)), nil, nil)
	for shard := range model.ShardID(shardCount + 1) {
		require.Contains(t, []int{http.StatusNoContent, http.StatusConflict}, gateway.Send(http.MethodPost, getRecreationPath(shard, len(c.Nodes)), nil).StatusCode)
	}
	c.WaitUntilHealthy()

	require.Equal(t, http.StatusNotFound, gateway.Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
	gateway.Call(http.MethodGet, "/v1/repos?namespace=data", nil, nil)
	require.NotEqual(t, previous.ID, gateway.CreateRepository(name).ID)
	data.parents, data.tips = []string{name}, map[string]string{}
	data.pushCommits(gateway.Client)
	c.KillAll()
	c.StartAll()
	data.verifyClones(gateway.Client)
}

func TestRecreateShard_refillsTheSystemShardFromTheCachedMap(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 8, ShardCount: 1})
	data := createDataset(t, c.Nodes[0].Client)
	holders, clusterID := c.Nodes[0].GetPlacement(data.parents[0]).Replicas, c.Nodes[0].GetStatus().ID
	lost := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return slices.Contains(holders, node.ID) })
	for _, node := range lost {
		node.Kill()
		node.RemoveData()
	}
	for _, node := range lost {
		node.Start()
		testcluster.WaitUntil(t, func() error { return node.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
	}
	c.GetNode(holders[0]).Call(http.MethodPost, getRecreationPath(model.SystemShard, len(c.Nodes)), nil, nil)
	require.Equal(t, clusterID, c.WaitUntilHealthy().ID)
	c.AddNode()
	data.verifyClones(lost[0].Client)
}

// The paused node may lead a fork's shard behind a partition, so no timeout can replace its answer.
func TestRemove_reopensNoShardBeforeEveryOtherNodeHasStoredTheEpoch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 9, ShardCount: 1})
	data := createDataset(t, c.Nodes[0].Client)
	status := c.WaitUntilBalanced()
	bystander := c.GetNode(status.Nodes[slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.ReplicaCount == 0 })].ID)
	replicas := c.Nodes[0].GetPlacement(data.parents[0]).Replicas
	lost, first, second := c.GetNode(replicas[0]), c.GetNode(replicas[1]), c.GetNode(replicas[2])
	for _, node := range []*testcluster.Node{bystander, lost, first, second} {
		node.Kill()
	}
	startNodes(first, second)
	testcluster.WaitUntil(t, func() error { return first.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
	require.ErrorContains(t, first.TryCall(http.MethodDelete, getNodePath(lost)+"?accept_data_loss=true", nil, nil), "node "+bystander.ID+" did not answer")
	require.Equal(t, 1, first.GetStatus().LeaderlessShards)

	bystander.Start()
	forceRemoveNode(t, first, lost)
	data.verifyClones(bystander.Client)
}
