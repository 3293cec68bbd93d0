package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanMoves_defersOnlyShardsWithTwoLiveCopies(t *testing.T) {
	m := NewMap("test", createNodes(0, 6, 0), 60)
	deferred, other := m.Nodes[0], m.Nodes[1]
	deferred.Liveness, deferred.DeferralEnd = Dead, 1
	m, moveCount := runPlanner(t, updateNodes(m, deferred))
	require.Zero(t, moveCount)

	other.Liveness = Down
	repaired, moveCount := runPlanner(t, updateNodes(m, other))
	require.Positive(t, moveCount)
	for _, shard := range m.Shards {
		require.Equal(t, shard.HasHolder(deferred.ID) && !shard.HasHolder(other.ID), repaired.Shards[shard.ID].HasHolder(deferred.ID), "shard %d", shard.ID)
	}
}

func TestPlanMoves_movesOnlyLeadersOffANodeInMaintenance(t *testing.T) {
	m := NewMap("test", createNodes(0, 4, 0), 39)
	node, other := m.Nodes[0], m.Nodes[1]
	isLedByNode := func(shard Shard) bool { return shard.Replicas[0] == node.ID }
	node.InMaintenance, node.DeferralEnd = true, 1
	m, moveCount := runPlanner(t, updateNodes(m, node))
	require.Zero(t, moveCount)
	require.False(t, slices.ContainsFunc(m.Shards, isLedByNode))

	other.Liveness = Down
	m, _ = runPlanner(t, updateNodes(m, other))
	for _, shard := range m.Shards {
		require.False(t, shard.HasHolder(node.ID) && shard.Replicas[0] == other.ID, "an election may choose the node in shard %d", shard.ID)
	}
	other.Liveness = Dead
	m, _ = runPlanner(t, updateNodes(m, other))
	require.Equal(t, len(m.Shards), m.CountReplicas()[node.ID], "no other node can take the repairs")
	require.False(t, slices.ContainsFunc(m.Shards, isLedByNode))

	node.InMaintenance, node.DeferralEnd = false, 0
	m, _ = runPlanner(t, updateNodes(m, node))
	require.GreaterOrEqual(t, slices.Min(summarizeMap(m).leaderCounts), 13)
}
