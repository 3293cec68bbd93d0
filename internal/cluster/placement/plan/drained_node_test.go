package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanMoves_repairsOntoADrainedNodeUntilAnotherCanReplaceIt(t *testing.T) {
	for _, isDrainFinished := range []bool{true, false} {
		m := NewMap("test", createNodes(0, 4, 0), 8)
		drained, dead := m.Nodes[0], m.Nodes[1]
		drained.Draining, dead.Liveness = true, Dead
		if m = updateNodes(m, drained); isDrainFinished {
			m, _ = runPlanner(t, m)
			require.Zero(t, m.CountReplicas()[drained.ID])
		} else {
			m = m.Apply(m.NewUpdate(nil, PlanMoves(m, testMaxMoves, nil)))
			m = updateNodes(m, dead)
			m = m.Apply(m.NewUpdate(nil, PlanMoves(m, testMaxMoves, nil)))
		}
		m, _ = runPlanner(t, updateNodes(m, dead))
		require.Zero(t, m.CountReplicas()[dead.ID])
		for _, shard := range m.Shards {
			require.Len(t, shard.Replicas, ReplicationFactor)
			require.Contains(t, shard.Replicas, drained.ID)
			if isDrainFinished {
				require.NotEqual(t, drained.ID, shard.Replicas[0], "the preferred leader of shard %d", shard.ID)
			}
		}
		m, _ = runPlanner(t, updateNodes(m, createNodes(4, 1, 0)...))
		require.Zero(t, m.CountReplicas()[drained.ID])
	}
}

func TestPlanMoves_givesADrainedNodeNothingThatAnotherCanReceive(t *testing.T) {
	m := NewMap("test", createNodes(0, 5, 0), 64)
	drained, dead := m.Nodes[0], m.Nodes[1]
	drained.Draining, dead.Liveness = true, Dead
	m, _ = runPlanner(t, updateNodes(m, drained))
	for m = updateNodes(m, dead); m.CountReplicas()[dead.ID] > 0; m = completeMoves(m) {
		changed := PlanMoves(m, testMaxMoves, nil)
		require.NotEmpty(t, changed)
		m = m.Apply(m.NewUpdate(nil, changed))
		require.Zero(t, m.CountReplicas()[drained.ID])
	}
}
