package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// removalTimeout covers the election of a placement leader and its verdict that the node is down.
const removalTimeout = 15 * time.Second

// RemoveNode removes a drained or unreachable node. The replicas of an unreachable node are replaced
// without a grace period. If a shard waits for the node, that node may have the only copy of an
// acknowledged write, so RemoveNode returns status.Conflict.
func (s *Service) RemoveNode(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	node := model.NewNodeID(name)
	isAnswering := s.isAnswering(ctx, node)
	var blocked []model.ShardID
	err := retryTransientErrors(ctx, func(ctx context.Context) error {
		if !isAnswering {
			view := s.getMap()
			blocked = listBlockedShards(view.Map, node, s.observeNodes(ctx, view.Map, listReplicaPeers(view.Map, node)))
		}
		if len(blocked) > 0 {
			return status.Errorf(status.Unavailable, "%s wait for node %s", describeShards(blocked), name)
		}
		_, err := callLeader(ctx, s, model.SystemShard, removeNodeMethod, &nodeRequest{Name: name})
		return err
	})
	if len(blocked) > 0 && status.IsRefusal(err) {
		return status.Errorf(status.Conflict, "%s wait for node %s: another of their replicas restarted or was down when it failed, so it may have "+
			"the only copy of acknowledged writes. Start it. If its disk is lost, remove it with --accept-data-loss (accept_data_loss=true), "+
			"which bans that disk, and loses writes only if another one is damaged or was restored from an old copy", describeShards(blocked), name)
	}
	if err != nil {
		return err
	}
	if err := retryTransientErrors(ctx, func(ctx context.Context) error { return s.distributeRemoval(ctx, name) }); err != nil {
		return status.MarkOutcomeUnknown(err)
	}
	return nil
}

// ForceRemoveNode removes a node, and bans its disk unless it answers. It returns once every shard that has another copy
// has resumed without the node. That includes the system shard, so it needs no placement leader at first.
// The exemption is not stored in the map, because it must not apply to a later restart.
func (s *Service) ForceRemoveNode(ctx context.Context, name string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	node, request := model.NewNodeID(name), &nodeRequest{Name: name, AcceptsDataLoss: true}
	first := s.surveyNodes(ctx, []model.NodeID{node})
	defer func() { err = first.convertError(err) }()
	isUnreachable := first.view.GetNode(node) != nil && !first.responded[node]
	return retryTransientErrors(ctx, func(ctx context.Context) (err error) {
		var blocked []model.ShardID
		if isUnreachable {
			if blocked, err = s.resumeShardsWithout(ctx, s.repeatSurvey(ctx, first), name); err != nil {
				return err
			}
		}
		_, err = callLeader(ctx, s, model.SystemShard, removeNodeMethod, request)
		if err == nil && !isUnreachable { // Otherwise the ban tells every survivor not to wait for the node.
			first.mayBeApplied = true
			err = s.distributeRemoval(ctx, name)
		}
		if len(blocked) == 0 || err != nil && !isUnanswered(err) {
			return err
		}
		return status.Errorf(status.OutcomeUnknown, "%s have not resumed without node %s; start their other nodes and repeat the removal, "+
			"or use force-recover", describeShards(blocked), name)
	})
}

// resumeShardsWithout bans the disk of the named node, and orders the shards that wait for it to proceed. It returns those.
func (s *Service) resumeShardsWithout(ctx context.Context, surveyed *survey, name string) ([]model.ShardID, error) {
	node, survivorErr := model.NewNodeID(name), s.checkSurvivors(surveyed)
	// The ban does not wait for every node, so that concurrent removals do not wait for each other's. But a node that is
	// cut off must ban no other.
	hasMajority := 2*len(surveyed.responded) > len(s.listSurvivors(surveyed))
	if survivorErr == nil || hasMajority {
		if err := s.banDisks(ctx, surveyed, slices.Collect(maps.Keys(surveyed.responded))); err != nil {
			return nil, err
		}
	}
	m, records := surveyed.view.Map, s.Directory.getRecoveries().records
	blocked := slices.DeleteFunc(listBlockedShards(m, node, surveyed.observation), func(shard model.ShardID) bool {
		return surveyed.isLostWithout(m, &m.Shards[shard], node, records)
	})
	if len(blocked) == 0 {
		return nil, nil
	}
	if survivorErr != nil {
		return nil, status.Errorf(status.OutcomeUnknown, "%s wait for node %s, but %v", describeShards(blocked), name, survivorErr)
	}
	if err := s.announceEpochs(ctx, surveyed, blocked); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers := slices.DeleteFunc(listReplicaPeers(surveyed.view.Map, node), func(peer model.NodeID) bool { return !surveyed.responded[peer] })
	for _, recoveryID := range slices.Compact(slices.Sorted(maps.Values(surveyed.recoveryIDs))) {
		exemptVoterMethod.CallEach(ctx, s.Network, peers, &nodeRequest{Name: name, AcceptsDataLoss: true, RecoveryID: recoveryID})
	}
	return blocked, nil
}

func describeShards(shards []model.ShardID) string {
	return fmt.Sprintf("%d shards %v", len(shards), shards[:min(len(shards), maxListedShards)])
}

// listReplicaPeers returns the other holders of the shards of node.
func listReplicaPeers(m *plan.Map, node model.NodeID) (peers []model.NodeID) {
	for _, shard := range m.Shards {
		if shard.HasHolder(node) {
			peers = append(peers, shard.ListHolders()...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer model.NodeID) bool { return peer == node })
}

// listBlockedShards returns the shards that have not demoted the unreachable node.
func listBlockedShards(m *plan.Map, node model.NodeID, observed *observation) (blocked []model.ShardID) {
	for _, shard := range m.Shards {
		if !shard.HasHolder(node) {
			continue
		}
		if leader := findLeader(observed.replicas[shard.ID]); leader == nil || leader.isOnlyLaggingVoter(node) {
			blocked = append(blocked, shard.ID)
		}
	}
	return blocked
}

// isLostWithout reports whether each holder of shard but node is removed, is banned by records or has answered that it has no data.
// Only RecreateShard makes such a shard usable.
func (o *observation) isLostWithout(m *plan.Map, shard *plan.Shard, node model.NodeID, records recoveryRecords) bool {
	mayHaveData := func(holder model.NodeID) bool {
		return holder != node && !o.responded[holder] && !m.GetNode(holder).Removed && !records.hasLost(m.GetNode(holder).Identity)
	}
	return !slices.ContainsFunc(o.replicas[shard.ID], hasData) && !slices.ContainsFunc(shard.ListHolders(), mayHaveData)
}

// isOnlyLaggingVoter reports whether node is the one voter that the leader r does not list as caught up.
func (r *replicaState) isOnlyLaggingVoter(node model.NodeID) bool {
	lagging := slices.DeleteFunc(slices.Clone(r.Voters), func(voter model.NodeID) bool { return voter == r.Node || slices.Contains(r.CaughtUp, voter) })
	return slices.Equal(lagging, []model.NodeID{node})
}

func (s *Service) isAnswering(ctx context.Context, node model.NodeID) bool {
	view := s.getMap()
	return view.GetNode(node) != nil && s.observeNodes(ctx, view.Map, []model.NodeID{node}).responded[node]
}

// handleExemptVoter lets the local replicas proceed without the node of request.
func (s *Service) handleExemptVoter(_ context.Context, request *nodeRequest) (*empty, error) {
	for _, shard := range listExemptedShards(s.getMap().Map, request) {
		if group := s.Host.GetGroup(shard); group != nil && s.checkAnnounced(request.RecoveryID, shard) == nil {
			group.ExemptVoter(model.NewNodeID(request.Name))
		}
	}
	return &empty{}, nil
}

// listExemptedShards returns no shard without request.AcceptsDataLoss, which release 679e562 never sets. It omits
// the shards that the node has left: only its tombstone tells a rolled-back replica that its membership is outdated.
func listExemptedShards(m *plan.Map, request *nodeRequest) (shards []model.ShardID) {
	node := model.NewNodeID(request.Name)
	for _, shard := range m.Shards {
		if request.AcceptsDataLoss && shard.HasHolder(node) {
			shards = append(shards, shard.ID)
		}
	}
	return shards
}

func (s *Service) handleRemoveNode(ctx context.Context, request *nodeRequest) (*empty, error) {
	if err := s.confirmPlacementLeadership(ctx); err != nil {
		return nil, err
	}
	isAnswering := s.isAnswering(ctx, model.NewNodeID(request.Name))
	return s.updateNode(request.Name, func(current *plan.Map, node *plan.Node) error {
		switch count := current.CountReplicas()[node.ID]; {
		case count == 0 || node.Liveness != plan.Live || node.Removed:
			node.Removed = true
			return nil
		case isAnswering:
			return status.Errorf(status.Conflict, "node %s is running and holds %d replicas; drain it first", node.Name, count)
		default:
			return status.Errorf(status.Unavailable, "node %s holds %d replicas, and its peers have not reported it as down", node.Name, count)
		}
	})
}
