package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func sendWithKey(t *testing.T, node *testcluster.Node, method, path string) (statusCode int) {
	response, err := node.TrySend(method, path, nil, http.Header{api.IdempotencyKeyHeader: {"key"}})
	require.NoError(t, err)
	return response.StatusCode
}

func recoverShardWithKey(t *testing.T, node *testcluster.Node, shard uint32) {
	testcluster.WaitUntil(t, func() error {
		if statusCode := sendWithKey(t, node, http.MethodPost, getRecoveryPath(shard)); statusCode != http.StatusNoContent {
			return fmt.Errorf("the recovery of shard %d got status %d", shard, statusCode)
		}
		return nil
	})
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
	c.WaitUntilHealthy()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	for shard := range uint32(2) {
		recoverShardWithKey(t, c.Nodes[0], shard)
		require.Equal(t, http.StatusNoContent, sendWithKey(t, c.Nodes[0], http.MethodPost, getRecoveryPath(shard)))
		require.Equal(t, http.StatusConflict, c.Nodes[0].Send(http.MethodPost, getRecoveryPath(shard), nil).StatusCode)
	}
}

func TestForceRecover_isReplayedAfterASuccessWhileShard0HadNoLeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	c.WaitUntilHealthy()
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	survivor := c.Nodes[0]
	recoverShardWithKey(t, survivor, 1)
	require.Equal(t, http.StatusNoContent, sendWithKey(t, survivor, http.MethodPost, getRecoveryPath(1)))
	survivor.Kill()
	survivor.Start()
	testcluster.WaitUntil(t, func() error { return survivor.TryCall(http.MethodGet, "/v1/repos?namespace=team", nil, nil) })
	recoverShardWithKey(t, survivor, 0)
	require.Equal(t, http.StatusNoContent, sendWithKey(t, survivor, http.MethodPost, getRecoveryPath(1)))

	c.Nodes[1].RemoveData()
	c.Nodes[1].Start()
	c.Nodes[1].WaitUntilReady()           // Shard 1 adds it although the lost node precedes it among the replicas.
	recoverShardWithKey(t, c.Nodes[1], 1) // Shard 1 has a leader, so only a replay succeeds.
}
