package placement

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	// recoveryTimeout bounds the wait for the leaders of the shards. The command can be repeated.
	recoveryTimeout = 20 * time.Second
	// orderInterval separates the orders to one replica, because each ends a running election.
	orderInterval = 5 * time.Second
)

// ForceRecover bans the disks of the named nodes, and makes every shard continue without them. Writes and
// extents that only they had are lost. It changes nothing unless every other member answers, and those are at least survivorCount.
func (s *Service) ForceRecover(ctx context.Context, names []string, survivorCount int) (err error) {
	ctx = context.WithoutCancel(ctx)
	var lost []model.NodeID
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		lost = append(lost, model.NewNodeID(name))
	}
	surveyed := s.surveyNodes(ctx, lost)
	defer func() { err = surveyed.convertError(err) }()
	for _, name := range names {
		if err := surveyed.checkLost(name); err != nil {
			return err
		}
	}
	if err := s.checkSurvivors(surveyed); err != nil {
		return err
	}
	if err := s.checkSurvivorReleases(surveyed); err != nil {
		return err
	}
	if err := s.checkSurvivorCount(surveyed, survivorCount); err != nil {
		return err
	}
	if err := s.banDisks(ctx, surveyed, s.listSurvivors(surveyed)); err != nil {
		return err
	}
	return s.recoverShards(ctx, surveyed)
}

// checkSurvivorReleases refuses a survivor of release 0.5, which would not set aside the writes that only its disk has.
func (s *Service) checkSurvivorReleases(surveyed *survey) error {
	outdated := slices.DeleteFunc(s.listSurvivors(surveyed), func(node model.NodeID) bool { return surveyed.supportedVersions[node] >= model.ClusterVersion6 })
	if len(outdated) > 0 {
		return status.Errorf(status.Conflict, "the release on %s can destroy writes that a recovery drops; upgrade every running node, and repeat the command", s.describeNodes(outdated))
	}
	return nil
}

// checkSurvivorCount compares the survey with the operator's inventory. Without a placement leader, no node can know
// that its map has every member, and the command would ban those that it lacks.
func (s *Service) checkSurvivorCount(surveyed *survey, expectedCount int) error {
	survivors := slices.DeleteFunc(s.listSurvivors(surveyed), func(node model.NodeID) bool { return slices.Contains(surveyed.lost, node) })
	if len(survivors) < expectedCount {
		return status.Errorf(status.Conflict, "node %s knows %d of the %d expected survivors (%.200s), and would ban the others. "+
			"They may have joined while it was down. Start them, and repeat the command through one of them",
			s.Identity.Name, len(survivors), expectedCount, s.describeNodes(survivors))
	}
	return nil
}

// checkLost refuses a name that is probably a mistake. A running node counts as lost only if a shard waits for its former disk.
func (v *survey) checkLost(name string) error {
	node := model.NewNodeID(name)
	if v.view.GetNode(node) == nil {
		return status.Errorf(status.NotFound, "the cluster has no node named %q", name)
	}
	lacksData := func(replicas []replicaState) bool {
		leader := findLeader(replicas)
		return slices.ContainsFunc(replicas, func(replica replicaState) bool {
			lacksLog, lacksExtent := leader == nil && !replica.HasData, leader != nil && !leader.HasAllExtents && !replica.HasAllExtents
			return replica.Node == node && (lacksLog || lacksExtent)
		})
	}
	if v.responded[node] && !slices.ContainsFunc(v.replicas, lacksData) {
		return status.Errorf(status.Conflict, "node %s is running, and no shard waits for data that it has lost; omit it from the lost nodes", name)
	}
	return nil
}

// hasWorkingLeader is false until the leader has demoted a lost voter, for which a change of voters could wait for ever.
func (v *survey) hasWorkingLeader(shard *plan.Shard) bool {
	leader := findLeader(v.replicas[shard.ID])
	return leader != nil && !slices.ContainsFunc(v.lost, func(node model.NodeID) bool { return !v.responded[node] && leader.isOnlyLaggingVoter(node) })
}

// listLeaderlessShards returns those of which a running holder has data, and the others.
func (v *survey) listLeaderlessShards() (recoverable, lost []model.ShardID) {
	for _, shard := range v.view.Shards {
		switch {
		case v.hasWorkingLeader(&shard):
		case slices.ContainsFunc(v.listRunningHolders(shard.ID), hasData):
			recoverable = append(recoverable, shard.ID)
		default:
			lost = append(lost, shard.ID)
		}
	}
	return recoverable, lost
}

func (v *survey) listRunningHolders(shard model.ShardID) []replicaState {
	return slices.DeleteFunc(slices.Clone(v.replicas[shard]), func(replica replicaState) bool { return !v.view.Shards[shard].HasHolder(replica.Node) })
}

// recoverShards follows banDisks. A shard whose leader was connected to the lost nodes until then loses it
// only now, so each attempt looks for leaderless shards again.
func (s *Service) recoverShards(ctx context.Context, first *survey) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	epoch, orderTimes := s.prepareEpoch(ctx, s.getMap().Map), new(sync.Map)
	return retryTransientErrors(ctx, func(ctx context.Context) error {
		surveyed := s.repeatSurvey(ctx, first)
		if err := s.checkSurvivors(surveyed); err != nil {
			return status.Errorf(status.OutcomeUnknown, "%v", err)
		}
		leaderless, _ := surveyed.listLeaderlessShards()
		if err := s.announceEpochs(ctx, surveyed, leaderless); err != nil {
			return err
		}
		s.forceReplicas(ctx, surveyed, leaderless, orderTimes)
		// An earlier command may have reopened the system shard, and ended before this step.
		isReopened := s.Directory.getRecoveries().reopeningCounts[model.SystemShard] > 0
		if epoch != nil && isReopened && surveyed.hasWorkingLeader(&surveyed.view.Shards[model.SystemShard]) {
			if _, err := callLeader(ctx, s, model.SystemShard, beginEpochMethod, epoch); err != nil {
				return err
			}
			epoch = nil
		}
		if len(leaderless) > 0 {
			return status.Errorf(status.OutcomeUnknown, "%s have no leader yet; repeat the command", describeShards(leaderless))
		}
		return s.acceptExtentLosses(ctx, surveyed)
	})
}

type replicaID struct {
	shard model.ShardID
	node  model.NodeID
}

// forceReplicas orders the running holders of shards to recover. orderTimes maps a replicaID to when it last accepted that.
func (s *Service) forceReplicas(ctx context.Context, surveyed *survey, shards []model.ShardID, orderTimes *sync.Map) {
	var calls errgroup.Group
	calls.SetLimit(clientConcurrency)
	for _, shard := range shards {
		order := &forceRequest{Shard: shard, RecoveryID: surveyed.recoveryIDs[shard]}
		for _, replica := range surveyed.listRunningHolders(shard) {
			order.Survivors = append(order.Survivors, replica.Node)
		}
		for _, node := range order.Survivors {
			if orderTime, found := orderTimes.Load(replicaID{shard, node}); found && time.Since(orderTime.(time.Time)) < orderInterval {
				continue
			}
			calls.Go(func() error {
				_, err := forceRecoverMethod.Call(ctx, s.Network.Peer(node), order)
				if err == nil {
					orderTimes.Store(replicaID{shard, node}, time.Now())
				}
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		slog.Debug("a replica has not accepted a forced recovery yet", "error", err)
	}
}

// handleForceRecover fails until the replica has itself noticed that its leader or quorum is lost, so that the order is repeated.
func (s *Service) handleForceRecover(_ context.Context, request *forceRequest) (*empty, error) {
	if err := s.checkAnnounced(request.RecoveryID, request.Shard); err != nil {
		return nil, err
	}
	if err := s.Host.ForceRecover(request.Shard, request.Survivors...); err != nil {
		return nil, err
	}
	if group := s.Host.GetGroup(request.Shard); group != nil && group.GetStatus().Leader != 0 {
		return nil, status.Errorf(status.Unavailable, "node %s still has a leader of shard %d", s.Identity.Name, request.Shard)
	}
	return &empty{}, nil
}

// acceptExtentLosses marks the extents that no running replica holds as lost, so that their shards get new replicas again.
func (s *Service) acceptExtentLosses(ctx context.Context, surveyed *survey) error {
	var calls errgroup.Group
	calls.SetLimit(clientConcurrency)
	for _, replicas := range surveyed.replicas {
		if leader := findLeader(replicas); leader != nil && !leader.HasAllExtents {
			calls.Go(func() error {
				_, err := acceptExtentLossMethod.Call(ctx, s.Network.Peer(leader.Node), s.newReplicaRequest(leader.Shard))
				return err
			})
		}
	}
	return calls.Wait()
}

func (s *Service) handleAcceptExtentLoss(ctx context.Context, request *replicaRequest) (*empty, error) {
	_, err := s.Copies.AcceptExtentLoss(ctx, request.Shard)
	return &empty{}, err
}

func (s *Service) handleBeginEpoch(_ context.Context, request *epochRequest) (*empty, error) {
	return &empty{}, s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		slog.Warn("replacing the cached placement maps after a forced recovery")
		update := current.NewEpoch()
		update.Retirements = request.Retirements
		return update, nil
	})
}
