package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

const testMaxMoves = 8

func createNodes(firstIndex, count, zoneCount int) []Node {
	var nodes []Node
	for index := firstIndex; index < firstIndex+count; index++ {
		identity := Identity{Name: fmt.Sprintf("n%d", index)}
		if zoneCount > 0 {
			identity.Zone = fmt.Sprintf("z%d", index%zoneCount)
		}
		nodes = append(nodes, NewNode(identity))
	}
	return nodes
}

func updateNodes(m *Map, nodes ...Node) *Map { return m.Apply(m.NewUpdate(nodes, nil)) }

func completeMoves(m *Map) *Map {
	var completed []Shard
	for _, shard := range m.Shards {
		if shard.IsMoving() {
			completed = append(completed, shard.CompleteMove())
		}
	}
	return m.Apply(m.NewUpdate(nil, completed))
}

// runPlanner plans and completes moves until none remains, and checks the move limit.
func runPlanner(t require.TestingT, m *Map) (balanced *Map, moveCount int) {
	for range 1000 {
		m = completeMoves(m)
		changed := PlanMoves(m, testMaxMoves, nil)
		if len(changed) == 0 {
			return m, moveCount
		}
		movesByNode := map[model.NodeID]int{}
		maxMoveCount := testMaxMoves * computeMoveFactor(slices.Max(slices.Collect(maps.Values(m.CountReplicas()))), len(m.Nodes), len(m.Shards))
		for _, shard := range changed {
			moveCount += len(shard.Joining)
			live := slices.DeleteFunc(slices.Clone(shard.ListHolders()), func(id model.NodeID) bool {
				return m.GetNode(id).Liveness != Live
			})
			if shard.IsMoving() && len(live)-len(shard.Joining) >= 2 {
				for _, node := range live {
					movesByNode[node]++
					require.LessOrEqual(t, movesByNode[node], maxMoveCount)
				}
			}
		}
		m = m.Apply(m.NewUpdate(nil, changed))
	}
	require.Fail(t, "the planner did not converge in 1000 rounds")
	return nil, 0
}

type summary struct {
	replicaCounts, leaderCounts, peerCounts []int
	zoneConflictCount                       int
}

func summarizeMap(m *Map) summary {
	var s summary
	l := newLayout(m.Nodes, len(m.Shards))
	for _, shard := range m.Shards {
		replicas := l.getMembers(shard.Replicas)
		l.setReplicas(shard.ID, replicas)
		for _, replica := range replicas {
			// A zone may hold less than half of the voters.
			s.zoneConflictCount += max(replica.countZoneConflicts(replicas, nil)-max((len(replicas)-1)/2, 1), 0)
		}
	}
	for _, member := range l.members {
		if member.IsEligible() {
			s.replicaCounts = append(s.replicaCounts, member.replicaCount)
			s.leaderCounts = append(s.leaderCounts, member.leaderCount)
			s.peerCounts = append(s.peerCounts, member.peerCount)
		}
	}
	return s
}

func (s summary) String() string {
	return fmt.Sprintf("replicas %d..%d, leaders %d..%d, peers %d..%d, zone conflicts %d",
		slices.Min(s.replicaCounts), slices.Max(s.replicaCounts), slices.Min(s.leaderCounts),
		slices.Max(s.leaderCounts), slices.Min(s.peerCounts), slices.Max(s.peerCounts), s.zoneConflictCount)
}

func TestPlanMoves_randomMembershipChangesConverge(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(0, 4).Draw(t, "zoneCount")
		nodes := createNodes(0, rapid.IntRange(1, 12).Draw(t, "nodeCount"), zoneCount)
		m := NewMap("test", nodes, rapid.IntRange(1, 100).Draw(t, "shardCount"))
		m.ClusterVersion = model.ClusterVersion5
		cached := m
		for range rapid.IntRange(1, 20).Draw(t, "eventCount") {
			node := rapid.SampledFrom(m.Nodes).Draw(t, "node")
			switch rapid.IntRange(0, 3).Draw(t, "event") {
			case 0:
				node = createNodes(len(m.Nodes), 1, zoneCount)[0]
			case 1:
				node.Liveness = rapid.SampledFrom([]Liveness{Live, Down, Dead}).Draw(t, "liveness")
			case 2:
				node.Draining = true
			case 3:
				m = completeMoves(m)
			}
			previous := updateNodes(m, node)
			changed := PlanMoves(previous, testMaxMoves, nil)
			require.Equal(t, changed, PlanMoves(previous, testMaxMoves, nil), "planning is deterministic")
			for _, shard := range changed {
				holders := shard.ListHolders()
				require.Subset(t, holders, previous.Shards[shard.ID].ListHolders())
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(holders))), len(holders))
			}
			m = previous.Apply(previous.NewUpdate(nil, changed))
		}
		for _, node := range m.Nodes {
			if node.Liveness == Down {
				node.Liveness = Live
				m = updateNodes(m, node)
			}
		}
		m, _ = runPlanner(t, updateNodes(m, createNodes(len(m.Nodes), 3, zoneCount)...))
		eligible := slices.DeleteFunc(newLayout(m.Nodes, 0).members, func(node *member) bool { return !node.IsEligible() })
		for _, shard := range m.Shards {
			switch {
			case shard.ID != model.SystemShard:
				require.Len(t, shard.Replicas, ReplicationFactor)
			case len(eligible) >= SystemVoterCount && !hasUnevenZones(eligible):
				require.Len(t, shard.Replicas, SystemVoterCount)
			default:
				require.Contains(t, []int{ReplicationFactor, ReplicationFactor + 1}, len(shard.Replicas))
			}
			require.True(t, shard.Former == 0 || m.GetNode(shard.Former).Liveness == Dead)
			for _, node := range shard.Replicas {
				require.True(t, m.GetNode(node).IsEligible())
			}
		}
		if zoneCount >= ReplicationFactor {
			require.Zero(t, summarizeMap(m).zoneConflictCount)
		}
		require.Equal(t, m, cached.Apply(m.GetChanges(cached.Version)))
	})
}

func requireBalanced(t *testing.T, m *Map) {
	t.Helper()
	s := summarizeMap(m)
	t.Log(s)
	meanLeaderCount := float64(len(m.Shards)) / float64(len(s.leaderCounts))
	for i := range s.leaderCounts {
		require.InEpsilon(t, ReplicationFactor*meanLeaderCount, s.replicaCounts[i], 2*balanceTolerance)
		require.InDelta(t, meanLeaderCount, s.leaderCounts[i], 2)
	}
	require.GreaterOrEqual(t, slices.Min(s.peerCounts), minPeerCount)
	require.LessOrEqual(t, slices.Max(s.peerCounts), maxPeerCount)
	require.Zero(t, s.zoneConflictCount)
}

func TestPlanMoves_thousandNodesNeedFewMoves(t *testing.T) {
	prerequisite.SkipIfShort(t)
	m := NewMap("test", createNodes(0, 999, 3), 16000)
	requireBalanced(t, m)
	for _, shard := range PlanMoves(m, testMaxMoves, nil) {
		require.Equal(t, model.SystemShard, shard.ID, "only the system shard grows, to five voters")
	}
	m, _ = runPlanner(t, m)

	m, moveCount := runPlanner(t, updateNodes(m, createNodes(999, 1, 3)...))
	requireBalanced(t, m)
	require.LessOrEqual(t, moveCount, 48)

	failed := m.Nodes[1]
	replicaCount := m.CountReplicas()[failed.ID]
	failed.Liveness = Down
	for _, shard := range PlanMoves(updateNodes(m, failed), testMaxMoves, nil) {
		require.False(t, shard.IsMoving(), "no replica moves during the grace period")
	}
	failed.Liveness = Dead
	m, moveCount = runPlanner(t, updateNodes(m, failed))
	requireBalanced(t, m)
	require.Equal(t, replicaCount, moveCount)
}

func TestMap_Apply_ignoresInapplicableUpdates(t *testing.T) {
	first := NewMap("test", createNodes(0, 3, 0), 4)
	second := updateNodes(first, createNodes(3, 1, 0)...)
	require.Same(t, first, first.Apply(second.NewUpdate(nil, nil)), "update after a gap")
	require.Same(t, second, second.Apply(first.GetChanges(0)), "older update")
	other := updateNodes(NewMap("other", createNodes(0, 3, 0), 4))
	require.Same(t, first, first.Apply(other.GetChanges(0)), "update of another cluster")
}

func TestMap_NewEpoch_replacesDivergedMap(t *testing.T) {
	surviving := updateNodes(NewMap("test", createNodes(0, 3, 0), 8), createNodes(3, 2, 0)...)
	lost, _ := runPlanner(t, surviving)
	recovered := surviving.Apply(surviving.NewEpoch())
	require.Equal(t, recovered, lost.Apply(recovered.GetChanges(lost.Version)))
}

func TestPlanMoves_emptiesAFullDisk(t *testing.T) {
	m := NewMap("test", createNodes(0, 5, 0), 80)
	node := m.Nodes[0]
	for _, step := range []struct {
		space         Space
		expectedCount int
	}{{Limited, m.CountReplicas()[node.ID]}, {Full, 0}, {Limited, 0}, {Sufficient, 46}} {
		node.Space = step.space
		m, _ = runPlanner(t, updateNodes(m, node))
		require.InDelta(t, step.expectedCount, m.CountReplicas()[node.ID], float64(step.expectedCount)/20, "space %d", step.space)
	}
}

func TestPlanMoves_usesAFullDiskOnlyAsLastResort(t *testing.T) {
	m := NewMap("test", createNodes(0, 4, 0), 16)
	nodes := slices.Clone(m.Nodes)
	for index := range nodes {
		nodes[index].Space = Full
	}
	require.Empty(t, PlanMoves(updateNodes(m, nodes...), testMaxMoves, nil))
	nodes[0].Liveness = Dead
	m = updateNodes(m, nodes...)
	require.Len(t, PlanMoves(m, testMaxMoves, nil), m.CountReplicas()[nodes[0].ID])
}

func TestPlanMoves_movesThatCopyNothingHoldNoSlots(t *testing.T) {
	m := NewMap("test", createNodes(0, 5, 0), 80)
	dead := m.Nodes[0]
	dead.Liveness = Dead
	m = updateNodes(m, dead)
	started := PlanMoves(m, 1, nil)
	m = m.Apply(m.NewUpdate(nil, started))
	require.Empty(t, PlanMoves(m, 1, nil))

	waiting := map[model.ShardID]bool{}
	for _, shard := range started {
		waiting[shard.ID] = true
	}
	require.NotEmpty(t, PlanMoves(m, 1, waiting))

	// The receiver hangs, and the senders repair other shards meanwhile.
	receiver := *m.GetNode(started[0].Joining[0])
	receiver.Liveness = Down
	require.True(t, slices.ContainsFunc(PlanMoves(updateNodes(m, receiver), 1, nil), func(shard Shard) bool {
		return !shard.HasHolder(receiver.ID)
	}))
}

func TestComputeMoveFactor_growsOnlyWithReplicasOrSurplus(t *testing.T) {
	require.Equal(t, 32, computeMoveFactor(8192, 3, 8192))
	require.Equal(t, 32, computeMoveFactor(600, 1000, 8192))
	require.Equal(t, 9, computeMoveFactor(100, 1000, 8192))
	require.Equal(t, 1, computeMoveFactor(430, 60, 8192))
	require.Equal(t, 1, computeMoveFactor(26, 1000, 8192))
	require.Equal(t, 1, computeMoveFactor(192, 100, 192))
}

func TestPlanMoves_fillsFewNodesAtOnceAndAddsNoMovesToWaitingOnes(t *testing.T) {
	m := updateNodes(NewMap("test", createNodes(0, 3, 3), 2048), createNodes(3, 300, 3)...)
	changed := PlanMoves(m, testMaxMoves, nil)
	receivers, waiting := map[model.NodeID]bool{}, map[model.ShardID]bool{}
	for _, shard := range changed {
		receivers[shard.Joining[0]], waiting[shard.ID] = true, true
	}
	require.Len(t, changed, 2048/shardsPerClusterMove)
	require.Len(t, receivers, maxBalanceReceiverCount)
	for _, shard := range PlanMoves(m.Apply(m.NewUpdate(nil, changed)), testMaxMoves, waiting) {
		require.Empty(t, shard.Joining)
	}
}

func TestPlanMoves_overfillsNoReceiverWhoseMovesOverlap(t *testing.T) {
	m := updateNodes(NewMap("test", createNodes(0, 3, 3), 2048), createNodes(3, 300, 3)...)
	for round := range 40 {
		m = m.Apply(m.NewUpdate(nil, PlanMoves(m, testMaxMoves, nil)))
		var completed []Shard
		for _, shard := range m.Shards {
			if shard.IsMoving() && (int(shard.ID)+round)%2 == 0 {
				completed = append(completed, shard.CompleteMove())
			}
		}
		m = m.Apply(m.NewUpdate(nil, completed))
	}
	counts := slices.Sorted(slices.Values(summarizeMap(m).replicaCounts))
	require.LessOrEqual(t, counts[len(counts)-4], 3*2049/303+2)
	require.Positive(t, counts[len(counts)-3-2*maxBalanceReceiverCount])
}
