package placement

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
)

var errNoCopy = errors.New("a replica lacks packs")

// refusingGuard is a CopyGuard that refuses everything.
type refusingGuard struct {
	CopyGuard
	resultingVoters []model.NodeID
}

func (g *refusingGuard) GuardMembership(_ context.Context, _ model.ShardID, resultingVoters []model.NodeID, _ func() error) error {
	g.resultingVoters = resultingVoters
	return errNoCopy
}

func (*refusingGuard) CheckPromotion(context.Context, model.ShardID, model.NodeID) error {
	return errNoCopy
}

func (*refusingGuard) CheckRedundant(context.Context, model.ShardID, model.NodeID) error {
	return errNoCopy
}

func TestService_asksForCopiesBeforeAPromotionRemovalOrDestruction(t *testing.T) {
	type nodes = []model.NodeID
	cluster, guard := &transporttest.Cluster{Replicas: nodes{1}}, new(refusingGuard)
	network, learner, directory := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2), openTestDirectory(t, t.TempDir(), 1)
	host, err := multiraft.Open(multiraft.Config{
		Directory: t.TempDir(), Network: network, GetReplicas: cluster.GetReplicas, GetClusterVersion: cluster.GetClusterVersion,
		OpenStateMachine: func(*multiraft.Host, model.ShardID) (multiraft.StateMachine, error) {
			return NewReceiver(directory, network).OpenStateMachine()
		},
	})
	require.NoError(t, err)
	defer host.Close()
	require.NoError(t, errors.Join(host.Start(), host.Bootstrap(1, cluster.Replicas)))
	s, group := &Service{Config: Config{Host: host, Network: network, Directory: directory, Copies: guard}, self: 1}, host.GetGroup(1)
	require.Eventually(t, func() bool { return group.AddLearner(t.Context(), 2) == nil }, time.Minute, time.Millisecond)
	runStep := func(action plan.Action, target nodes) error {
		return s.runStep(t.Context(), &plan.Shard{ID: 1, Replicas: target}, group, getGroupState(group), plan.Step{Action: action, Node: 2})
	}

	require.NotErrorIs(t, runStep(plan.Promote, nodes{2}), errNoCopy, "the learner has not agreed to keep its replica")
	prepareReplicaMethod.Handle(learner.Mux(), func(context.Context, *replicaRequest) (*empty, error) { return nil, nil })
	require.Eventually(t, func() bool { return s.prepareReplica(t.Context(), 2, &replicaRequest{}) == nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, runStep(plan.Promote, nodes{1, 2}), errNoCopy)
	require.ErrorIs(t, runStep(plan.Promote, nodes{2}), errNoCopy)
	require.Equal(t, nodes{1, 2}, guard.resultingVoters)
	require.ErrorIs(t, runStep(plan.RemoveReplica, nodes{1}), errNoCopy)
	_, err = s.handleConfirmRemoval(t.Context(), &replicaRequest{Shard: 1, Caller: 3})
	require.ErrorIs(t, err, errNoCopy)
}
