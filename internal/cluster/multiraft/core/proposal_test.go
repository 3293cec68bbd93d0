package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/support/status"
)

func TestPropose_waitsUntilAMajorityHasSynced(t *testing.T) {
	for syncedIndex := range 3 {
		g := startGroup(t, 3)
		for index, n := range g.nodes {
			n.isSyncPaused = index != syncedIndex
		}
		proposal := g.nodes[0].proposeValue("a")
		proposal.requirePending("one voter has synced")
		g.nodes[(syncedIndex+1)%3].isSyncPaused = false
		g.runUntilIdle()
		proposal.requireSuccess()
	}
}

func TestPropose_isNotAcknowledgedByTheSyncOfAnEarlierEntry(t *testing.T) {
	for slowIndex := range 2 {
		g, leader, _, third := startThreeVoters(t)
		slow := g.nodes[slowIndex]
		slow.isSyncPaused, third.isSyncPaused = true, true
		first := leader.proposeValue("a")
		offset := slow.node.GetEndOffset()
		second := leader.proposeValue("b")
		slow.node.ReportSynced(offset)
		g.runUntilIdle()
		first.requireSuccess()
		second.requirePending("the sync began before the entry was appended")
	}
}

func TestPropose_doesNotCountLearners(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.addLearner()
	g.addLearner()
	leader.restartRaft() // Raft then takes the membership from its storage.
	g.runUntil(func() bool { return leader.getServingTerm() != 0 })
	g.blockLinks(leader, second, third)
	leader.proposeValue("a").requirePending("only learners have the entry")
}

func TestPropose_requiresTheServingTerm(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	staleTerm := leader.log.term
	second.proposeValue("a").requireCode(status.NotLeader)
	second.isApplyPaused = true
	require.NoError(t, leader.TransferLeadership(second.id))
	g.runUntil(func() bool { return second.leadership != nil })
	second.proposeValue("b").requireCode(status.NotLeader)

	second.isApplyPaused = false
	g.electLeader(second, third)
	stale := &testOutcome{t: t}
	second.Propose(staleTerm, []byte("c"), stale)
	stale.requireCode(status.NotLeader)
	second.proposeValue("d").requireSuccess()
	require.Equal(t, []string{"d"}, second.values)
}

func TestPropose_hasAnUnknownOutcomeWhenLeadershipEnds(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	second.isSyncPaused, third.isSyncPaused = true, true
	proposal := leader.proposeValue("a")
	g.blockLinks(leader, second, third)
	second.isSyncPaused, third.isSyncPaused = false, false
	g.runTicks(longTicks)
	proposal.requireCode(status.OutcomeUnknown)
	require.Zero(t, leader.getServingTerm())
	require.Equal(t, []string{"a"}, second.values)
}

func TestPropose_ignoresAcknowledgmentOfAnotherHistory(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	second.isSyncPaused, third.isSyncPaused = true, true
	proposal := leader.proposeValue("a")
	acknowledgeEntry := func(term uint64) {
		response := newRaftMessage(raftpb.MsgAppResp, second.id, leader.id, leader.log.term)
		*response.Index, *response.LogTerm = leader.log.getLast().index, term
		second.node.sendRaftMessage(testShard, response)
		g.runUntilIdle()
	}
	acknowledgeEntry(leader.log.term + 1)
	proposal.requirePending("the follower has another entry at that index")
	acknowledgeEntry(leader.log.term)
	proposal.requireSuccess()
}

func TestClaim_commitsOnlyEntriesThatMatchTheLeader(t *testing.T) {
	g, deposed, second, third := startThreeVoters(t)
	g.blockLinks(deposed, second, third)
	for range 5 {
		deposed.proposeValue("uncommitted")
	}
	g.electLeader(second, third)
	second.proposeValue("committed").requireSuccess()
	g.unblockLinks()
	g.runTicks(longTicks)
	require.Equal(t, []string{"committed"}, deposed.values)
}

func TestVote_isDurableBeforeItCounts(t *testing.T) {
	for slowIndex := 1; slowIndex < 3; slowIndex++ {
		g, leader, candidate, voter := startThreeVoters(t)
		g.blockLinks(leader, candidate, voter)
		g.nodes[slowIndex].isSyncPaused = true
		g.runUntil(func() bool { return voter.log.vote == uint64(candidate.id) }, candidate, voter)
		require.Nil(t, candidate.leadership, "the vote of node %d is not synced", slowIndex+1)
		g.nodes[slowIndex].isSyncPaused = false
		g.runUntilIdle()
		require.NotNil(t, candidate.leadership)
	}
}

func TestVote_isGrantedOncePerTerm(t *testing.T) {
	_, first, second, voter := startThreeVoters(t)
	term, last := voter.log.term+1, voter.log.getLast()
	require.False(t, second.requestVote(voter, term, entryID{}), "the candidate's log is behind")
	require.True(t, first.requestVote(voter, term, last))
	voter.restartRaft()
	require.False(t, second.requestVote(voter, term, last))
	voter.restartWithDisk(voter.copyDisk())
	require.Equal(t, []uint64{term, uint64(first.id)}, []uint64{voter.log.term, voter.log.vote})
}
