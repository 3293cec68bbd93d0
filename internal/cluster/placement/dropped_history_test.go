package placement

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
)

func TestService_RemoveNode_removesANodeOfADroppedHistory(t *testing.T) {
	t.Parallel()
	services, client := startEmptyNodes(t, 1, false)
	s, ctx := services[0], newTestContext(t, time.Minute)
	_, err := client.Initialize(ctx, 1)
	require.NoError(t, err)
	dropped := plan.NewNode(plan.Identity{Name: "dropped"})
	require.NoError(t, retryTransientErrors(ctx, func(context.Context) error {
		return s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
			s.Receiver.applyUpdate(current.NewUpdate([]plan.Node{dropped}, nil))
			return current.NewEpoch(), nil
		})
	}))
	require.NoError(t, s.RemoveNode(ctx, dropped.Name))
	require.True(t, s.getMap().GetNode(dropped.ID).Removed)
}
