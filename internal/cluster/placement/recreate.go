package placement

import (
	"context"
	"log/slog"
	"slices"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// RecreateShard starts an empty history for a shard of which no reachable replica has data, and
// returns once it has a leader. The system shard is refilled from that leader's cached map.
func (s *Service) RecreateShard(ctx context.Context, shard model.ShardID) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
	defer cancel()
	view := s.getMap()
	if int(shard) >= len(view.Shards) {
		return status.Errorf(status.NotFound, "shard %d does not exist; the last shard is %d", shard, len(view.Shards)-1)
	}
	observed := s.observeHolders(ctx, view.Map, shard)
	for _, replica := range observed.replicas[shard] {
		if replica.HasData {
			return s.newHasDataError(replica.Node, shard)
		}
	}
	voters := slices.DeleteFunc(slices.Clone(view.Shards[shard].Replicas), func(node model.NodeID) bool { return !observed.responded[node] })
	if len(voters) == 0 {
		return status.Errorf(status.Conflict, "no node of shard %d is reachable; remove its nodes with --accept-data-loss, or start them on empty disks", shard)
	}
	if err := observed.checkHoldersKnown(view.Map, shard); err != nil {
		return err
	}
	epoch := s.prepareEpoch(ctx, view.Map, shard)
	// The first voter creates the group, after the others have dropped what a snapshot or a damaged
	// log left behind. They then catch up like any empty disk.
	for index, node := range slices.Backward(voters) {
		request := &recreateRequest{Shard: shard}
		if index == 0 {
			request.Voters = voters
		}
		if err := retryDuringElection(ctx, func(ctx context.Context) error {
			_, err := recreateReplicaMethod.Call(ctx, s.Network.Peer(node), request)
			return err
		}); err != nil {
			return err
		}
	}
	return s.waitForRecovery(ctx, view, shard, epoch)
}

// checkHoldersKnown returns status.Conflict if a holder of shard may be running with data that o lacks.
func (o *observation) checkHoldersKnown(m *plan.Map, shard model.ShardID) error {
	for _, holder := range m.Shards[shard].ListHolders() {
		if node := m.GetNode(holder); !o.responded[holder] && !o.isStopped[holder] && !node.Removed {
			return status.Errorf(status.Conflict, "node %s did not answer as a member of this cluster, and may have data of shard %d; "+
				"repeat the command when it answers. If its disk is lost, remove it, or start it on an empty disk", node.Name, shard)
		}
	}
	return nil
}

func (s *Service) newHasDataError(node model.NodeID, shard model.ShardID) error {
	return status.Errorf(status.Conflict, "node %s has data of shard %d; if the shard has no leader, use force-recover", s.Directory.GetNodeName(node), shard)
}

func (s *Service) handleRecreateReplica(_ context.Context, request *recreateRequest) (*empty, error) {
	unlock, err := s.lockShard(request.Shard)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if group := s.Host.GetGroup(request.Shard); group != nil && group.GetStatus().Applied > 0 {
		return nil, s.newHasDataError(s.self, request.Shard)
	}
	slog.Warn("recreating a lost shard without its data", "shard", request.Shard)
	return &empty{}, s.Host.Recreate(request.Shard, request.Voters, s.getMap().GetShardEpoch(request.Shard))
}
