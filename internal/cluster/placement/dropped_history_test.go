package placement

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// cacheRecoveredMap gives services the first map of a forced recovery, whose holders are unchanged.
func cacheRecoveredMap(t *testing.T, services ...*Service) *plan.Map {
	// A leader copies any cached map into an empty log.
	hasEmptyLog := func(s *Service) bool { return s.Receiver.machine.Load().current.Load().Version == 0 }
	require.Eventually(t, func() bool { return !slices.ContainsFunc(services, hasEmptyLog) }, time.Minute, 10*time.Millisecond)
	cached := services[0].getMap()
	recovered := cached.Apply(cached.NewEpoch())
	for _, s := range services {
		s.Receiver.applyUpdate(recovered.GetChanges(0))
	}
	return recovered
}

// The recovered history has moved to an absent node that the cached map does not name.
func TestService_doesNotSupersedeARecoveredHistoryFromItsOutdatedMap(t *testing.T) {
	t.Parallel()
	services := startSystemShard(t)
	outdated := cacheRecoveredMap(t, services...)
	holder := plan.NewNode(plan.Identity{Name: "added"})
	current := outdated.Apply(outdated.NewUpdate([]plan.Node{holder}, []plan.Shard{{Replicas: []model.NodeID{holder.ID}}}))
	hasLaterEpoch := func(s *Service) bool { return s.getMap().CountEpochs() > current.CountEpochs() }
	require.Never(t, func() bool { return slices.ContainsFunc(services, hasLaterEpoch) }, 4*time.Second, 10*time.Millisecond)

	last := services[len(services)-1]
	last.Receiver.applyUpdate(current.GetChanges(0))
	require.Equal(t, []model.NodeID{holder.ID}, last.Directory.GetReplicas(model.SystemShard))
}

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
