package core

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// startWithStaleVoter commits "acknowledged" on holder and stale, and then restarts stale with an
// older disk. No node leads.
func startWithStaleVoter(t *testing.T) (g *testGroup, holder, stale, lagging *testNode) {
	g, holder, stale, lagging = startThreeVoters(t)
	oldDisk := stale.copyDisk()
	g.blockLinks(lagging, holder)
	holder.proposeValue("acknowledged").requireSuccess()
	holder.restartRaft()
	g.unblockLinks()
	stale.restartWithDisk(oldDisk)
	return g, holder, stale, lagging
}

func waitForReports(g *testGroup, n *testNode) {
	g.t.Helper()
	g.runUntil(func() bool { return !n.isAwaitingReports() }, n)
}

func TestRecovery_waitsForTheReportOfEveryVoter(t *testing.T) {
	for _, isDiskEmpty := range []bool{false, true} {
		g, holder, stale, lagging := startWithStaleVoter(t)
		if isDiskEmpty {
			stale.restartWithDisk(testDisk{})
		}
		g.blockLinks(stale, g.nodes...)
		g.runTicks(longTicks, stale)
		g.unblockLinks()
		g.blockLinks(holder, stale, lagging)
		g.runTicks(2 * checkpointTicks)
		require.Nil(t, stale.raft)
		require.Nil(t, lagging.leadership)
		require.False(t, lagging.requestVote(stale, lagging.log.term+1, lagging.log.getLast()))
		g.unblockLinks()
		g.runUntil(func() bool { return slices.Equal(stale.values, []string{"acknowledged"}) })
	}
}

func TestRecovery_answersNoReadBeforeTheReports(t *testing.T) {
	g, deposed, second, stale := startThreeVoters(t)
	oldDisk := stale.copyDisk()
	g.blockLinks(deposed, second, stale)
	g.electLeader(second, stale)
	g.unblockLinks()
	g.blockLinks(second, deposed, stale)
	stale.restartWithDisk(oldDisk)
	read := deposed.startRead(noTermReport)
	g.runTicks(2*HeartbeatTicks, deposed, stale)
	read.requirePending("the follower has forgotten its vote")
}

func TestRecovery_ignoresReportsToAnotherRequest(t *testing.T) {
	g, holder, stale, lagging := startWithStaleVoter(t)
	g.blockLinks(stale, holder)
	g.runUntil(func() bool { return stale.hasReported(lagging.id) }, stale)
	outdated := lagging.node.buildReport(testShard)
	outdated.nonce, outdated.isConfirmed = stale.rejoin.request.nonce+2, true
	stale.handleReport(holder.id, outdated)
	require.True(t, stale.isAwaitingReports())
}

func TestRecovery_grantsNoVoteInTheHighestReportedTerm(t *testing.T) {
	g, first, second, stale := startThreeVoters(t)
	oldDisk := stale.copyDisk()
	g.blockLinks(first, second, stale)
	g.electLeader(second, stale)
	second.restartRaft()
	first.restartRaft()
	g.unblockLinks()
	stale.restartWithDisk(oldDisk)
	waitForReports(g, stale)
	require.False(t, first.requestVote(stale, second.log.term, second.log.getLast()))
	require.True(t, first.requestVote(stale, second.log.term+1, second.log.getLast()))
}

func TestRecovery_votesOnlyForLogsThatReachTheBestReportedLog(t *testing.T) {
	g, holder, stale, lagging := startWithStaleVoter(t)
	waitForReports(g, stale)
	g.blockLinks(holder, stale, lagging)
	lagging.node.sendRaftMessage(testShard, newRaftMessage(raftpb.MsgTimeoutNow, lagging.id, stale.id, stale.log.term))
	for range longTicks {
		g.runTicks(1)
		require.Nil(t, stale.leadership)
		require.Nil(t, lagging.leadership)
	}
	require.True(t, stale.GetStatus().Recovering)
	floor := holder.log.getLast()
	require.False(t, lagging.requestVote(stale, stale.log.term+1, entryID{floor.index - 1, floor.term}))
	require.True(t, lagging.requestVote(stale, stale.log.term+1, floor))
}

func TestEntryID_isBefore_comparesTermsBeforeIndexes(t *testing.T) {
	ascending := []entryID{{index: 5, term: 1}, {index: 9, term: 1}, {index: 3, term: 2}}
	for index, id := range ascending {
		for otherIndex, other := range ascending {
			require.Equal(t, index < otherIndex, id.isBefore(other), "%v and %v", id, other)
			recovering := Replica{rejoin: &rejoin{floor: other}}
			require.Equal(t, index >= otherIndex, recovering.canVoteFor(id), "log %v and floor %v", id, other)
		}
	}
}

// A leader that keeps counting a lost acknowledgment would commit an entry that is on one disk.
func TestRecovery_deposesALeaderThatCountsOnLostEntries(t *testing.T) {
	g, leader, stale, third := startThreeVoters(t)
	oldDisk, term := stale.copyDisk(), leader.log.term
	leader.isSyncPaused, third.isSyncPaused = true, true
	leader.proposeValue("a")
	stale.restartWithDisk(oldDisk)
	waitForReports(g, stale)
	require.Greater(t, stale.log.term, term)
	require.Nil(t, leader.leadership)

	_, leader, stale, _ = startThreeVoters(t)
	leader.sendMessage(stale, messageClaim, leader.log.term, stale.log.getLast().index+1)
	require.Nil(t, leader.leadership)
}

func TestRecovery_reportsNoLossOfAnEntryThatOnlyTheLeaderHasTruncated(t *testing.T) {
	g, leader, restarted, third := startThreeVoters(t)
	leader.isSyncPaused, third.isSyncPaused = true, true
	leader.proposeValue("a")
	g.blockLinks(restarted, leader, third)
	leader.isSyncPaused, third.isSyncPaused = false, false
	g.runTicks(retentionTicks+2*idleTicks, leader, third)
	require.Zero(t, leader.log.getTerm(restarted.log.getLast().index))

	restarted.restartWithDisk(restarted.copyDisk())
	var output strings.Builder
	restarted.node.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	g.unblockLinks()
	g.runUntil(func() bool { return len(restarted.values) > 0 })
	require.NotContains(t, output.String(), "lost acknowledged entries")
}

func TestDemotion_sparesAVoterThatAnotherVoterHears(t *testing.T) {
	g, leader, silent, third := startThreeVoters(t)
	leader.failsDials = true
	g.blockLinks(leader, silent)
	g.runTicks(2 * idleTicks)
	require.Len(t, leader.GetStatus().Voters, 3)
	g.blockLinks(leader, third)
	g.runUntil(func() bool { return max(silent.getServingTerm(), third.getServingTerm()) != 0 })
}

func TestRecovery_asksTheVotersOfTheNewestMembership(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		g, leader, stale, third := startThreeVoters(t)
		oldDisk := stale.copyDisk()
		added := g.addLearner()
		if !isCommitted {
			g.blockLinks(leader, g.nodes...)
		}
		leader.changeRole(Promote, added)
		g.unblockLinks()
		g.blockLinks(stale, added)
		stale.restartWithDisk(oldDisk)
		g.runTicks(longTicks, stale)
		require.True(t, stale.hasReported(leader.id) && stale.hasReported(third.id))
		require.True(t, stale.isAwaitingReports(), "the promotion is committed: %t", isCommitted)
		g.unblockLinks()
		waitForReports(g, stale)
	}
}

func TestRecovery_acceptsTheWordOfALeaderOnlyForALearnerAndAfterConfirmation(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	learner := g.addLearner()
	g.blockLinks(learner, second, third)
	g.blockLinks(leader, second, third)
	learner.restartWithDisk(learner.copyDisk())
	g.runTicks(longTicks, learner)
	require.True(t, learner.isAwaitingReports(), "the leader is not confirmed")

	g.unblockLinks()
	g.blockLinks(third, learner, second)
	second.restartWithDisk(second.copyDisk())
	for range 4 {
		g.runTicks(HeartbeatTicks, learner, second)
		leader.repeatReadRound()
	}
	require.False(t, learner.isAwaitingReports())
	require.True(t, second.isAwaitingReports(), "a voter needs every report")
}

func TestRecovery_fencesTheElectionOfAFormerVoter(t *testing.T) {
	g, former, recovering, voter := startThreeVoters(t)
	last := voter.log.getLast()
	voter.node.handleReportRequest(recovering.id, testShard, reportRequest{1, entryID{last.index + 2, last.term}, []model.NodeID{recovering.id, voter.id}, 0})
	g.runUntilIdle()
	require.False(t, former.requestVote(voter, voter.log.term+1, last))
	require.True(t, recovering.requestVote(voter, voter.log.term+1, last))
}

func TestRecovery_countsDestroyedLogsIfTheyMayHaveCommittedAnEntry(t *testing.T) {
	short, long := entryID{5, 1}, entryID{9, 1}
	r := &Replica{rejoin: &rejoin{reports: map[model.NodeID]report{2: {last: long, isTombstone: true}, 3: {last: short}, 4: {last: short}}}}
	require.Equal(t, long, r.computeFloor([]model.NodeID{1, 2, 3}))
	require.Equal(t, short, r.computeFloor([]model.NodeID{1, 2, 3, 4}))
}

func TestTombstone_survivesTruncationAndRestart(t *testing.T) {
	for _, tickCount := range []int{0, longTicks} {
		g, leader, _, _ := startThreeVoters(t)
		removed := g.addLearner()
		leader.changeRole(RemoveReplica, removed).requireSuccess()
		expected := removed.node.buildReport(testShard)
		expected.isTombstone = true
		removed.node.StopReplica(removed.Replica)
		removed.disk.checkpoint = testState{}
		removed.node.ForgetReplica(testShard)
		g.runUntilIdle()
		g.runTicks(tickCount)
		require.Equal(t, expected, removed.node.buildReport(testShard))

		removed.startProcess([]model.NodeID{removed.id})
		require.Zero(t, removed.log.getLast(), "a removed replica does not create the group again")
		require.Equal(t, expected, removed.node.buildReport(testShard))
	}
}

func TestExemptVoter_needsOneSilentVoterAndNoEmptyDisk(t *testing.T) {
	g, survivor, restarted, removed := startThreeVoters(t)
	runExemptions := func(exempted ...*testNode) {
		for range longTicks {
			for _, n := range exempted {
				restarted.ExemptVoter(n.id)
			}
			g.runTicks(1, restarted)
		}
	}
	disk, survivorDisk := restarted.copyDisk(), survivor.copyDisk()
	g.blockLinks(restarted, survivor, removed)
	restarted.restartWithDisk(disk)
	runExemptions(survivor, removed)
	require.True(t, restarted.isAwaitingReports(), "two voters are missing")

	g.unblockLinks()
	g.blockLinks(removed, survivor, restarted)
	restarted.restartWithDisk(disk)
	runExemptions(&testNode{id: 99})
	require.True(t, restarted.isAwaitingReports(), "another node than the missing one is exempted")
	restarted.restartWithDisk(testDisk{})
	runExemptions(removed)
	require.True(t, restarted.isAwaitingReports(), "its own disk is empty")
	restarted.restartWithDisk(disk)
	survivor.restartWithDisk(testDisk{})
	runExemptions(removed)
	require.True(t, restarted.isAwaitingReports(), "the other disk is empty")

	survivor.restartWithDisk(survivorDisk)
	runExemptions(removed)
	require.False(t, restarted.isAwaitingReports())
	require.NotZero(t, model.GetRecoveryEpoch(restarted.log.term), "the removed voter may have reached any term of the epoch")
}

func TestExemptVoter_neverLeavesASingleVoter(t *testing.T) {
	g := startGroup(t, 2)
	survivor, removed := g.nodes[0], g.nodes[1]
	g.blockLinks(survivor, removed)
	for range longTicks {
		survivor.ExemptVoter(removed.id)
		g.runTicks(1)
	}
	require.Equal(t, []model.NodeID{survivor.id, removed.id}, survivor.node.buildReport(testShard).latestVoters)
	require.Nil(t, survivor.leadership)
}

func TestForceRecover_beginsAnEpochThatReplacesDroppedEntries(t *testing.T) {
	g, first, second, survivor := startThreeVoters(t)
	g.blockLinks(survivor, first, second)
	for range 20 {
		first.proposeValue("dropped").requireSuccess()
	}
	g.runTicks(longTicks, survivor)
	survivor.ForceRecover()
	g.electLeader(survivor, survivor)
	require.NotZero(t, model.GetRecoveryEpoch(survivor.log.term))
	survivor.proposeValue("kept").requireSuccess()

	g.unblockLinks()
	g.blockLinks(second, first, survivor)
	survivor.changeRole(AddLearner, first).requireSuccess()
	g.runTicks(longTicks)
	require.Equal(t, []string{"kept"}, first.values)
}

// The epochs are random, so each seed orders them differently.
func TestForceRecover_keepsTheLeaderIfTwoVotersAndALearnerSurvive(t *testing.T) {
	for seed := range uint64(16) {
		for _, learnerDelayTicks := range []int{0, peerTimeoutTicks / 2} {
			g, lost, second, third := startThreeVoters(t)
			learner := g.addLearner()
			lost.proposeValue("before").requireSuccess()
			survivors := []*testNode{second, third, learner}
			g.blockLinks(lost, survivors...)
			g.bootCount += seed * uint64(len(survivors))
			for _, n := range survivors {
				n.restartWithDisk(n.copyDisk())
			}
			g.runTicks(longTicks, survivors...)
			second.ForceRecover()
			third.ForceRecover()
			g.runTicks(learnerDelayTicks, survivors...)
			learner.ForceRecover()
			g.runTicks(2*longTicks, survivors...)

			leaderIndex := slices.IndexFunc(survivors, func(n *testNode) bool { return n.getServingTerm() != 0 })
			require.NotEqual(t, -1, leaderIndex, "no leader with seed %d and learnerDelayTicks %d", seed, learnerDelayTicks)
			require.NotZero(t, model.GetRecoveryEpoch(survivors[leaderIndex].log.term))
			survivors[leaderIndex].proposeValue("after").requireSuccess()
			g.runTicks(longTicks, survivors...)
			for _, n := range survivors {
				require.Equal(t, []string{"before", "after"}, n.values)
			}
		}
	}
}

func TestForceRecover_electsALeaderIfOnlyTheRestartedVoterOfAMajorityIsForced(t *testing.T) {
	g, running, restarted, lost := startThreeVoters(t)
	g.blockLinks(running, restarted, lost)
	running.proposeValue("uncommitted") // The restarted voter cannot campaign with its shorter log.
	restarted.restartWithDisk(restarted.copyDisk())
	g.unblockLinks()
	g.blockLinks(lost, running, restarted)
	g.runTicks(longTicks, running, restarted)
	restarted.ForceRecover()
	g.electLeader(running, restarted)
	require.NotZero(t, model.GetRecoveryEpoch(running.log.term))
	running.proposeValue("after").requireSuccess()
}

func TestRecovery_appliesStoredCommitsWhileItAwaitsAReport(t *testing.T) {
	g, lost, restarted, third := startThreeVoters(t)
	for _, value := range []string{"first", "second"} { // The record of an entry has the commit index of the previous one.
		lost.proposeValue(value).requireSuccess()
	}
	g.blockLinks(lost, restarted, third)
	lost.proposeValue("uncommitted")
	restarted.restartWithDisk(restarted.copyDisk())
	g.runTicks(longTicks, restarted, third)
	require.True(t, restarted.isAwaitingReports())
	require.Nil(t, restarted.raft)
	require.Equal(t, []string{"first"}, restarted.values)
}
