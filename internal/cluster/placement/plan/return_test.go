package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanMoves_returnsShardsWithoutTheirLeaderships(t *testing.T) {
	m := NewMap("test", createNodes(0, 4, 0), 64)
	returning := m.Nodes[3]
	returning.Liveness = Dead
	m, _ = runPlanner(t, updateNodes(m, returning))
	returning.Liveness = Live
	m = updateNodes(m, returning)
	moveCount, leaderCount := 0, 0
	for changed := PlanMoves(m, testMaxMoves, nil); len(changed) > 0; changed = PlanMoves(m, testMaxMoves, nil) {
		for _, shard := range changed {
			if moveCount += len(shard.Joining); shard.IsMoving() && shard.Replicas[0] == returning.ID {
				leaderCount++
			}
		}
		m = completeMoves(m.Apply(m.NewUpdate(nil, changed)))
	}
	require.InDelta(t, 48, moveCount, 1)
	require.Less(t, leaderCount, moveCount/10)
	require.InDelta(t, 16, summarizeMap(m).leaderCounts[3], 1)
}
