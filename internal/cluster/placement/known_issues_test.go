package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

// The peer has kept running behind a partition, and heartbeats have extended its lease.
func TestService_ConfirmKeys_failsInAMinorityThatKeptItsLease(t *testing.T) {
	t.Parallel()
	minority := startWithoutSystemShard(t, 5)
	minority[1].renewKeyLease(time.Now().Add(time.Hour))
	err := confirmKeysAfterExchange(t, minority[0], minority[1])
	knownbug.ExpectFailure(t, "partitioned nodes accept a rotated key", func(t require.TestingT) { require.Error(t, err) })
}

// The remaining three of six nodes can be the majority of a data shard.
func TestService_ConfirmKeys_succeedsInHalfOfTheNodesWithoutTheSystemShard(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	half := startWithoutSystemShard(t, 2*plan.ReplicationFactor)
	err := confirmKeysAfterExchange(t, half[0], half[1])
	knownbug.ExpectFailure(t, "half of the nodes answer 503 without a placement leader", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "reaches too few other nodes")
}

// Node 1 cannot store extents, and its drain begins during a move from node 2 to node 4.
func TestService_drainsAFailingNodeThatARunningMoveKeeps(t *testing.T) {
	t.Parallel()
	s, _, _ := startSingleVoter(t, nil)
	shard := plan.Shard{Replicas: nodeIDs{1, 3, 4}, Joining: nodeIDs{4}, Leaving: nodeIDs{2}}
	current := &plan.Map{Nodes: []plan.Node{{ID: 1, Draining: true}, {ID: 2}, {ID: 3}, {ID: 4}}, Shards: []plan.Shard{shard}}
	for index := range current.Nodes {
		current.Nodes[index].Liveness = plan.Live
	}
	s.Directory.view.Store(&mapView{Map: current})
	if changed := plan.PlanMoves(current, 4, nil); len(changed) > 0 {
		shard = changed[0]
	}
	required := s.listRequiredCopies(shard.Replicas, plan.Group{Voters: nodeIDs{1, 2, 3}}, plan.Step{Action: plan.Promote, Node: 4})
	require.Subset(t, required, nodeIDs{2, 3, 4})
	knownbug.ExpectFailure(t, "a move waits for a draining node that cannot store extents", func(t require.TestingT) {
		require.ElementsMatch(t, nodeIDs{2, 3, 4}, required)
	})
}
