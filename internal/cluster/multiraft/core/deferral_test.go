package core

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

// startBusyGroup returns a group whose leader is busy and has seen that slowest acknowledges late.
func startBusyGroup(t *testing.T) (g *testGroup, leader, fastest, slowest *testNode) {
	g, leader, fastest, slowest = startThreeVoters(t)
	leader.node.config.BusyEntryCount = 1
	slowest.isSyncPaused = true
	leader.proposeValue("a").requireSuccess()
	slowest.isSyncPaused = false
	g.runUntilIdle()
	g.runTicks(1)
	return g, leader, fastest, slowest
}

func (n *testNode) passHoldInterval() {
	n.node.ReleaseOverdueAppends()
	n.group.runUntilIdle()
}

func TestDeferral_slowestFollowerSyncsAtItsNextTick(t *testing.T) {
	g, leader, fastest, slowest := startBusyGroup(t)
	leader.proposeValue("b").requireSuccess()
	require.False(t, leader.node.HasUnsyncedRecords() || fastest.node.HasUnsyncedRecords() || leader.node.HasHeldAppends())
	require.Equal(t, 1, leader.deferredBatchCount)
	require.Equal(t, []string{"a", "b"}, slowest.values)
	require.True(t, slowest.node.HasUnsyncedRecords())
	require.Zero(t, slowest.node.CountSyncingGroups())
	require.Less(t, leader.getProgress(slowest.id).Match, leader.log.commit)

	g.runTicks(1, slowest)
	require.False(t, slowest.node.HasUnsyncedRecords())
	require.Equal(t, leader.log.commit, leader.getProgress(slowest.id).Match)
}

func TestDeferral_deferredFollowerReplacesAStalledVoter(t *testing.T) {
	for stalledIndex := range 2 {
		g, leader, _, _ := startBusyGroup(t)
		g.nodes[stalledIndex].isSyncPaused = true
		outcome := leader.proposeValue("b")
		leader.passHoldInterval()
		outcome.requirePending("one voter has synced")
		leader.passHoldInterval()
		outcome.requireSuccess()
		require.False(t, leader.node.HasHeldAppends())
		leader.proposeValue("c").requireSuccess()
	}
}

func TestDeferral_neverLeavesAFollowerFarBehind(t *testing.T) {
	_, leader, _, slowest := startBusyGroup(t)
	for range 2 * appendsPerSelection {
		leader.proposeValue("b").requireSuccess()
		require.LessOrEqual(t, leader.log.commit-leader.getProgress(slowest.id).Match, uint64(maxDeferredEntries))
	}
}

func TestDeferral_largeEntryIsSentAtOnceAfterTheHeldOnes(t *testing.T) {
	_, leader, fastest, _ := startBusyGroup(t)
	fastest.isSyncPaused = true
	held := leader.proposeValue("b")
	held.requirePending("one voter has synced")
	leader.proposeValue(strings.Repeat("c", maxDeferredBytes+1)).requireSuccess()
	held.requireSuccess()
	require.Zero(t, leader.deferredBatchCount)
}

func TestDeferral_needsABusyLeader(t *testing.T) {
	g, leader, fastest, _ := startBusyGroup(t)
	g.runTicks(1)
	fastest.isSyncPaused = true
	leader.proposeValue("b").requireSuccess()
}

func TestDeferral_endsWithTheLeadership(t *testing.T) {
	_, leader, fastest, _ := startBusyGroup(t)
	fastest.isSyncPaused = true
	outcome := leader.proposeValue("b")
	require.True(t, leader.node.HasHeldAppends())
	leader.restartRaft()
	outcome.requireCode(status.OutcomeUnknown)
	require.False(t, leader.node.HasHeldAppends())
}
