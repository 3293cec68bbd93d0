package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

func TestForceRecover_isIgnoredByAReplicaWithALeader(t *testing.T) {
	g, leader, follower, third := startThreeVoters(t)
	g.blockLinks(follower, leader, third)
	follower.ForceRecover()
	g.runTicks(longTicks)
	require.Nil(t, follower.leadership)
	require.Zero(t, model.GetRecoveryEpoch(follower.log.term))
}

func TestForceRecover_neverMakesAnEmptyReplicaTheOnlyVoter(t *testing.T) {
	g, first, second, emptied := startThreeVoters(t)
	learner := g.addLearner()
	g.blockLinks(emptied, first, second)
	emptied.restartWithDisk(testDisk{})
	emptied.ForceRecover()
	g.runTicks(longTicks, emptied, learner)
	require.Zero(t, emptied.log.getLast())
}

func TestForceRecover_rewritesTheMembershipOnOneOfTwoEqualSurvivors(t *testing.T) {
	g, first, second, voter := startThreeVoters(t)
	learner := g.addLearner()
	require.Equal(t, voter.log.getLast(), learner.log.getLast())
	g.blockLinks(first, g.nodes...)
	g.blockLinks(second, g.nodes...)
	g.runTicks(longTicks, voter, learner)
	voter.ForceRecover()
	learner.ForceRecover()
	last := learner.log.getLast()
	g.runUntilIdle()
	g.blockLinks(voter, learner)
	g.runTicks(longTicks, voter, learner)
	require.NotNil(t, voter.leadership)
	require.Equal(t, last, learner.log.getLast())
}

func TestForceRecover_keepsTheVotersIfAMajoritySurvives(t *testing.T) {
	g, lost, second, third := startThreeVoters(t)
	g.blockLinks(lost, second, third)
	for _, n := range []*testNode{second, third} {
		n.restartWithDisk(n.copyDisk())
		n.ForceRecover()
	}
	last := second.log.getLast()
	g.runUntil(func() bool { return !second.isAwaitingReports() }, second, third)
	require.Equal(t, last, second.log.getLast())
}

func TestDiscardDroppedHistory_needsALaterEpochAtACommittedIndex(t *testing.T) {
	laterTerm := model.RecoveryEpoch(1).GetFirstTerm()
	for name, test := range map[string]struct {
		replacesCommitted, isOutdated, isDropped bool
	}{
		"replaces the committed entry": {true, false, true},
		"follows the committed entry":  {false, false, false},
		"comes from a deposed leader":  {true, true, false},
	} {
		_, leader, follower, _ := startThreeVoters(t)
		if test.isOutdated {
			follower.restartInTerm(laterTerm + 1)
		}
		previous := follower.log.commit - encodeBool(test.replacesCommitted)
		request := newRaftMessage(raftpb.MsgApp, leader.id, follower.id, laterTerm)
		*request.Index, *request.LogTerm = previous, follower.log.getTerm(previous)
		request.Entries = []*raftpb.Entry{newEntry(entryID{previous + 1, laterTerm}, raftpb.EntryNormal, nil)}
		require.Equal(t, test.isDropped, follower.discardDroppedHistory(request), name)
	}
}

func TestForceRecover_promotesTheLearnerIfEveryVoterIsEmpty(t *testing.T) {
	for name, missingCount := range map[string]int{"all voters answer": 0, "a majority answers": 1} {
		t.Run(name, func(t *testing.T) {
			g, first, second, third := startThreeVoters(t)
			learner := g.addLearner()
			first.proposeValue("kept").requireSuccess()
			g.runTicks(longTicks)
			survivors := []*testNode{first, second, third, learner}[missingCount:]
			for _, n := range g.nodes {
				g.blockLinks(n, g.nodes...)
			}
			learner.restartWithDisk(learner.copyDisk())
			for _, n := range []*testNode{first, second, third} {
				n.restartWithDisk(testDisk{})
			}
			g.unblockLinks()
			if missingCount > 0 {
				g.blockLinks(first, survivors...)
			}
			g.runTicks(longTicks, survivors...)
			require.Nil(t, learner.leadership)
			for _, n := range survivors {
				n.ForceRecover()
			}
			g.runTicks(2*longTicks, survivors...)
			require.NotNil(t, learner.leadership)
			require.NotZero(t, model.GetRecoveryEpoch(learner.log.term))
			require.Equal(t, []string{"kept"}, second.values)
		})
	}
}

func TestForceRecover_returningMajorityDoesNotReplaceTheRecoveredHistory(t *testing.T) {
	for name, test := range map[string]struct{ isPaused, isRestarted bool }{
		"after a partition": {}, "after a restart": {isRestarted: true}, "after a pause": {isPaused: true},
	} {
		t.Run(name, func(t *testing.T) {
			g, first, second, survivor := startThreeVoters(t)
			g.blockLinks(survivor, first, second)
			g.runUntil(func() bool { return test.isPaused || len(second.dispatched.Voters) == minVoterCount })
			g.runTicks(longTicks, survivor)
			for range 20 {
				first.proposeValue("dropped").requireSuccess()
			}
			survivor.ForceRecover()
			g.electLeader(survivor, survivor)
			survivor.proposeValue("kept").requireSuccess()
			if test.isRestarted {
				first.restartWithDisk(first.copyDisk())
				second.restartWithDisk(second.copyDisk())
				g.runTicks(1, first, second)
			}

			g.unblockLinks()
			g.runTicks(2 * longTicks)
			if test.isRestarted { // They now have the survivor's term, and still the dropped log.
				g.blockLinks(survivor, first, second)
				first.restartWithDisk(first.copyDisk())
				second.restartWithDisk(second.copyDisk())
				g.runTicks(1, first, second)
				g.unblockLinks()
				g.runTicks(2 * longTicks)
			}
			require.Nil(t, first.leadership)
			require.Nil(t, second.leadership)
			for _, returned := range []*testNode{first, second} {
				survivor.changeRole(AddLearner, returned).requireSuccess()
			}
			g.runTicks(2 * longTicks)
			for _, n := range g.nodes {
				require.Equal(t, []string{"kept"}, n.values)
			}
		})
	}
}

// recoverBesideRunningMajority force-recovers survivor while first and second, which have demoted it, keep running.
func recoverBesideRunningMajority(t *testing.T) (g *testGroup, first, second, survivor *testNode) {
	g, first, second, survivor = startThreeVoters(t)
	g.demoteVoter(survivor)
	g.runTicks(longTicks, survivor)
	survivor.ForceRecover()
	g.electLeader(survivor, survivor)
	survivor.proposeValue("kept").requireSuccess()
	return g, first, second, survivor
}

func (g *testGroup) restartNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.restartWithDisk(n.copyDisk())
	}
	g.runTicks(1, nodes...)
}

// restartMajorityAfterContact restarts first and second with the term of survivor and the dropped log. They no longer reach survivor.
func restartMajorityAfterContact(t *testing.T) (g *testGroup, first, second, survivor *testNode) {
	g, first, second, survivor = recoverBesideRunningMajority(t)
	g.restartNodes(first, second)
	g.unblockLinks()
	g.runTicks(2 * idleTicks) // The logs are truncated meanwhile.
	require.Equal(t, survivor.log.term, first.log.term)
	g.blockLinks(survivor, first, second)
	g.restartNodes(first, second)
	g.runTicks(2 * longTicks)
	return g, first, second, survivor
}

// requireRecoveredHistory restores all links, and requires that leader replicates "kept" to returned.
func (g *testGroup) requireRecoveredHistory(leader *testNode, returned ...*testNode) {
	g.t.Helper()
	g.unblockLinks()
	for _, n := range returned {
		leader.changeRole(AddLearner, n).requireSuccess()
	}
	g.runTicks(2 * longTicks)
	for _, n := range append(returned, leader) {
		require.Equal(g.t, []string{"kept"}, n.values)
	}
}

func TestForceRecover_restartedMajorityElectsNoLeaderWhileTheSurvivorIsUnreachable(t *testing.T) {
	g, first, second, survivor := restartMajorityAfterContact(t)
	require.Zero(t, max(first.getServingTerm(), second.getServingTerm()))
	require.False(t, first.GetStatus().IsVoter)
	g.requireRecoveredHistory(survivor, first, second)
}

func TestForceRecover_droppedMajorityLearnsOfItFromAnEmptyReplica(t *testing.T) {
	g, first, second, survivor := recoverBesideRunningMajority(t)
	empty := &testNode{group: g, id: 4}
	g.nodes = append(g.nodes, empty)
	g.blockLinks(empty, first, second)
	empty.startProcess(nil)
	g.runUntil(func() bool { return empty.log.term == survivor.log.term })
	g.unblockLinks()
	g.blockLinks(survivor, g.nodes...)
	g.restartNodes(empty, first, second)
	g.runTicks(2 * longTicks)
	require.Zero(t, max(first.getServingTerm(), second.getServingTerm()))
	g.requireRecoveredHistory(survivor, first, second)
}

func TestForceRecover_secondSurvivorPassesNoEpochToTheDroppedMajority(t *testing.T) {
	g, first, second, voter := startThreeVoters(t)
	learner := g.addLearner()
	g.blockLinks(voter, first, second)
	first.proposeValue("kept").requireSuccess()
	g.blockLinks(learner, first, second)
	g.runTicks(longTicks, voter, learner)
	voter.ForceRecover()
	learner.ForceRecover()
	g.runUntilIdle()
	g.blockLinks(learner, voter)
	g.runTicks(longTicks, voter, learner)

	g.unblockLinks()
	g.blockLinks(learner, g.nodes...)
	g.restartNodes(first, second)
	g.runTicks(longTicks, first, second, voter)
	require.Zero(t, model.GetRecoveryEpoch(max(first.log.term, second.log.term)))
	g.unblockLinks()
	g.runTicks(2 * longTicks)
	g.requireRecoveredHistory(learner, first, second, voter)
}

func TestForceRecover_continuesTheDroppedHistoryIfTheSurvivorIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		remainingCount int
		isEmptied      bool
	}{"one node remains": {1, false}, "two nodes remain": {2, false}, "the survivor is emptied": {3, true}} {
		t.Run(name, func(t *testing.T) {
			g, first, _, survivor := restartMajorityAfterContact(t)
			remaining := g.nodes[:test.remainingCount]
			if test.isEmptied {
				survivor.restartWithDisk(testDisk{})
			}
			g.unblockLinks()
			for _, lost := range g.nodes[test.remainingCount:] {
				g.blockLinks(lost, remaining...)
			}
			g.runTicks(longTicks, remaining...)
			for _, n := range remaining {
				require.Zero(t, n.getServingTerm())
				n.ForceRecover()
			}
			g.runTicks(longTicks, remaining...)
			first.proposeValue("after").requireSuccess()
		})
	}
}

func TestForceRecover_prefersTheRecoveredHistoryInASecondRecovery(t *testing.T) {
	g, first, second, survivor := restartMajorityAfterContact(t)
	added := &testNode{group: g, id: 4}
	g.nodes = append(g.nodes, added)
	added.startProcess(nil)
	survivor.changeRole(AddLearner, added).requireSuccess()
	g.runUntil(func() bool { return len(added.values) > 0 })
	g.blockLinks(survivor, g.nodes...)
	g.blockLinks(second, g.nodes...)
	g.runTicks(longTicks, first, added)
	first.ForceRecover(first.id, added.id)
	added.ForceRecover(first.id, added.id)
	last := first.log.getLast()
	g.runTicks(longTicks, first, added)
	require.Equal(t, last, first.log.getLast())
	g.requireRecoveredHistory(added, first)
}

func TestRecreate_exceedsAnEpochThatAnEmptyVoterHasStored(t *testing.T) {
	g, creator, empty, lost := startThreeVoters(t)
	g.blockLinks(lost, creator, empty)
	empty.restartWithDisk(testDisk{})
	lostEpoch := model.RecoveryEpoch(2 * recreationEpochMargin)
	empty.handleReport(lost.id, report{nonce: empty.rejoin.request.nonce, committed: entryID{9, lostEpoch.GetFirstTerm()}, voters: []model.NodeID{lost.id}})
	creator.restartWithDisk(testDisk{})
	creator.Recreate([]model.NodeID{creator.id, empty.id}, 0)
	g.electLeader(creator, empty)
	require.Greater(t, model.GetRecoveryEpoch(creator.log.term), lostEpoch)
	require.Equal(t, []model.NodeID{creator.id, empty.id}, creator.dispatched.Voters)
}

// addFormerHolderAfterRecreate adds a node with a tombstone of lostEpoch to a recreated group that
// serves. It reports whether the group has a leader afterwards.
func addFormerHolderAfterRecreate(t *testing.T, lostEpoch, knownEpoch model.RecoveryEpoch) (hasLeader bool) {
	g, creator, empty, lost := startThreeVoters(t)
	g.blockLinks(lost, creator, empty)
	empty.restartWithDisk(testDisk{})
	creator.restartWithDisk(testDisk{})
	creator.Recreate([]model.NodeID{creator.id, empty.id}, knownEpoch)
	g.electLeader(creator, empty)
	creator.proposeValue("kept").requireSuccess()

	former := &testNode{group: g, id: 4}
	g.nodes = append(g.nodes, former)
	g.blockLinks(lost, former)
	former.startProcess(nil)
	last := entryID{9, lostEpoch.GetFirstTerm() + 1}
	former.node.tombstones[testShard] = report{term: last.term, last: last, committed: last, voters: []model.NodeID{lost.id}, isTombstone: true}
	creator.changeRole(AddLearner, former).requireSuccess()
	g.runTicks(4*longTicks, creator, empty, former)
	return max(creator.getServingTerm(), empty.getServingTerm()) != 0
}

func TestRecreate_keepsALeaderWhenAFormerHolderIsAdded(t *testing.T) {
	require.True(t, addFormerHolderAfterRecreate(t, 0, 0))
	require.True(t, addFormerHolderAfterRecreate(t, 2*model.MaxEpochIncrement, 0))
	require.True(t, addFormerHolderAfterRecreate(t, 3*recreationEpochMargin, 3*recreationEpochMargin))
}

// The survivor with the best log answers only after the time that other voters get.
func TestForceRecover_awaitsEverySurvivorWithoutATimeout(t *testing.T) {
	g, lost, slow, lagging := startThreeVoters(t)
	g.blockLinks(lagging, lost, slow)
	lost.proposeValue("kept").requireSuccess()
	g.blockLinks(lost, slow)
	g.runTicks(longTicks, slow, lagging)
	for _, n := range []*testNode{slow, lagging} {
		n.ForceRecover(slow.id, lagging.id)
	}
	g.runTicks(4*longTicks, slow, lagging)
	require.Zero(t, model.GetRecoveryEpoch(max(slow.log.term, lagging.log.term)))

	g.unblockLinks()
	g.blockLinks(lost, slow, lagging)
	g.runTicks(2*longTicks, slow, lagging)
	require.Equal(t, []string{"kept"}, lagging.values)
}

// The demotion of the returned voter needs the lost one to store it, and the leader keeps its quorum meanwhile.
func TestForceRecover_endsADemotionThatAwaitsTheLostVoter(t *testing.T) {
	g, leader, lost, returned := startThreeVoters(t)
	g.blockLinks(returned, leader, lost)
	g.blockLinks(lost, leader)
	demotion := &testOutcome{t: t}
	leader.proposeMembershipChange(AddLearner, returned.id, demotion)
	g.runUntilIdle()
	g.unblockLinks()
	g.blockLinks(lost, leader, returned)
	g.runTicks(longTicks, leader, returned)
	require.NotNil(t, leader.leadership)
	demotion.requirePending("the lost voter has not stored it")
	for range 3 {
		leader.ForceRecover(leader.id, returned.id)
		returned.ForceRecover(leader.id, returned.id)
		g.runTicks(longTicks, leader, returned)
	}
	leader.proposeValue("after").requireSuccess()
}
