package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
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

// A leader proposes entries of its own cluster version, which stop a member that supports only version 1.
func TestService_winsNoElectionBeforeItHasCheckedPeerReleases(t *testing.T) {
	t.Parallel()
	services, _ := startEmptyNodes(t, plan.ReplicationFactor, false)
	var nodes []plan.Node
	for _, s := range services {
		require.NoError(t, s.Close()) // Raft continues, and checkPeerReleases never succeeds.
		nodes = append(nodes, plan.NewNode(s.Identity))
	}
	for _, s := range services {
		_, err := s.handlePrepareMap(t.Context(), plan.NewMap("test", nodes, 0))
		require.NoError(t, err)
		require.NoError(t, s.activatePreparedMap("test"))
		require.True(t, s.mayRunBesideFirstRelease())
	}
	leadsAboveVersion1 := func(s *Service) bool {
		_, _, err := s.getLedGroup(model.SystemShard)
		return err == nil && s.Directory.GetClusterVersion() > model.ClusterVersion1
	}
	knownbug.ExpectFailure(t, "an early node raises the cluster version", func(t require.TestingT) {
		require.Never(t, func() bool { return slices.ContainsFunc(services, leadsAboveVersion1) }, time.Minute, 10*time.Millisecond)
	})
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
	s.Receiver.applyUpdate(s.getMap().NewEpoch())
	knownbug.ExpectFailure(t, "the map of a lost recovery replaces the current one", func(t require.TestingT) {
		require.Eventually(t, func() bool { return s.getMap().CountEpochs() == 0 }, 5*time.Second, 10*time.Millisecond)
	})
}
