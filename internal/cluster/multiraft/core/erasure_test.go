package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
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

func TestErasure_followsTheRemovalOfAReplica(t *testing.T) {
	for name, restarts := range map[string]bool{"in the same process": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, 1)
			n := g.nodes[0]
			runBusyTicks := func(count int) {
				for range count {
					n.proposeValue("later").requireSuccess()
					g.runTicks(1)
				}
			}
			const removedShard = testShard + 1
			removed := n.node.OpenReplica(removedShard, checkpointCounter{shard: removedShard, started: new([]model.ShardID)}, Position{}, []model.NodeID{n.id})
			endOffset := n.disk.endOffset
			n.node.compaction.erasure.nextRequestTick = n.node.now + 10
			n.node.StopReplica(removed)
			n.node.ForgetReplica(removedShard)
			runBusyTicks(2)
			if restarts {
				n.restartWithDisk(n.copyDisk())
				g.runTicks(idleTicks / 2)
			}
			require.Less(t, n.shrinkOffset, endOffset)
			runBusyTicks(minErasureTicks + 1)
			require.GreaterOrEqual(t, n.shrinkOffset, endOffset, "the entry's file is still the active one")
		})
	}
}
