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

// The two nodes without a replica of the system shard cannot learn of a retirement from each other.
func TestService_ConfirmKeys_failsInAMinorityWithoutTheSystemShard(t *testing.T) {
	t.Parallel()
	services, client := startEmptyNodes(t, 5, false)
	ctx := newTestContext(t, time.Minute)
	_, err := client.Initialize(ctx, 4)
	require.NoError(t, err)
	var minority []*Service
	for _, s := range services {
		if s.getMap().Shards[model.SystemShard].HasHolder(s.self) {
			s.Network.Close()
		} else {
			minority = append(minority, s)
		}
	}
	returning := minority[0]
	returning.keyLease.expiry.Store(nil)
	require.NoError(t, returning.fetchMap(ctx, returning.Network.Seed(minority[1].Identity.Address)))
	knownbug.ExpectFailure(t, "dead nodes accept a rotated key", func(t require.TestingT) {
		_, err := returning.ConfirmKeys(ctx)
		require.Error(t, err)
	})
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
