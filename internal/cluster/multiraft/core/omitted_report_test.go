package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func restartAll(nodes ...*testNode) {
	for _, n := range nodes {
		n.restartWithDisk(n.copyDisk())
	}
}

func findServingLeader(nodes []*testNode) *testNode {
	if index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.getServingTerm() != 0 }); index >= 0 {
		return nodes[index]
	}
	return nil
}

func TestOmittedReport_fourOfFiveVotersResumeBesideAStaleDisk(t *testing.T) {
	g := startGroup(t, 5)
	lost, stale, others := g.nodes[0], g.nodes[1], g.nodes[1:]
	oldDisk := stale.copyDisk()
	g.blockLinks(lost, g.nodes[2], g.nodes[3])
	lost.proposeValue("acknowledged").requireSuccess()
	g.blockLinks(lost, others...)
	restartAll(others...)
	stale.restartWithDisk(oldDisk)
	g.runUntil(func() bool { return findServingLeader(others) != nil }, others...)
	findServingLeader(others).proposeValue("later").requireSuccess()
	g.runUntil(func() bool { return slices.Equal(stale.values, []string{"acknowledged", "later"}) }, others...)
}

func TestOmittedReport_isNeverOneOfFourOrTwoOfFive(t *testing.T) {
	for _, voterCount := range []int{4, 5} {
		g := startGroup(t, voterCount)
		running := g.nodes[:3]
		for _, lost := range g.nodes[3:] {
			g.blockLinks(lost, running...)
		}
		restartAll(running...)
		g.runTicks(longTicks, running...)
		require.True(t, running[0].isAwaitingReports(), "%d voters", voterCount)
	}
}

func TestOmittedReport_isAwaitedBesideTwoEmptyDisks(t *testing.T) {
	g := startGroup(t, 5)
	running := g.nodes[1:]
	g.blockLinks(g.nodes[0], running...)
	restartAll(running...)
	running[0].restartWithDisk(testDisk{})
	running[1].restartWithDisk(testDisk{})
	g.runTicks(longTicks, running...)
	require.False(t, slices.ContainsFunc(running, func(n *testNode) bool { return !n.isAwaitingReports() }))
}

// The omitted leader has counted an acknowledgment that the stale disk has lost, and needs one more.
func TestOmittedReport_endsTheTermOfTheOmittedLeader(t *testing.T) {
	g := startGroup(t, 5)
	leader, stale, reporters := g.nodes[0], g.nodes[1], g.nodes[2:]
	oldDisk := stale.copyDisk()
	g.blockLinks(leader, reporters...)
	pending := leader.proposeValue("on two disks")
	g.blockLinks(leader, stale)
	stale.restartWithDisk(oldDisk)
	for _, n := range reporters {
		n.isSyncPaused = true
	}
	g.runTicks(longTicks, stale)
	require.True(t, stale.isAwaitingReports(), "a crash of the reporters would undo their terms")
	for _, n := range reporters {
		n.isSyncPaused = false
	}
	waitForReports(g, stale)
	for _, n := range reporters {
		require.Greater(t, n.log.term, leader.log.term)
	}
	require.False(t, reporters[0].requestVote(stale, stale.log.term, leader.log.getLast()))
	g.unblockLinks()
	g.blockLinks(leader, stale)
	g.runTicks(2*HeartbeatTicks, leader)
	require.False(t, pending.isComplete && pending.err == nil)
}

func TestOmittedReport_preVoteStoresThePrecedingTerm(t *testing.T) {
	g, leader, candidate, voter := startThreeVoters(t)
	g.blockLinks(leader, candidate, voter)
	voter.restartRaft()
	term := candidate.log.term + 5
	candidate.restartInTerm(term)
	voter.isSyncPaused = true
	g.runTicks(2*HeartbeatTicks+rankTicks, candidate)
	require.Equal(t, []uint64{term, term}, []uint64{voter.log.term, candidate.log.term}, "no election begins before the sync")
	voter.isSyncPaused = false
	g.runUntil(func() bool { return candidate.getServingTerm() != 0 }, candidate)
}

// The library counts such a grant, whose sender may be two terms below the election that it would begin.
func TestOmittedReport_ignoresADelayedPreVoteForTheCurrentTerm(t *testing.T) {
	g := startGroup(t, 5)
	candidate, voters := g.nodes[1], g.nodes[2:4]
	term := candidate.log.term + 1
	g.blockLinks(candidate, g.nodes...)
	candidate.restartInTerm(term)
	g.runUntil(func() bool { return candidate.raft.BasicStatus().RaftState == raft.StatePreCandidate }, candidate)
	for _, grantedTerm := range []uint64{term, term + 1} {
		for _, voter := range voters {
			candidate.receiveRaftMessage(newRaftMessage(raftpb.MsgPreVoteResp, voter.id, candidate.id, grantedTerm))
		}
		g.runUntilIdle()
		require.Equal(t, grantedTerm, candidate.log.term)
	}
}
