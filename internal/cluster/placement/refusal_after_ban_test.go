package placement

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func refuseCalls[Q any](mux *transport.Mux, method transport.Method[Q, empty]) {
	method.Handle(mux, func(context.Context, *Q) (*empty, error) {
		return nil, status.Errorf(status.Conflict, "injected refusal")
	})
}

// startRefusingPeers returns a node whose only shard is on n0, n1 and n2. The first len(replicas) of those are running.
// They describe their element of replicas, store bans and refuse every later step.
func startRefusingPeers(t *testing.T, replicas ...replicaState) *Service {
	networks := new(transporttest.Cluster)
	var nodes []plan.Node
	for _, name := range []string{"n0", "n1", "n2"} {
		nodes = append(nodes, plan.NewNode(plan.Identity{Name: name}))
	}
	for index, replica := range replicas {
		replica.Node = nodes[index].ID
		mux := networks.StartNetwork(t, replica.Node).Mux()
		describeMethod.Handle(mux, func(context.Context, *empty) (*description, error) {
			return &description{CallerInfo: callerInfo{ClusterID: "test", SupportedVersion: model.SupportedClusterVersion}, Replicas: []replicaState{replica}}, nil
		})
		storeBan := func(context.Context, *nodeRecoveries) (*empty, error) { return &empty{}, nil }
		storeRecoveriesMethod.Handle(mux, storeBan)
		banFormerDiskMethod.Handle(mux, storeBan)
		refuseCalls(mux, acceptExtentLossMethod)
		refuseCalls(mux, recreateReplicaMethod)
		refuseCalls(mux, removeNodeMethod)
	}
	network := networks.StartNetwork(t, 1)
	host, err := multiraft.Open(multiraft.Config{Directory: t.TempDir(), Network: network, GetReplicas: networks.GetReplicas})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	require.NoError(t, host.Start())
	s := &Service{Config: Config{Host: host, Network: network, Directory: openTestDirectory(t, t.TempDir(), 1), Shards: new(noDataShards)}}
	s.Identity.Name, s.self = "gateway", model.NewNodeID("gateway")
	s.Directory.view.Store(&mapView{Map: plan.NewMap("test", nodes, 0)})
	return s
}

func requireUnknownOutcomeAfterBan(t *testing.T, s *Service, err error) {
	require.NotEmpty(t, s.Directory.getRecoveries().records)
	require.ErrorContains(t, err, "injected refusal")
	require.Equal(t, status.OutcomeUnknown, status.GetCode(err), "error: %v", err)
}

func requireRefusalWithoutBan(t *testing.T, s *Service, err error) {
	require.Empty(t, s.Directory.getRecoveries().records)
	require.Equal(t, status.Conflict, status.GetCode(err), "error: %v", err)
}

func TestService_ForceRecover_isRefusedOnlyBeforeItsBan(t *testing.T) {
	voters := []model.NodeID{model.NewNodeID("n0"), model.NewNodeID("n1")}
	s := startRefusingPeers(t, replicaState{HasData: true, IsLeader: true, Voters: voters}, replicaState{HasData: true})
	requireRefusalWithoutBan(t, s, s.ForceRecover(t.Context(), []string{"n2"}, 3))
	requireUnknownOutcomeAfterBan(t, s, s.ForceRecover(t.Context(), []string{"n2"}, 2))
}

func TestService_RecreateShard_isRefusedOnlyBeforeItsBan(t *testing.T) {
	s := startRefusingPeers(t, replicaState{}, replicaState{}, replicaState{})
	requireRefusalWithoutBan(t, s, s.RecreateShard(t.Context(), model.SystemShard, 4))
	requireUnknownOutcomeAfterBan(t, s, s.RecreateShard(t.Context(), model.SystemShard, 3))
}

func TestService_ForceRemoveNode_isRefusedOnlyBeforeItsBan(t *testing.T) {
	s := startRefusingPeers(t, replicaState{}, replicaState{})
	requireRefusalWithoutBan(t, s, s.ForceRemoveNode(t.Context(), "n0"))
	requireUnknownOutcomeAfterBan(t, s, s.ForceRemoveNode(t.Context(), "n2"))
}
