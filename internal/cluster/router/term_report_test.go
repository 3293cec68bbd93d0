package router

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// The leader is deposed: it answers if it is told of a term report, and fails a ReadIndex round.
func TestAdvertise_usesResponseOnlyIfTermReportIsAsExpected(t *testing.T) {
	const leaderNode, followerNode, gatewayNode = 1, 2, 3
	for _, change := range []string{"later term", "recovering", "silent", "stopped"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			cluster := &transporttest.Cluster{Replicas: []model.NodeID{leaderNode, followerNode}}
			leader, follower := cluster.StartNetwork(t, leaderNode), cluster.StartNetwork(t, followerNode)
			router := New(cluster.StartNetwork(t, gatewayNode), cluster)
			errUnconfirmed := status.Errorf(status.Conflict, "no quorum")
			shardapi.Advertise.Handle(leader.Mux(), func(_ context.Context, call *shardapi.AdvertiseCall) (*shardapi.AdvertiseResponse, error) {
				switch {
				case call.TermReport != model.TermReport{Node: followerNode, Term: 5}:
					return nil, errUnconfirmed
				case call.Target.Name == "a/absent":
					return nil, status.Errorf(status.NotFound, "absent")
				}
				return nil, nil
			})
			var term atomic.Uint64
			var isSilent atomic.Bool
			shardapi.GetTermReport.Handle(follower.Mux(), func(ctx context.Context, _ *shardapi.TermReportCall) (*model.TermReport, error) {
				if isSilent.Load() {
					<-ctx.Done()
				}
				return &model.TermReport{Node: followerNode, Term: term.Load()}, nil
			})
			advertise := func(name string) error {
				_, err := router.Advertise(t.Context(), shardapi.Target{Name: name}, nil, 0)
				return err
			}
			term.Store(5)
			require.Eventually(t, func() bool { return advertise("a/b") == nil }, time.Minute, time.Millisecond)
			require.Eventually(t, func() bool { return status.GetCode(advertise("a/absent")) == status.NotFound }, time.Minute, time.Millisecond)

			switch change {
			case "later term":
				term.Store(6)
			case "recovering":
				term.Store(0)
			case "silent":
				isSilent.Store(true)
			case "stopped":
				follower.Close()
			}
			for _, name := range []string{"a/b", "a/absent"} {
				router.getRoute(model.FindShard(name, 1)).termReport.Store(&model.TermReport{Node: followerNode, Term: 5})
				require.Equal(t, status.Conflict, status.GetCode(advertise(name)), name)
			}
		})
	}
}
