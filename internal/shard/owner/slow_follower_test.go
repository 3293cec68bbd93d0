package owner

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/kernel"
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
