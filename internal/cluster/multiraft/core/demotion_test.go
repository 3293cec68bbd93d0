package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemotion_sendsLivenessQueries(t *testing.T) {
	g, leader, silent, third := startThreeVoters(t)
	leader.failsDials = true
	g.blockLinks(leader, silent)
	g.runTicks(2 * idleTicks)
	require.Equal(t, third.id, leader.node.getPeer(silent.id).livenessReporter)
}
