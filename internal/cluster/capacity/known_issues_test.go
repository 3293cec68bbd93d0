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
	"gitfleet/internal/support/knownbug"
)

// The peers answer some probes at once. A longer route then adds the same time to every round trip.
func TestMonitor_knownIssueTakesALongerRouteForQueueDelay(t *testing.T) {
	const self, addedRoundTrip, observedCheckCount = 1, 300 * time.Millisecond, 100
	peers := []model.NodeID{2, 3}
	var cluster transporttest.Cluster
	var isRerouted atomic.Bool
	for _, node := range peers {
		probeMethod.Handle(cluster.StartNetwork(t, node).Mux(), func(context.Context, *report) (*report, error) {
			if isRerouted.Load() {
				time.Sleep(addedRoundTrip)
			}
			return &report{Node: node, RequestRate: 1e6, LeaderShare: 1}, nil
		})
	}
	monitor := NewMonitor(Config{
		Network:            cluster.StartNetwork(t, self),
		ListPeers:          func() []model.NodeID { return peers },
		TakeRequestCounts:  func() map[model.ShardID]int { return map[model.ShardID]int{1: 10_000} },
		ReleaseLeaderships: func(context.Context) {},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { monitor.Run(ctx) })
	waitForPolicy := func(condition func(*policy) bool) {
		require.Eventually(t, func() bool {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			return condition(monitor.policy)
		}, 2*time.Minute, 10*time.Millisecond)
	}

	var firstCheck int
	waitForPolicy(func(p *policy) bool {
		firstCheck = p.withdrawal.check
		return p.isLoaded
	})
	isRerouted.Store(true)
	var own report
	waitForPolicy(func(p *policy) bool {
		own = p.own
		return own.IsWithdrawn && own.LeaderShare < 1 || p.withdrawal.check > firstCheck+observedCheckCount
	})
	knownbug.ExpectFailure(t, "a node takes a longer route to its peers for its own slowness", func(t require.TestingT) {
		require.Equal(t, []any{false, 1.0}, []any{own.IsWithdrawn, own.LeaderShare})
	})
}
