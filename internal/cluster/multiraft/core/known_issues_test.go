package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
)

// The established connection to third gives the leader a quorum, but no other node can reach it.
func TestLeadership_leavesANodeWithOneConnectedPeerAndFailingDials(t *testing.T) {
	g, leader, second, third := startThreeVoters(t)
	leader.failsDials = true
	g.blockLinks(leader, second)
	g.runTicks(2 * idleTicks)
	knownbug.ExpectFailure(t, "a node with one connected peer keeps its leaderships", func(t require.TestingT) {
		require.NotZero(t, max(second.getServingTerm(), third.getServingTerm()), "the faulty leader serves in term %d", leader.getServingTerm())
	})
}
