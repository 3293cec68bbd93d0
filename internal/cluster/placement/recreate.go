package placement

import (
	"context"
	"log/slog"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// RecreateShard starts an empty history for a shard of which no replica has data, and returns once it has a
// leader. It bans the former disks of its holders. The system shard is refilled from that leader's cached map.
// survivorCount is the expected number of running nodes. It may be 0 if the system shard has a leader, whose map has every member.
func (s *Service) RecreateShard(ctx context.Context, shard model.ShardID, survivorCount int) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
	defer cancel()
	if shardCount := len(s.getMap().Shards); int(shard) >= shardCount {
		return status.Errorf(status.NotFound, "shard %d does not exist; the last shard is %d", shard, shardCount-1)
	}
	surveyed := s.surveyNodes(ctx, nil)
	defer func() { err = surveyed.convertError(err) }()
	for _, replica := range surveyed.listRunningHolders(shard) {
		if replica.HasData {
			return s.newHasDataError(replica.Node, shard)
		}
	}
	record := &surveyed.view.Shards[shard]
	voters := slices.DeleteFunc(slices.Clone(record.Replicas), func(node model.NodeID) bool { return !surveyed.responded[node] })
	if len(voters) == 0 {
		return status.Errorf(status.Conflict, "no node of shard %d is reachable; remove its nodes with --accept-data-loss, or start them on empty disks", shard)
	}
	if err := s.checkSurvivors(surveyed); err != nil {
		return err
	}
	if err := s.checkSurvivorReleases(surveyed); err != nil {
		return err
	}
	if survivorCount == 0 && findLeader(surveyed.replicas[model.SystemShard]) == nil {
		return status.Errorf(status.Conflict, "shard 0 has no leader, so node %s may not know every member, and would ban the others. "+
			"Count the running nodes, and repeat the command with --survivors COUNT", s.Identity.Name)
	}
	if err := s.checkSurvivorCount(surveyed, survivorCount); err != nil {
		return err
	}
	surveyed.lost = record.ListHolders()
	if err := s.announceEpochs(ctx, surveyed, []model.ShardID{shard}); err != nil {
		return err
	}
	var epoch *epochRequest
	if shard == model.SystemShard {
		epoch = s.prepareEpoch(ctx, surveyed.view.Map)
	}
	// The first voter creates the group, after the others have dropped what a snapshot or a damaged
	// log left behind. They then catch up like any empty disk.
	for index, node := range slices.Backward(voters) {
		request := &recreateRequest{Shard: shard, RecoveryID: surveyed.recoveryIDs[shard]}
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
	return retryDuringElection(ctx, func(ctx context.Context) (err error) {
		view := s.getMap()
		if findLeader(s.observeNodes(ctx, view.Map, view.Shards[shard].ListHolders()).replicas[shard]) == nil {
			return status.Errorf(status.OutcomeUnknown, "the recreated shard %d has no leader yet", shard)
		}
		if epoch != nil {
			_, err = callLeader(ctx, s, shard, beginEpochMethod, epoch)
		}
		return err
	})
}

func (s *Service) newHasDataError(node model.NodeID, shard model.ShardID) error {
	return status.Errorf(status.Conflict, "node %s has data of shard %d; if the shard has no leader, use force-recover", s.Directory.GetNodeName(node), shard)
}

func (s *Service) handleRecreateReplica(_ context.Context, request *recreateRequest) (*empty, error) {
	if err := s.checkAnnounced(request.RecoveryID, request.Shard); err != nil {
		return nil, err
	}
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
