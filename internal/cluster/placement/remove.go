package placement

import (
	"context"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// removalTimeout covers the election of a placement leader and its verdict that the node is down.
const removalTimeout = 15 * time.Second

// RemoveNode removes a drained or unreachable node. The replicas of an unreachable node are
// replaced without a grace period, and restarted replicas stop waiting for its report. That
// includes those of the system shard, so RemoveNode does not need a placement leader at first.
func (s *Service) RemoveNode(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	request := &nodeRequest{name}
	return retryTransientErrors(ctx, func(ctx context.Context) error {
		_, err := callLeader(ctx, s, model.SystemShard, removeNodeMethod, request)
		node, view := model.NewNodeID(name), s.getMap()
		if isUnanswered(err) && view.Version > 0 && view.Shards[model.SystemShard].HasHolder(node) && !s.isAnswering(ctx, node) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			exemptVoterMethod.CallEach(ctx, s.Network, view.Shards[model.SystemShard].ListHolders(), request)
		}
		return err
	})
}

func (s *Service) isAnswering(ctx context.Context, node model.NodeID) bool {
	view := s.getMap()
	return view.GetNode(node) != nil && s.observeNodes(ctx, view.Map, []model.NodeID{node}).responded[node]
}

func (s *Service) handleExemptVoter(_ context.Context, request *nodeRequest) (*empty, error) {
	if group := s.Host.GetGroup(model.SystemShard); group != nil {
		group.ExemptVoter(model.NewNodeID(request.Name))
	}
	return &empty{}, nil
}

func (s *Service) handleRemoveNode(ctx context.Context, request *nodeRequest) (*empty, error) {
	if _, _, err := s.getLedGroup(model.SystemShard); err != nil {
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

// exemptRemovedVoters passes the operator's removals to the local replicas of shard. view must come
// from the placement leader in this round: an old disk has an old map, and a removed node may have
// joined again. A node that has left the shard is not exempted, because only its tombstone tells a
// rolled-back replica that its membership is outdated.
func exemptRemovedVoters(view *mapView, shard *plan.Shard, exemptVoter func(model.NodeID)) {
	for _, holder := range shard.ListHolders() {
		if view.GetNode(holder).Removed {
			exemptVoter(holder)
		}
	}
}
