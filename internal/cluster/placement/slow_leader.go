package placement

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/capacity"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// Like free space, the capacity of a node overrides the preferred leader of the map without changing the map.
// It yields to every other reason for a transfer: a move, a full disk or a fault.

type capacityMonitor interface {
	Run(ctx context.Context)
	IsWithdrawn() bool
	AcceptsLeadership(node model.NodeID, shard model.ShardID) bool
	SelectSuccessor(shard model.ShardID, replicas []model.NodeID) model.NodeID
}

func (s *Service) newCapacityMonitor() *capacity.Monitor {
	return capacity.NewMonitor(capacity.Config{
		Network: s.Network, TakeRequestCounts: s.Host.TakeRequestCounts, ReleaseLeaderships: s.releaseLeaderships,
		ListPeers: s.Directory.ListPeers,
	})
}

// IsWithdrawn reports whether this node is too slow for its clients, and its peers can serve them.
func (s *Service) IsWithdrawn() bool { return s.capacity.IsWithdrawn() }

// releaseLeaderships starts to transfer the shards for which this node is too slow.
func (s *Service) releaseLeaderships(ctx context.Context) {
	view := s.getMap()
	for _, id := range view.localShards {
		shard, group := &view.Shards[id], s.Host.GetGroup(id)
		if shard.IsMoving() || group == nil || !isServingLeader(group) {
			continue
		}
		if successor := s.capacity.SelectSuccessor(id, shard.Replicas); successor != 0 {
			s.startOperation(ctx, id, plan.Step{Action: "leave_slow_node", Node: successor}, func(ctx context.Context) error {
				return s.transferLeadership(ctx, id, group, successor, s.getRequiredFreeBytes(shard), true)
			})
		}
	}
}

// isTransferPostponed reports whether this node keeps shard, instead of giving it to node, until a slow replica has recovered.
func (s *Service) isTransferPostponed(shard *plan.Shard, node model.NodeID) bool {
	return s.mayKeepLeading(shard) && (!s.capacity.AcceptsLeadership(node, shard.ID) || !s.capacity.AcceptsLeadership(shard.Replicas[0], shard.ID))
}

func (s *Service) mayKeepLeading(shard *plan.Shard) bool {
	return slices.Contains(shard.Replicas, s.self) && !s.isInMaintenance()
}
