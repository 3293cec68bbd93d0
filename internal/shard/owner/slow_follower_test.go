package owner

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func TestConfirmLeaders_needsNoRoundBesideOneSilentFollower(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, []model.NodeID{1, 2, 3})
	nodes := []*testNode{c.startNode(1), c.startNode(2), c.startNode(3)}
	var silentNode atomic.Uint64
	for _, n := range nodes {
		n.network.Mux().InterceptHandlers(func(ctx context.Context, _ uint8, _ any, runHandler func(context.Context) error) error {
			if silentNode.Load() == uint64(n.network.Self()) {
				<-ctx.Done()
			}
			return runHandler(ctx)
		})
	}
	for _, offset := range []int{1, 2} {
		var termVersions map[model.NodeID]uint64
		var responsive *testNode
		waitUntil(t, func() bool {
			index := slices.IndexFunc(nodes, func(n *testNode) bool { _, err := n.host.GetGroup(1).GetLeaderTerm(); return err == nil })
			if index < 0 {
				return false
			}
			silentNode.Store(uint64(nodes[(index+offset)%3].network.Self()))
			responsive = nodes[(index+3-offset)%3]
			l, err := nodes[index].findLeader(1)
			if err == nil { // The result is nil after a round.
				termVersions, _ = nodes[index].ConfirmLeaders(t.Context(), nodes[index].host, []kernel.Leader{l.Leader})
			}
			return termVersions != nil
		})
		require.Len(t, termVersions, 1)
		require.Contains(t, termVersions, responsive.network.Self())
	}
}

// The follower answers no read round either, so each listing has to wait until the owner resigns.
func TestConfirmShards_countsNoFailedOrLateTermList(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for _, behavior := range []string{"failed", "late"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			n, follower := startTwoResigningReplicas(t)
			confirmShard := func() (*kernel.LeaderSet, error) { return n.ConfirmShards(t.Context(), n.host, []model.ShardID{1}) }
			waitUntil(t, func() bool {
				first, err := confirmShard()
				second, _ := confirmShard()
				return err == nil && first == second // The owner now reuses this set.
			})
			follower.network.OnMessage(func(model.NodeID, []byte) {})
			follower.network.Mux().InterceptHandlers(func(ctx context.Context, _ uint8, _ any, _ func(context.Context) error) error {
				if behavior == "late" {
					<-ctx.Done()
				}
				return status.Errorf(status.Unavailable, "the node makes no progress")
			})
			_, err := confirmShard()
			require.Equal(t, status.NotLeader, status.GetCode(err))
		})
	}
}
