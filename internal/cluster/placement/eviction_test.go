package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// listEvicted returns the indexes of the evicted nodes after those of damagedIndexes have reported damage.
func listEvicted(m *plan.Map, damagedIndexes ...int) (evicted []int) {
	reports := createReports(m.Nodes)
	for _, index := range damagedIndexes {
		reports[m.Nodes[index].ID].IsDamaged = true
	}
	for index, node := range runDetector(newFailureDetector(1, time.Now(), testGracePeriod), m, reports, 0).Nodes {
		if node.Evicted {
			evicted = append(evicted, index)
		}
	}
	return evicted
}

// createDisjointMap puts each of its two shards on three nodes of its own, as far as nodeCount allows.
func createDisjointMap(nodeCount int) *plan.Map {
	m := createMap(nodeCount)
	m.ClusterVersion = model.ClusterVersion5
	for shard := range m.Shards {
		for index := range plan.ReplicationFactor {
			m.Shards[shard].Replicas[index] = m.Nodes[(plan.ReplicationFactor*shard+index)%nodeCount].ID
		}
	}
	return m
}

func TestFailureDetector_evictsOneDamagedNodeThatOthersCanReplace(t *testing.T) {
	require.Equal(t, []int{0}, listEvicted(createDisjointMap(4), 0))
	require.Empty(t, listEvicted(createDisjointMap(3), 0), "no spare node")
	require.Empty(t, listEvicted(createDisjointMap(6), 0, 1), "one usable copy")
	require.Empty(t, listEvicted(createDisjointMap(6), 0, 1, 2, 3, 4, 5), "a shared fault")

	m := createDisjointMap(6)
	require.Equal(t, []int{0}, listEvicted(m, 0, 3))
	m.Nodes[3].Evicted = true
	require.Equal(t, []int{3}, listEvicted(m, 0, 3))
	require.Empty(t, listEvicted(m), "the disk works again")
	m.Shards[1].Replicas[0] = m.Nodes[1].ID
	require.Equal(t, []int{0, 3}, listEvicted(m, 0, 3), "the first one is empty")
}

// Node 1 cannot store extents, and its drain begins during a move from node 2 to node 4.
func TestService_drainsAFailingNodeThatARunningMoveKeeps(t *testing.T) {
	t.Parallel()
	s, _, _ := startSingleVoter(t, nil)
	shard := plan.Shard{Replicas: nodeIDs{1, 3, 4}, Joining: nodeIDs{4}, Leaving: nodeIDs{2}}
	current := &plan.Map{
		ClusterVersion: model.ClusterVersion5, Nodes: []plan.Node{{ID: 1, Draining: true}, {ID: 2}, {ID: 3}, {ID: 4}}, Shards: []plan.Shard{shard},
	}
	require.Equal(t, []int{0}, listEvicted(current, 0))
	current.Nodes[0].Liveness = plan.Dead
	s.Directory.view.Store(&mapView{Map: current})
	shard = plan.PlanMoves(current, 4, nil)[0]
	required := s.listRequiredCopies(shard.Replicas, plan.Group{Voters: nodeIDs{1, 2, 3}}, plan.Step{Action: plan.Promote, Node: 4})
	require.ElementsMatch(t, nodeIDs{2, 3, 4}, required)
}

func TestFailureDetector_repairsADeferredReplicaBesideADamagedOne(t *testing.T) {
	m := createDisjointMap(6)
	deferred, damaged := &m.Nodes[0], &m.Nodes[1]
	deferred.Liveness, deferred.InMaintenance, deferred.DeferralEnd = plan.Dead, true, testClusterTime.Add(time.Hour).UnixMilli()
	for _, isDamaged := range []bool{false, true} {
		reports := createReports(m.Nodes[1:])
		reports[damaged.ID].IsDamaged = isDamaged
		detected := runDetector(createZoneDetector(testClusterTime), m, reports, 0)
		require.True(t, detected.GetNode(deferred.ID).IsRepairDeferred())
		isRepair := func(shard plan.Shard) bool { return shard.ID == 0 && !slices.Contains(shard.Replicas, deferred.ID) }
		require.Equal(t, isDamaged, slices.ContainsFunc(plan.PlanMoves(detected, 4, nil), isRepair))
	}
}
