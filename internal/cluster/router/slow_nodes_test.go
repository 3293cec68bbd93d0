package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// startGatewayRouter returns a router on node 4, whose shards have live replicas on nodes 1 to 3.
func startGatewayRouter(t *testing.T) *Router {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1, 2, 3}}
	for _, node := range cluster.Replicas {
		cluster.SetAddress(node, "")
	}
	return New(cluster.StartNetwork(t, 4), cluster)
}

func TestRouter_SelectReporter_avoidsTheSlowerFollowerForAWhile(t *testing.T) {
	router, now := startGatewayRouter(t), time.Now()
	require.Equal(t, [2]model.NodeID{2, 3}, router.selectReporters(1, 1, now))
	router.getLatency(2).recordReportWait(uselessReportWait, now)
	require.Equal(t, [2]model.NodeID{3, 2}, router.selectReporters(1, 1, now))
	require.Equal(t, [2]model.NodeID{1, 2}, router.selectReporters(1, 3, now))
	require.Equal(t, [2]model.NodeID{2, 3}, router.selectReporters(1, 1, now.Add(5*reportWaitHalfLife)))
	router.getLatency(3).recordReportWait(uselessReportWait*3/4, now)
	require.Equal(t, [2]model.NodeID{2, 3}, router.selectReporters(1, 1, now), "both are slow")
}

func TestRouter_TryLeader_asksAnotherReplicaAfterASlowRedirect(t *testing.T) {
	router := startGatewayRouter(t)
	synctest.Test(t, func(t *testing.T) {
		// Node 1 is the preferred leader. It and any node that redirects to it are slow.
		listCalls := func(shard model.ShardID, leader model.NodeID) (nodes []model.NodeID) {
			time.Sleep(2 * minRedirectInterval)
			require.NoError(t, router.tryLeader(t.Context(), func(int) model.ShardID { return shard }, func(_ model.ShardID, node model.NodeID) error {
				if nodes = append(nodes, node); node == leader {
					return nil
				}
				if node == 1 || leader == 1 {
					time.Sleep(50 * time.Millisecond)
				}
				return &status.Error{Code: status.NotLeader, Leader: uint64(leader)}
			}))
			return nodes
		}
		require.Equal(t, []model.NodeID{1}, listCalls(1, 1))
		require.Equal(t, []model.NodeID{1, 2}, listCalls(2, 2))
		require.NotContains(t, listCalls(3, 3), model.NodeID(1))
		require.Len(t, listCalls(1, 1), 2, "a shard that the slow node has kept")
		require.Equal(t, []model.NodeID{1}, listCalls(1, 1))
		require.Equal(t, []model.NodeID{2}, listCalls(2, 2), "a redirect by a node that was not presumed to lead does not count")
		require.Equal(t, []model.NodeID{3}, listCalls(3, 3))
		time.Sleep(maxRedirectAge)
		require.Equal(t, []model.NodeID{1}, listCalls(4, 1))
	})
}
