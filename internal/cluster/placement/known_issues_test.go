package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/knownbug"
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
	t.Parallel()
	half := startWithoutSystemShard(t, 2*plan.ReplicationFactor)
	err := confirmKeysAfterExchange(t, half[0], half[1])
	knownbug.ExpectFailure(t, "half of the nodes answer 503 without a placement leader", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "reaches too few other nodes")
}

// The only survivor of that recovery is lost, so the running history of shard 0 is the only one.
func TestService_discardsTheCachedMapOfALostRecovery(t *testing.T) {
	t.Parallel()
	s := startSystemShard(t)[0]
	cacheRecoveredMap(t, s)
	knownbug.ExpectFailure(t, "the map of a lost recovery replaces the current one", func(t require.TestingT) {
		require.Eventually(t, func() bool { return s.getMap().CountEpochs() == 0 }, 5*time.Second, 10*time.Millisecond)
	})
}

// The dropped node leads its own shard 0, so its reports succeed. Both services are closed, so only the test runs a round.
func TestService_adoptsTheRecoveredMapOfASeedBesideItsOwnLeader(t *testing.T) {
	t.Parallel()
	seed := startService(t, "seed")
	require.NoError(t, seed.Close())
	dropped := startService(t, "dropped", seed.Identity.Address)
	client, err := NewClient([]byte(t.Name()), []string{dropped.Identity.Address})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Initialize(newTestContext(t, time.Minute), 1)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return dropped.Receiver.machine.Load().current.Load().Version > 0 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, dropped.Close())
	require.Eventually(t, func() bool { return dropped.sendReport(t.Context()) == nil }, time.Minute, 10*time.Millisecond)
	cached := dropped.getMap()
	seed.Receiver.applyUpdate(cached.Apply(cached.NewEpoch()).GetChanges(0))

	dropped.runNodeRound(t.Context())
	knownbug.ExpectFailure(t, "dropped nodes with their own placement leader ignore the recovered map", func(t require.TestingT) {
		require.NotZero(t, dropped.getMap().CountEpochs())
	})
	require.Eventually(t, func() bool { return dropped.fetchMap(t.Context(), dropped.Network.Seed(seed.Identity.Address)) == nil }, time.Minute, 10*time.Millisecond)
	require.NotZero(t, dropped.getMap().CountEpochs())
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
