package operations

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func sendWithKey(t *testing.T, node *testcluster.Node, method, path string) (statusCode int) {
	response, err := node.TrySend(method, path, nil, http.Header{api.IdempotencyKeyHeader: {"key"}})
	require.NoError(t, err)
	return response.StatusCode
}

func TestDrainAndRemove_areNotRepeatedAfterTheNodeHasReturned(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 1})
	node := c.Nodes[3]
	waitForState := func(state string) {
		c.WaitForStatus(func(status *api.Cluster) bool { return len(status.Nodes) == 4 && status.Nodes[3].State == state })
	}
	require.Equal(t, http.StatusAccepted, sendWithKey(t, c.Nodes[0], http.MethodPost, getNodePath(node)+"/drain"))
	waitForState(api.NodeDrained)
	node.Stop()
	require.Equal(t, http.StatusNoContent, sendWithKey(t, c.Nodes[0], http.MethodDelete, getNodePath(node)))
	node.Start()
	waitForState(api.NodeLive)

	require.Equal(t, http.StatusAccepted, sendWithKey(t, c.Nodes[1], http.MethodPost, getNodePath(node)+"/drain"))
	require.Equal(t, http.StatusNoContent, sendWithKey(t, c.Nodes[2], http.MethodDelete, getNodePath(node)))
	require.Equal(t, http.StatusConflict, sendWithKey(t, c.Nodes[2], http.MethodDelete, getNodePath(node)+"?accept_data_loss=true"))
	require.Equal(t, api.NodeLive, c.Nodes[0].GetStatus().Nodes[3].State)
	require.Equal(t, http.StatusAccepted, sendWithKey(t, c.Nodes[0], http.MethodPost, getNodePath(c.Nodes[1])+"/drain"))
	require.NotEqual(t, api.NodeLive, c.Nodes[0].GetStatus().Nodes[1].State, "the key belongs to one node")
}

func TestForceRecover_isNotRepeatedWithItsKey(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	survivor, path := c.Nodes[0], testcluster.GetRecoveryPath(c.Nodes[1:]...)
	c.WaitUntilHealthy()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	require.Equal(t, http.StatusOK, sendWithKey(t, survivor, http.MethodPost, path))
	recoveryID := survivor.GetStatus().RecoveryID

	c.Nodes[1].RemoveData()
	c.Nodes[1].Start()
	c.Nodes[1].WaitUntilReady() // Shard 1 adds it although the lost node precedes it among the replicas.
	require.Equal(t, http.StatusOK, sendWithKey(t, c.Nodes[1], http.MethodPost, path))
	require.Equal(t, http.StatusConflict, survivor.Send(http.MethodPost, path, nil).StatusCode)
	require.Equal(t, recoveryID, survivor.GetStatus().RecoveryID)
}

func TestRecreateShard_isReplayedAfterASuccessWhileShard0HadNoLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 9, ShardCount: 1})
	c.WaitUntilBalanced()
	// One node has no replica, and keeps the map.
	status := c.Nodes[0].GetStatus()
	keeper := c.GetNode(status.Nodes[slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.ReplicaCount == 0 })].ID)
	emptied := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node == keeper })
	for _, node := range emptied {
		node.Kill()
		node.RemoveData()
	}
	startNodes(emptied...)
	recreateWithKey := func(node *testcluster.Node, shard model.ShardID) {
		testcluster.WaitUntil(t, func() error {
			if response, err := node.TrySend(http.MethodPost, getRecreationPath(shard, len(c.Nodes)), nil, http.Header{api.IdempotencyKeyHeader: {"key"}}); err != nil {
				return err
			} else if response.StatusCode != http.StatusNoContent {
				return response
			}
			return nil
		})
	}
	recreateWithKey(keeper, 1)
	keeper.Kill()
	keeper.Start()
	recreateWithKey(keeper, model.SystemShard)
	recreateWithKey(emptied[0], 1) // Shard 1 has data, so only a replay succeeds.
}
