package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func setLiveness(m *Map, liveness Liveness, nodes ...Node) *Map {
	nodes = slices.Clone(nodes)
	for index := range nodes {
		nodes[index].Liveness = liveness
	}
	return updateNodes(m, nodes...)
}

func countFormers(m *Map) (count int) {
	for _, shard := range m.Shards {
		if shard.Former != 0 {
			count++
		}
	}
	return count
}

func TestPlanMoves_givesAReturningNodeItsFormerShards(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount, shardCount int }{{4, 0, 48}, {12, 3, 200}, {60, 0, 1000}, {4, 0, 2000}} {
		initial := NewMap("test", createNodes(0, size.nodeCount, size.zoneCount), size.shardCount)
		initial.ClusterVersion = model.ClusterVersion5
		initial.AddSystemVoters()
		node := initial.Nodes[1]
		m, _ := runPlanner(t, setLiveness(initial, Dead, node))
		require.Equal(t, initial.CountReplicas()[node.ID], countFormers(m))

		m, _ = runPlanner(t, setLiveness(m, Live, node))
		require.Zero(t, countFormers(m), "the node removes the other files")
		require.InEpsilon(t, initial.CountReplicas()[node.ID], m.CountReplicas()[node.ID], 2*balanceTolerance)
		for _, shard := range m.Shards {
			require.True(t, !shard.HasHolder(node.ID) || initial.Shards[shard.ID].HasHolder(node.ID), "shard %d of %+v", shard.ID, size)
		}
		require.Zero(t, summarizeMap(m).zoneConflictCount)
	}
}

func TestPlanMoves_namesNoFormerNodeThatCannotGetItsShards(t *testing.T) {
	initial := NewMap("test", createNodes(0, 4, 0), 16)
	node := initial.Nodes[1]
	repaired, _ := runPlanner(t, setLiveness(initial, Dead, node))
	for _, change := range []func(*Node){func(n *Node) { n.Draining = true }, func(n *Node) { n.Removed = true }, func(n *Node) { n.Space = Full }} {
		returned := node
		change(&returned)
		m, moveCount := runPlanner(t, updateNodes(repaired, returned))
		require.Zero(t, countFormers(m))
		require.Zero(t, moveCount)
	}
}

func TestPlanMoves_repairsTheShardsWithTheFewestCopiesFirst(t *testing.T) {
	m := NewMap("test", createNodes(0, 6, 0), 60)
	dead, down := m.Nodes[0], m.Nodes[1]
	planned := PlanMoves(setLiveness(setLiveness(m, Dead, dead), Down, down), 1, nil)
	for _, shard := range m.Shards {
		if shard.HasHolder(dead.ID) && shard.HasHolder(down.ID) {
			require.True(t, slices.ContainsFunc(planned, func(moved Shard) bool { return moved.ID == shard.ID }), "shard %d", shard.ID)
		}
	}
}

func TestPlanMoves_budgetIsAShareOfTheShards(t *testing.T) {
	m := NewMap("test", createNodes(0, 300, 3), 4095)
	zone := slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Zone != "z0" })
	require.Len(t, PlanMoves(setLiveness(m, Dead, zone...), testMaxMoves, nil), len(m.Shards)/shardsPerClusterMove)

	m = NewMap("test", createNodes(0, 4, 0), 4095)
	require.Len(t, PlanMoves(setLiveness(m, Dead, m.Nodes[0]), testMaxMoves, nil), testMaxMoves*(3072/replicasPerMove))
}
