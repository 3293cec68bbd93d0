package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The established connection to third gives the leader a quorum, but no other node can reach it.
func TestLeadership_leavesANodeWithOneConnectedPeerAndFailingDials(t *testing.T) {
	for _, failsEveryDial := range []bool{false, true} {
		g, leader, second, third := startThreeVoters(t)
		leader.failsDials, second.failsDials, third.failsDials = true, failsEveryDial, failsEveryDial
		g.blockLinks(leader, second)
		g.runTicks(idleTicks)
		term := third.getServingTerm()
		require.NotZero(t, term, "the faulty leader serves in term %d", leader.getServingTerm())

		for range 2 * idleTicks {
			require.Error(t, third.TransferLeadership(leader.id))
			g.runTicks(1)
		}
		require.Equal(t, term, third.getServingTerm())
		require.Len(t, third.GetStatus().Voters, 3)

		g.unblockLinks()
		g.runUntil(func() bool { return third.TransferLeadership(leader.id) == nil })
		g.runUntil(func() bool { return leader.getServingTerm() != 0 })
	}
}

func TestLeadership_staysOnANodeWithFailingDialsIfNoVoterHearsTheSilentOne(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	term := leader.getServingTerm()
	leader.failsDials = true
	g.blockLinks(second, leader, third)
	g.runTicks(idleTicks)
	require.Equal(t, term, leader.getServingTerm())
}
