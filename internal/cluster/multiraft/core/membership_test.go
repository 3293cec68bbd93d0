package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestChangeMembership_allowsOneChangeAtATime(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	learner := g.addLearner()
	g.blockLinks(leader, second, third)
	leader.changeRole(Promote, learner).requirePending("no voter is reachable")
	leader.changeRole(RemoveReplica, third).requireCode(status.Unavailable)
}

func TestChangeMembership_promotesOnlyACaughtUpLearner(t *testing.T) {
	g, leader, _, _ := startThreeVoters(t)
	learner := g.addLearner()
	learner.isSyncPaused = true
	leader.proposeValue("a").requireSuccess()
	g.runTicks(2 * HeartbeatTicks)
	require.NotContains(t, leader.GetStatus().CaughtUp, learner.id)
	leader.changeRole(Promote, learner).requireCode(status.Unavailable)
	learner.isSyncPaused = false
	g.runUntilIdle()
	leader.changeRole(Promote, learner).requireSuccess()
}

// isEverCaughtUp writes at every tick, and reports whether a learner whose syncs take delayTicks counts as caught up once they lag.
func isEverCaughtUp(t *testing.T, delayTicks int) (isCaughtUp bool) {
	g, leader, _, _ := startThreeVoters(t)
	learner := g.addLearner()
	learner.isSyncPaused = true
	var endOffsets []uint64
	for tick := range longTicks {
		leader.proposeValue("a").requireSuccess()
		if endOffsets = append(endOffsets, learner.node.GetEndOffset()); tick >= delayTicks {
			learner.node.ReportSynced(endOffsets[tick-delayTicks])
		}
		g.runTicks(1)
		isCaughtUp = isCaughtUp || tick > 2*delayTicks+2*HeartbeatTicks && slices.Contains(leader.GetStatus().CaughtUp, learner.id)
	}
	return isCaughtUp
}

func TestGetStatus_listsALearnerWithSlowSyncsAsCaughtUpUnderSteadyWrites(t *testing.T) {
	require.True(t, isEverCaughtUp(t, HeartbeatTicks))
	require.True(t, isEverCaughtUp(t, 3*HeartbeatTicks))
}

func TestChangeMembership_admitsNoEntryWhileTwoVotersBecomeThreeOrBack(t *testing.T) {
	g := startGroup(t, 2)
	leader, second, third := g.nodes[0], g.nodes[1], g.addLearner()
	for _, change := range []MembershipChange{Promote, RemoveReplica} {
		second.isSyncPaused = true
		pending := leader.changeRole(change, third)
		leader.proposeValue("a").requireCode(status.NotLeader)
		second.isSyncPaused = false
		g.runUntilIdle()
		pending.requireSuccess()
	}
}

func TestChangeMembership_toTwoVotersIsStoredByBoth(t *testing.T) {
	for slowIndex := range 2 {
		g, leader, _, departing := startThreeVoters(t)
		g.nodes[slowIndex].isSyncPaused = true
		change := leader.changeRole(RemoveReplica, departing)
		change.requirePending("one of the remaining voters has not synced")
		g.nodes[slowIndex].isSyncPaused = false
		g.runUntilIdle()
		change.requireSuccess()
	}
}

func TestDemotion_keepsTwoVoters(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	for _, unhealthy := range []*testNode{third, second} {
		unhealthy.node.SetHealthy(false)
		g.runTicks(longTicks)
		require.Len(t, leader.GetStatus().Voters, 2)
	}
}

func TestChangeMembership_toTwoVotersDoesNotCountADepartingLeader(t *testing.T) {
	g, first, second, departing := startThreeVoters(t)
	g.blockLinks(first, second)
	first.isSyncPaused = true
	first.changeRole(RemoveReplica, departing)
	g.blockLinks(first, departing)
	g.runUntil(func() bool { return departing.leadership != nil }, second, departing)
	require.Len(t, departing.GetStatus().Voters, 3, "the first voter has not stored the change")
}

func TestChangeMembership_toTwoVotersNeedsTheOneThatIsNotExempted(t *testing.T) {
	g, leader, exempted, departing := startThreeVoters(t)
	leader.isSyncPaused, departing.isSyncPaused = true, true
	change := leader.changeRole(RemoveReplica, departing)
	leader.leadership.exemptedVoter = exempted.id // It was lost after it had stored the change.
	departing.isSyncPaused = false
	g.runUntilIdle()
	change.requirePending("the only remaining voter has not synced")
	leader.isSyncPaused = false
	g.runUntilIdle()
	change.requireSuccess()
}
