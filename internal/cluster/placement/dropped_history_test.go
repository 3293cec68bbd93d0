package placement

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
)

func TestService_UpdateMap_doesNotContinueARecoveredMapFromADroppedLog(t *testing.T) {
	t.Parallel()
	services, client := startEmptyNodes(t, 1, false)
	s, ctx := services[0], newTestContext(t, time.Minute)
	_, err := client.Initialize(ctx, 1)
	require.NoError(t, err)
	commitUpdate := func() error {
		return s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) { return current.NewUpdate(nil, nil), nil })
	}
	require.NoError(t, retryTransientErrors(ctx, func(context.Context) error { return commitUpdate() }))

	s.Receiver.applyUpdate(s.getMap().NewEpoch()) // A node that knows the survivor's map has sent it.
	recoveredVersion := s.getMap().Version
	require.ErrorContains(t, commitUpdate(), "a forced recovery has dropped the history")
	require.Equal(t, recoveredVersion, s.getMap().Version)

	_, err = s.handleBeginEpoch(ctx, new(epochRequest))
	require.NoError(t, err)
	require.NoError(t, commitUpdate())
}
