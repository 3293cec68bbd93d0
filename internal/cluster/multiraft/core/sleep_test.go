package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (g *testGroup) runUntilAsleep(nodes ...*testNode) {
	g.t.Helper()
	if len(nodes) == 0 {
		nodes = g.nodes
	}
	g.runUntil(func() bool {
		awakeCount := 0
		for _, n := range nodes {
			awakeCount += n.node.CountAwakeReplicas()
		}
		return awakeCount == 0
	}, nodes...)
}

func TestSleep_lastsUntilTheCheckpointAndKeepsTheStatus(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	leader.proposeValue("a").requireSuccess()
	g.runUntilAsleep()
	require.Equal(t, []string{"a"}, second.values)
	term := leader.getServingTerm()
	for range idleTicks / 2 {
		g.runTicks(1)
		require.Len(t, leader.GetStatus().CaughtUp, 2)
		require.Zero(t, leader.node.CountAwakeReplicas()+second.node.CountAwakeReplicas())
	}
	g.runTicks(idleTicks)
	require.Equal(t, []string{"a"}, second.disk.checkpoint.values)
	require.Zero(t, second.node.CountAwakeReplicas())
	require.Equal(t, term, leader.getServingTerm())
}

func TestSleep_retainsTheEntriesThatNoCheckpointCovers(t *testing.T) {
	g, leader, _, _ := startThreeVoters(t)
	leader.proposeValue("a").requireSuccess()
	g.runUntilAsleep()
	g.runTicks(idleTicks / 2)
	leader.restartWithDisk(leader.copyDisk())
	require.Equal(t, leader.log.getLast().index, uint64(len(leader.log.entries)))
	require.Greater(t, len(leader.log.entries), 2)
}

func TestSleep_followerReceivesAnAppendAndACommitThatWereLost(t *testing.T) {
	for lostTickCount := range 2 * HeartbeatTicks {
		for _, losesAppend := range []bool{true, false} {
			g, leader, _, third := startThreeVoters(t)
			g.runUntilAsleep()
			if losesAppend {
				g.blockLinks(leader, third)
			}
			leader.proposeValue("a").requireSuccess()
			g.blockLinks(leader, third)
			g.runTicks(lostTickCount)
			g.unblockLinks()
			g.runTicks(4 * HeartbeatTicks)
			require.Equal(t, []string{"a"}, third.values, "%d ticks, loses the append: %v", lostTickCount, losesAppend)
		}
	}
}

func TestSleep_followersNoticeThatTheLeaderStoppedLeading(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	g.runUntilAsleep()
	leader.restartRaft()
	leader.election.campaignTick += longTicks
	g.runTicks(1)
	require.Zero(t, second.leader)
}

func TestSleep_leaderDemotesALostVoterAndSleepsUntilItReturns(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	g.runUntilAsleep()
	g.blockLinks(third, leader, second)
	g.runTicks(lossTimeoutTicks + HeartbeatTicks)
	require.Len(t, leader.GetStatus().Learners, 1)
	leader.proposeValue("a").requireSuccess()
	g.runTicks(idleTicks + longTicks)
	require.Zero(t, leader.node.CountAwakeReplicas()+second.node.CountAwakeReplicas())
	require.NotEmpty(t, leader.log.entries, "the entries that the learner lacks were truncated")
	g.unblockLinks()
	g.runUntilAsleep()
	require.Equal(t, []string{"a"}, third.values)
}

func TestSleep_needsTheDigestOfThePeer(t *testing.T) {
	g, leader, second, _ := startThreeVoters(t)
	g.runUntilAsleep()
	second.sendMessage(leader, messageHeartbeat, 1, 1) // As from a release that has no digests.
	require.Equal(t, 1, leader.node.CountAwakeReplicas())
}
