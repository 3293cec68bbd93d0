package capacity

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

// The peers claim load and no delay. They answer some probes at once, and then make the round trips long.
func TestMonitor_withdrawsAndReleasesLeadershipsWhileRoundTripsAreLong(t *testing.T) {
	const self, peer, otherPeer, shard = 1, 2, 3, 7
	var cluster transporttest.Cluster
	var lastReceived atomic.Pointer[report]
	var isDelayed, isLoaded atomic.Bool
	isLoaded.Store(true)
	for _, node := range []model.NodeID{peer, otherPeer} {
		probeMethod.Handle(cluster.StartNetwork(t, node).Mux(), func(_ context.Context, received *report) (*report, error) {
			if lastReceived.Store(received); !isLoaded.Load() {
				return &report{Node: node, LeaderShare: 1}, nil
			}
			if isDelayed.Load() {
				time.Sleep(300 * time.Millisecond)
			}
			return &report{Node: node, RequestRate: 1e6, LeaderShare: 1}, nil
		})
	}
	var successor atomic.Uint64
	var monitor *Monitor
	monitor = NewMonitor(Config{
		Network:           cluster.StartNetwork(t, self),
		ListPeers:         func() []model.NodeID { return []model.NodeID{peer, otherPeer} },
		TakeRequestCounts: func() map[model.ShardID]int { return map[model.ShardID]int{shard: 10_000} },
		ReleaseLeaderships: func(context.Context) {
			successor.Store(uint64(monitor.SelectSuccessor(shard, []model.NodeID{self, peer})))
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { monitor.Run(ctx) })
	waitUntil := func(condition func() bool) {
		t.Helper()
		require.Eventually(t, condition, time.Minute, 10*time.Millisecond)
	}

	waitUntil(func() bool {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		return monitor.policy.isLoaded
	})
	isDelayed.Store(true)
	waitUntil(func() bool { return monitor.IsWithdrawn() && lastReceived.Load().IsWithdrawn })
	waitUntil(func() bool { return successor.Load() == peer && lastReceived.Load().LeaderShare == 0 })
	require.False(t, monitor.AcceptsLeadership(self, shard))
	require.True(t, monitor.AcceptsLeadership(peer, shard))
	isLoaded.Store(false)
	waitUntil(func() bool { return monitor.AcceptsLeadership(self, shard) && !monitor.IsWithdrawn() })
}
