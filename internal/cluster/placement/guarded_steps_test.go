package placement

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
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

type nodeIDs = []model.NodeID

// startSingleVoter returns node 1, which leads shard 1 and runs no reconciler, and the network of node 2.
func startSingleVoter(t *testing.T, guard CopyGuard) (*Service, *multiraft.Group, *transport.Network) {
	cluster := &transporttest.Cluster{Replicas: nodeIDs{1}}
	network, learner, directory := cluster.StartNetwork(t, 1), cluster.StartNetwork(t, 2), openTestDirectory(t, t.TempDir(), 1)
	host, err := multiraft.Open(multiraft.Config{
		Directory: t.TempDir(), Network: network, GetReplicas: cluster.GetReplicas,
		OpenStateMachine: func(*multiraft.Host, model.ShardID) (multiraft.StateMachine, error) {
			return NewReceiver(directory, network).OpenStateMachine()
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	require.NoError(t, errors.Join(host.Start(), host.Bootstrap(1, cluster.Replicas)))
	s, group := &Service{Config: Config{Host: host, Network: network, Directory: directory, Copies: guard}, self: 1}, host.GetGroup(1)
	require.Eventually(t, func() bool { return isServingLeader(group) }, time.Minute, time.Millisecond)
	return s, group, learner
}

// addLearner adds node 2.
func addLearner(t *testing.T, group *multiraft.Group) {
	require.Eventually(t, func() bool { return group.AddLearner(t.Context(), 2) == nil }, time.Minute, time.Millisecond)
}

func TestService_asksForCopiesBeforeAPromotionRemovalOrDestruction(t *testing.T) {
	guard := new(refusingGuard)
	s, group, learner := startSingleVoter(t, guard)
	addLearner(t, group)
	runStep := func(action plan.Action, target nodeIDs) error {
		return s.runStep(t.Context(), &plan.Shard{ID: 1, Replicas: target}, group, getGroupState(group), plan.Step{Action: action, Node: 2})
	}

	require.NotErrorIs(t, runStep(plan.Promote, nodeIDs{2}), errNoCopy, "the learner has not agreed to keep its replica")
	prepareReplicaMethod.Handle(learner.Mux(), func(context.Context, *replicaRequest) (*empty, error) { return nil, nil })
	require.Eventually(t, func() bool { return s.prepareReplica(t.Context(), 2, &replicaRequest{}) == nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, runStep(plan.Promote, nodeIDs{1, 2}), errNoCopy)
	require.ErrorIs(t, runStep(plan.Promote, nodeIDs{2}), errNoCopy)
	require.Equal(t, nodeIDs{1, 2}, guard.resultingVoters)
	require.ErrorIs(t, runStep(plan.RemoveReplica, nodeIDs{1}), errNoCopy)
	_, err := s.handleConfirmRemoval(t.Context(), &replicaRequest{Shard: 1, Caller: 3})
	require.ErrorIs(t, err, errNoCopy)
}

// redundancyGuard is a CopyGuard for which every former replica is redundant.
type redundancyGuard struct {
	CopyGuard
	onCheck func()
}

func (g *redundancyGuard) CheckRedundant(context.Context, model.ShardID, model.NodeID) error {
	g.onCheck()
	return nil
}

func TestService_ConfirmRemoval_failsIfAVoterIsMissingOrTheCallerRejoins(t *testing.T) {
	guard := &redundancyGuard{onCheck: func() {}}
	s, group, _ := startSingleVoter(t, guard)
	confirmRemoval := func(replicas nodeIDs) error {
		s.Directory.view.Store(&mapView{Map: &plan.Map{Shards: []plan.Shard{{}, {ID: 1, Replicas: replicas}}}})
		_, err := s.handleConfirmRemoval(t.Context(), &replicaRequest{Shard: 1, Caller: 2})
		return err
	}
	require.NoError(t, confirmRemoval(nodeIDs{1}))
	require.ErrorContains(t, confirmRemoval(nodeIDs{1, 3}), "has 1 voters, expected 2")
	guard.onCheck = func() { addLearner(t, group) }
	require.ErrorContains(t, confirmRemoval(nodeIDs{1}), "is a member")
}

func TestService_RunStep_refusesAStepOfAnotherMembership(t *testing.T) {
	s, group, _ := startSingleVoter(t, new(refusingGuard))
	for _, stale := range []plan.Group{{Voters: nodeIDs{1, 2}}, {Voters: nodeIDs{1}, Learners: nodeIDs{2}}} {
		err := s.runStep(t.Context(), &plan.Shard{ID: 1, Replicas: nodeIDs{1}}, group, stale, plan.Step{Action: plan.RemoveReplica, Node: 2})
		require.ErrorContains(t, err, "the membership of shard 1 changed")
	}
}

// The map forgets the leaving replicas of a completed move.
func TestService_CompleteMove_needsExactlyTheTargetOfThatMove(t *testing.T) {
	s, group, _ := startSingleVoter(t, nil)
	newMove := func(version uint64, replicas ...model.NodeID) *plan.Shard {
		return &plan.Shard{ID: 1, Version: version, Replicas: replicas, Leaving: nodeIDs{2}}
	}
	tryComplete := func(move *plan.Shard) bool {
		require.NoError(t, s.completeMove(t.Context(), move, group))
		return s.hasCompletedMove(move)
	}
	require.False(t, tryComplete(newMove(1, 1, 3)))
	require.False(t, tryComplete(newMove(2, 3)))
	require.True(t, tryComplete(newMove(3, 1)))
	require.False(t, s.hasCompletedMove(newMove(4, 1)))
	addLearner(t, group)
	require.False(t, tryComplete(newMove(4, 1)))
}

// A failed node that only the leader hears is not demoted, and may never become a copy.
func TestService_ListRequiredCopies_omitsTheFailedVoterThatAPromotionReplaces(t *testing.T) {
	s, _, _ := startSingleVoter(t, nil)
	listCopies := func(action plan.Action, voters, target nodeIDs, deadNodes ...model.NodeID) nodeIDs {
		current := new(plan.Map)
		for id := model.NodeID(1); id <= 5; id++ {
			node := plan.Node{Liveness: plan.Live}
			node.ID = id
			if slices.Contains(deadNodes, id) {
				node.Liveness = plan.Dead
			}
			current.Nodes = append(current.Nodes, node)
		}
		s.Directory.view.Store(&mapView{Map: current})
		return s.listRequiredCopies(target, plan.Group{Voters: voters}, plan.Step{Action: action, Node: 4})
	}
	require.Equal(t, nodeIDs{1, 2, 4}, listCopies(plan.Promote, nodeIDs{1, 2, 3}, nodeIDs{1, 2, 4}, 3))
	require.Equal(t, nodeIDs{1, 2, 3, 4}, listCopies(plan.Promote, nodeIDs{1, 2, 3}, nodeIDs{1, 2, 4}, 2), "node 2 is in the target")
	require.Len(t, listCopies(plan.Promote, nodeIDs{1, 2, 3}, nodeIDs{1, 4, 5}, 2, 3), 3, "a majority must be copies")
	require.Equal(t, nodeIDs{1, 2, 3}, listCopies(plan.RemoveReplica, nodeIDs{1, 2, 3, 4}, nodeIDs{1, 2, 5}, 3))
}

// A draining node whose extent store fails is live, but never becomes a copy.
func TestService_ListRequiredCopies_omitsADrainingVoterUnlessAnotherHasFailed(t *testing.T) {
	s, _, _ := startSingleVoter(t, nil)
	nodes := []plan.Node{{ID: 1, Liveness: plan.Live, Draining: true}, {ID: 2, Liveness: plan.Live}, {ID: 3, Liveness: plan.Dead}}
	s.Directory.view.Store(&mapView{Map: &plan.Map{Nodes: nodes}})
	listCopies := func(target ...model.NodeID) nodeIDs {
		return s.listRequiredCopies(target, plan.Group{Voters: nodeIDs{1, 2, 3}}, plan.Step{Action: plan.Promote, Node: 4})
	}
	require.Equal(t, nodeIDs{2, 3, 4}, listCopies(2, 3, 4))
	require.Equal(t, nodeIDs{1, 2, 4}, listCopies(2, 4, 5))
	require.Equal(t, nodeIDs{1, 2, 3, 4}, listCopies(1, 3, 4), "node 2 is healthy")
}
