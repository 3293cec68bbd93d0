package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestErasure_periodicallyReplacesLogThatIsNeverIdle(t *testing.T) {
	prerequisite.SkipIfShort(t)
	g := startGroup(t, 1)
	n := g.nodes[0]
	runBusyTicks := func(count int) {
		for range count {
			n.proposeValue("later").requireSuccess()
			g.runTicks(1)
		}
	}
	for range 2 {
		n.proposeValue("erased").requireSuccess()
		index, endOffset := n.log.getLast().index, n.disk.endOffset
		runBusyTicks(maxErasureTicks)
		require.GreaterOrEqual(t, n.shrinkOffset, endOffset, "the entry's file is still the active one")
		runBusyTicks(checkpointTicks + 10)
		require.GreaterOrEqual(t, n.log.base.index, index, "the entry was not truncated")
	}
	expected := n.values
	n.restartWithDisk(n.copyDisk())
	g.runTicks(longTicks)
	require.Equal(t, expected, n.values)
}
