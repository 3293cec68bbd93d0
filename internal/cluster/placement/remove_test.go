package placement

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// blockedCluster has one leaderless shard, whose node "lost" is down. Its other two nodes are stubs.
type blockedCluster struct {
	*Service
	// ctx ends after several observations of the shard.
	ctx            context.Context
	exemptionCount atomic.Int64
}

func startBlockedCluster(t *testing.T) *blockedCluster {
	var nodes []plan.Node
	for _, name := range []string{"lost", "lagging", "stale"} {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: name}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	networks := new(transporttest.Cluster)
	c := &blockedCluster{ctx: ctx, Service: &Service{Config: Config{Network: networks.StartNetwork(t, 1), Directory: openTestDirectory(t, t.TempDir(), 1)}}}
	c.Identity.Name, c.self = "gateway", model.NewNodeID("gateway")
	c.Directory.view.Store(&mapView{Map: plan.NewMap("test", nodes, 0)})
	var descriptionCount atomic.Int64
	for _, name := range []string{"lagging", "stale"} {
		node := model.NewNodeID(name)
		mux := networks.StartNetwork(t, node).Mux()
		describeMethod.Handle(mux, func(context.Context, *empty) (*description, error) {
			if descriptionCount.Add(1) > 6 {
				cancel()
			}
			return &description{CallerInfo: callerInfo{ClusterID: "test", SupportedVersion: model.SupportedClusterVersion}, Replicas: []replicaState{{Node: node, HasData: true, IsRecovering: true}}}, nil
		})
		storeRecoveriesMethod.Handle(mux, func(context.Context, *nodeRecoveries) (*empty, error) { return &empty{}, nil })
		exemptVoterMethod.Handle(mux, func(context.Context, *nodeRequest) (*empty, error) {
			c.exemptionCount.Add(1)
			return &empty{}, nil
		})
	}
	return c
}

func TestService_RemoveNode_refusesInsteadOfExemptingAVoter(t *testing.T) {
	c := startBlockedCluster(t)
	err := c.RemoveNode(c.ctx, "lost")
	require.Equal(t, status.Conflict, status.GetCode(err), "error: %v", err)
	require.ErrorContains(t, err, "[0] wait for node lost")
	require.Zero(t, c.exemptionCount.Load())
}

func TestService_ForceRemoveNode_reportsTheShardsThatHaveNotResumed(t *testing.T) {
	c := startBlockedCluster(t)
	err := c.ForceRemoveNode(c.ctx, "lost")
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "error: %v", err)
	require.ErrorContains(t, err, "[0] have not resumed without node lost")
	require.Positive(t, c.exemptionCount.Load())
}

func TestListExemptedShards_needsConsentAndOmitsShardsThatTheNodeHasLeft(t *testing.T) {
	lost := []model.NodeID{model.NewNodeID("lost")}
	m := &plan.Map{Shards: []plan.Shard{{ID: 0, Replicas: lost}, {ID: 1}, {ID: 2, Leaving: lost}}}
	require.Empty(t, listExemptedShards(m, &nodeRequest{Name: "lost"}))
	require.Equal(t, []model.ShardID{0, 2}, listExemptedShards(m, &nodeRequest{Name: "lost", AcceptsDataLoss: true}))
}

func TestListBlockedShards_selectsShardsThatHaveNotDemotedTheNode(t *testing.T) {
	type nodes = []model.NodeID
	m, follower := &plan.Map{Shards: []plan.Shard{{Replicas: nodes{1, 2, 3}}}}, replicaState{Node: 2, HasData: true}
	newLeader := func(voters, caughtUp nodes) replicaState {
		return replicaState{Node: 1, HasData: true, IsLeader: true, Voters: voters, CaughtUp: caughtUp}
	}
	for name, test := range map[string]struct {
		first     replicaState
		isBlocked bool
	}{
		"leaderless":          {replicaState{Node: 1, HasData: true}, true},
		"demotion is pending": {newLeader(nodes{1, 2, 3}, nodes{2}), true},
		"demoted":             {newLeader(nodes{1, 2}, nodes{2}), false},
		"heard by the leader": {newLeader(nodes{1, 2, 3}, nodes{2, 3}), false},
		"follower catches up": {newLeader(nodes{1, 2, 3}, nil), false},
		"empty disk":          {replicaState{Node: 1}, true},
	} {
		observed := &observation{replicas: [][]replicaState{{test.first, follower}}}
		require.Equal(t, test.isBlocked, len(listBlockedShards(m, 3, observed)) == 1, name)
		require.Empty(t, listBlockedShards(m, 4, observed), name)
	}
}

func TestObservation_IsLostWithout_ignoresRemovedAndBannedHolders(t *testing.T) {
	m := &plan.Map{Nodes: []plan.Node{{ID: 1}, {ID: 2, Identity: plan.Identity{Name: "second"}}, {ID: 3}}, Shards: []plan.Shard{{Replicas: []model.NodeID{1, 2, 3}}}}
	observed := &observation{responded: map[model.NodeID]bool{1: true}, replicas: [][]replicaState{{{Node: 1}}}}
	require.Len(t, listBlockedShards(m, 3, observed), 1)
	require.False(t, observed.isLostWithout(m, &m.Shards[0], 3, nil), "node 2 may have data")
	require.True(t, observed.isLostWithout(m, &m.Shards[0], 3, recoveryRecords{{Lost: []plan.Identity{m.Nodes[1].Identity}}}))
	m.Nodes[1].Removed = true
	require.Len(t, listBlockedShards(m, 3, observed), 1)
	require.True(t, observed.isLostWithout(m, &m.Shards[0], 3, nil))
}

func TestService_RemoveNode_storesTheMapBeforeItReturns(t *testing.T) {
	services := startSystemShard(t)
	joined := startService(t, "joined", services[0].Identity.Address)
	// With five eligible nodes, both would get a replica of the system shard.
	require.Eventually(t, func() bool { return services[0].DrainNode(t.Context(), "joined") == nil }, time.Minute, 10*time.Millisecond)
	gateway := startService(t, "gateway", services[0].Identity.Address)
	require.Eventually(t, func() bool { return len(gateway.getMap().ListMembers()) == len(services)+2 }, time.Minute, time.Millisecond)
	require.NoError(t, joined.Close())
	joined.Network.Close()
	for _, s := range services { // Only the gateway can store a map.
		require.Eventually(t, func() bool { return os.Mkdir(s.Directory.getCachePath()+".tmp", 0o700) == nil }, time.Minute, time.Millisecond)
	}
	var err error
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = gateway.RemoveNode(ctx, "joined")
		return err == nil || strings.Contains(err.Error(), "no second node")
	}, time.Minute, 10*time.Millisecond)
	require.Error(t, err, "the gateway can lose its disk")
	for _, s := range services {
		require.NoError(t, os.Remove(s.Directory.getCachePath()+".tmp"))
	}
	require.Eventually(t, func() bool { return gateway.RemoveNode(t.Context(), "joined") == nil }, time.Minute, 10*time.Millisecond)

	hasStoredRemoval := func(s *Service) bool {
		stored, err := readMapFile(s.Directory.getCachePath())
		require.NoError(t, err)
		return !slices.Contains(stored.Map.ListMembers(), joined.self)
	}
	require.True(t, hasStoredRemoval(gateway))
	require.True(t, slices.ContainsFunc(services, hasStoredRemoval))
}
