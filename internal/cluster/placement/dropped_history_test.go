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

var absentSurvivor = plan.Identity{Name: "survivor"}

// cacheRecoveredMap gives s the map of a forced recovery after which only survivor holds the system shard.
func cacheRecoveredMap(s *Service, survivor plan.Identity) *plan.Map {
	m, node := s.getMap().Map, plan.NewNode(survivor)
	m = m.Apply(m.NewEpoch())
	m = m.Apply(m.NewUpdate([]plan.Node{node}, []plan.Shard{{Replicas: []model.NodeID{node.ID}}}))
	s.Receiver.applyUpdate(m.GetChanges(0))
	return m
}

// waitForCommittedMap precedes cacheRecoveredMap, because a leader copies any cached map into an empty log.
func waitForCommittedMap(t *testing.T, s *Service) {
	require.Eventually(t, func() bool { return s.Receiver.machine.Load().current.Load().Version > 0 }, time.Minute, 10*time.Millisecond)
}

// startWithSpareNodes returns the placement leader, and two members without a replica of the system shard.
func startWithSpareNodes(t *testing.T) (leader *Service, spares []*Service) {
	services, client := startEmptyNodes(t, plan.ReplicationFactor+2, false)
	_, err := client.Initialize(newTestContext(t, time.Minute), 1)
	require.NoError(t, err)
	replicas := services[0].Directory.GetReplicas(model.SystemShard)
	leader = services[slices.IndexFunc(services, func(s *Service) bool { return s.self == replicas[0] })]
	require.Eventually(t, func() bool {
		_, _, err := leader.getLedGroup(model.SystemShard)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	waitForCommittedMap(t, leader)
	return leader, slices.DeleteFunc(services, func(s *Service) bool { return slices.Contains(replicas, s.self) })
}

// The only survivor of that recovery runs without its data, so the running history of shard 0 is the only one.
func TestService_discardsTheCachedMapOfALostRecovery(t *testing.T) {
	t.Parallel()
	leader, spares := startWithSpareNodes(t)
	expectedReplicas := leader.Directory.GetReplicas(model.SystemShard)
	for _, s := range []*Service{spares[1], leader} {
		lost := cacheRecoveredMap(s, spares[0].Identity)
		require.Eventually(t, func() bool { return lost.PrecedesEpochOf(s.getMap().Version) }, time.Minute, 10*time.Millisecond)
		require.ElementsMatch(t, expectedReplicas, s.Directory.GetReplicas(model.SystemShard))
	}
}

func TestService_ForceRemoveNode_removesTheLostSurvivorOfARecovery(t *testing.T) {
	t.Parallel()
	services := startSystemShard(t)
	waitForCommittedMap(t, services[0])
	for _, s := range services {
		require.NoError(t, s.Close())
	}
	lost := cacheRecoveredMap(services[0], absentSurvivor)
	for _, s := range services {
		s.Receiver.applyUpdate(lost.GetChanges(0))
	}
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(services, func(s *Service) bool {
			_, err := s.handleRemoveNode(t.Context(), &nodeRequest{Name: absentSurvivor.Name, AcceptsDataLoss: true})
			return err == nil
		})
	}, time.Minute, 10*time.Millisecond)
}

func TestService_CheckHistoryLost_failsWhileANodeMayHaveTheHistory(t *testing.T) {
	t.Parallel()
	leader, spares := startWithSpareNodes(t)
	checkHolder := func(holder plan.Identity, version uint64, isExempted bool, followers ...model.NodeID) error {
		m, node := leader.getMap().Map, plan.NewNode(holder)
		m = m.Apply(m.NewUpdate([]plan.Node{node}, []plan.Shard{{Replicas: []model.NodeID{node.ID}}}))
		m.Version = version
		return leader.checkHistoryLost(t.Context(), m, 0, followers, func(model.NodeID) bool { return isExempted })
	}
	version := leader.getMap().NewEpoch().Version
	require.Error(t, checkHolder(absentSurvivor, version, false), "the holder is down")
	require.NoError(t, checkHolder(absentSurvivor, version, true))
	require.Error(t, checkHolder(leader.Identity, version, true), "the holder has another log")
	require.NoError(t, checkHolder(leader.Identity, version, false, leader.self))
	require.Error(t, checkHolder(spares[0].Identity, 0, false), "a member has a newer map")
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

	cacheRecoveredMap(s, absentSurvivor) // A node that knows the survivor's map has sent it.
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
