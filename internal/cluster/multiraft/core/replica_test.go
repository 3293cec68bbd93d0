package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestReplica_staysOutOfRaftWhileItAwaitsReportsInstallsOrIsClosed(t *testing.T) {
	for name, silence := range map[string]func(*testNode){
		"awaits reports": func(n *testNode) { n.startRejoin() },
		"installs":       func(n *testNode) { n.ReportFetch(Position{Index: 100}, nil) },
		"closed":         func(n *testNode) { n.close() },
	} {
		_, _, n, _ := startThreeVoters(t)
		silence(n)
		require.Nil(t, n.raft, name)
		n.restartRaft()
		require.Nil(t, n.raft, name)
		require.Zero(t, n.GetTermReport().Term, name)
	}
}

func TestDiscardState_ignoresLateResultsOfTheDiscardedState(t *testing.T) {
	g, leader, n, third := startThreeVoters(t)
	leader.proposeValue("a").requireSuccess()
	g.runTicks(HeartbeatTicks)
	g.blockLinks(n, leader, third)
	n.isApplyPaused = true
	checkpoint, appliedIndex := n.runCheckpoint(), n.applied
	n.DiscardState(errDiskFailed)
	checkpoint.requireCode(status.Internal)
	n.DiscardState(errDiskFailed)
	require.Equal(t, appliedIndex, n.snapshot.minimumIndex, "an older snapshot would undo entries that reads have seen")

	n.ReportCheckpoint(nil)
	n.ReportApplied(appliedIndex)
	require.Zero(t, n.checkpoint.durableIndex)
	require.Zero(t, n.applied)
	g.runUntilIdle()
	n.restartWithDisk(n.copyDisk())
	require.Zero(t, n.log.getLast(), "the damaged entries were replayed")
}

func TestPropose_isRefusedWithoutAnEntryDuringATransfer(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.blockLinks(leader, second)
	require.NoError(t, leader.TransferLeadership(second.id))
	last := leader.log.getLast()
	leader.proposeValue("refused").requireCode(status.NotLeader)
	leader.changeRole(RemoveReplica, third).requireCode(status.NotLeader)
	require.Equal(t, last, leader.log.getLast())
}

// A dropped proposal that stayed pending would receive the result of the next entry.
func TestPropose_isRefusedIfRaftDropsIt(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.blockLinks(leader, second, third)
	leader.raft.TransferLeader(uint64(second.id)) // Raft drops proposals meanwhile, as it does above maxUncommittedBytes.
	leader.proposeValue("refused").requireCode(status.Overloaded)
}

func TestChangeMembership_neverRemovesTheLeaderOrPromotesANonMember(t *testing.T) {
	_, leader, _, _ := startThreeVoters(t)
	leader.changeRole(RemoveReplica, leader).requireCode(status.Invalid)
	leader.changeRole(Promote, &testNode{id: 9}).requireCode(status.Unavailable)
	leader.changeRole(AddLearner, leader).requireSuccess()
	require.Len(t, leader.GetStatus().Voters, 3)
}

func TestReport_isNotConfirmedToALearnerWhosePromotionIsPending(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	learner := g.addLearner()
	g.blockLinks(leader, second, third)
	g.blockLinks(learner, second, third)
	learner.restartWithDisk(learner.copyDisk())
	g.runUntil(func() bool { return len(leader.leadership.reads) > 0 }, learner)
	leader.proposeMembershipChange(Promote, learner.id, &testOutcome{t: t})
	g.runUntilIdle()
	g.unblockLinks()
	g.blockLinks(learner, second, third)
	second.sendMessage(leader, messageReadResponse, leader.log.term, leader.leadership.readRound)
	require.Empty(t, leader.leadership.reads)
	require.True(t, learner.isAwaitingReports())
}

func TestAdoptCommit_commitsOnlyAnEntryOfTheSameTerm(t *testing.T) {
	g, n, second, third := startThreeVoters(t)
	g.blockLinks(n, second, third)
	n.changeRole(RemoveReplica, third)
	n.restartWithDisk(n.copyDisk())
	pending := n.log.getLast()
	n.adoptCommit(entryID{pending.index, pending.term + 1})
	require.Less(t, n.log.commit, pending.index)
	n.adoptCommit(pending)
	require.Equal(t, pending.index, n.log.commit)
}

func TestRestartInTerm_storesTheTermAndItsSpentVote(t *testing.T) {
	g, _, n, _ := startThreeVoters(t)
	g.blockLinks(n, g.nodes...)
	n.restartInTerm(9)
	g.runUntilIdle()
	n.restartWithDisk(n.copyDisk())
	require.Equal(t, []uint64{9, uint64(n.id)}, []uint64{n.log.term, n.log.vote})
}
