package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestPlanMoves_resizesTheSystemShard(t *testing.T) {
	m := NewMap("test", createNodes(0, 5, 0), 20)
	requireVoterCount := func(expected int, changed ...Node) {
		t.Helper()
		m, _ = runPlanner(t, updateNodes(m, changed...))
		require.Len(t, m.Shards[model.SystemShard].Replicas, expected)
	}
	requireVoterCount(5)
	full := m.Nodes[0]
	full.Space = Full
	requireVoterCount(4, full)
	require.Zero(t, m.CountReplicas()[full.ID])
	full.Space = Sufficient
	requireVoterCount(5, full)
	drained, dead := m.Nodes[0], m.Nodes[1]
	drained.Draining, dead.Liveness, dead.DeferralEnd = true, Dead, 1
	requireVoterCount(4, drained, dead)
	dead.DeferralEnd = 0
	requireVoterCount(3, dead)
	require.Zero(t, m.CountReplicas()[drained.ID]+m.CountReplicas()[dead.ID])
	requireVoterCount(3, createNodes(5, 1, 0)...)
	requireVoterCount(5, createNodes(6, 1, 0)...)
}

func TestPlanMoves_systemShardSurvivesAZone(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 30} {
		m := NewMap("test", createNodes(0, nodeCount, 3), 100)
		m.ClusterVersion = model.ClusterVersion5
		m.AddSystemVoters()
		voterCounts := map[string]int{}
		for _, voter := range m.Shards[model.SystemShard].Replicas {
			voterCounts[m.GetNode(voter).Zone]++
		}
		require.ElementsMatch(t, []int{2, 2, 1}, []int{voterCounts["z0"], voterCounts["z1"], voterCounts["z2"]})
	}
}

func TestPlanMoves_systemShardSurvivesTheLargestOfUnevenZones(t *testing.T) {
	m := NewMap("test", createNodes(0, 3, 3), 20)
	m.ClusterVersion = model.ClusterVersion5
	requireVoterCounts := func(expected map[string]int, changed ...Node) {
		t.Helper()
		m, _ = runPlanner(t, updateNodes(m, changed...))
		voterCounts := map[string]int{}
		for _, voter := range m.Shards[model.SystemShard].Replicas {
			voterCounts[m.GetNode(voter).Zone]++
		}
		require.Equal(t, expected, voterCounts)
	}
	requireVoterCounts(map[string]int{"z0": 1, "z1": 1, "z2": 1}, createNodes(3, 2, 1)...)
	added := createNodes(7, 1, 3)[0]
	requireVoterCounts(map[string]int{"z0": 2, "z1": 2, "z2": 1}, added)
	added.Liveness = Dead
	requireVoterCounts(map[string]int{"z0": 1, "z1": 1, "z2": 1}, added)
}

func TestPlanUrgentMoves_givesTheSystemShardToANewNodeAndMovesNoOtherShard(t *testing.T) {
	m := NewMap("test", createNodes(0, 3, 3), 2048)
	m.ClusterVersion = model.ClusterVersion5
	m = updateNodes(m, createNodes(3, 30, 3)...)
	for range 2 {
		changed := PlanUrgentMoves(m, testMaxMoves, nil)
		require.Len(t, changed, 1)
		m = completeMoves(m.Apply(m.NewUpdate(nil, changed)))
	}
	require.Empty(t, PlanUrgentMoves(m, testMaxMoves, nil))
	require.Equal(t, 1, m.CountReplicas()[m.Shards[model.SystemShard].Replicas[0]])
}
