package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleNode_omitsEverySecondHeartbeat(t *testing.T) {
	const intervalCount = 20
	g, leader, second, _ := startThreeVoters(t)
	term := leader.getServingTerm()
	g.runTicks(idleTicks + longTicks)
	firstSequence := leader.node.getPeer(second.id).sentSequence
	for range intervalCount * HeartbeatTicks {
		g.runTicks(1)
		require.Len(t, leader.GetStatus().CaughtUp, 2)
	}
	require.EqualValues(t, intervalCount/2, leader.node.getPeer(second.id).sentSequence-firstSequence)
	require.Equal(t, term, leader.getServingTerm())
}

func TestIdleNode_keepsTheMarginOfItsTimeouts(t *testing.T) {
	for phase := range 2 * HeartbeatTicks {
		g, leader, second, third := startThreeVoters(t)
		g.runTicks(idleTicks + longTicks + phase)
		g.runTicks(peerTimeoutTicks-HeartbeatTicks, second, third)
		require.Equal(t, leader.id, second.leader, "phase %d", phase)
		g.runTicks(2*HeartbeatTicks, second, third)
		require.NotEqual(t, leader.id, second.leader, "phase %d", phase)
	}
}

func TestIdleNode_doesNotStopOnTheOmittedHeartbeatOfALostVoter(t *testing.T) {
	for phase := range 2 * HeartbeatTicks {
		g, _, second, third := startThreeVoters(t)
		g.runTicks(idleTicks + longTicks + phase)
		second.node.StartLeadershipTransfer()
		for range peerTimeoutTicks {
			g.runTicks(1, second, third)
			require.True(t, second.node.HasPendingVoterChanges(), "phase %d", phase)
		}
	}
}
