package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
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
	router.getPeer(2).recordReportWait(uselessReportWait, now)
	require.Equal(t, [2]model.NodeID{3, 2}, router.selectReporters(1, 1, now))
	require.Equal(t, [2]model.NodeID{1, 2}, router.selectReporters(1, 3, now))
	require.Equal(t, [2]model.NodeID{2, 3}, router.selectReporters(1, 1, now.Add(5*reportWaitHalfLife)))
	router.getPeer(3).recordReportWait(uselessReportWait*3/4, now)
	require.Equal(t, [2]model.NodeID{2, 3}, router.selectReporters(1, 1, now), "both are slow")
}
