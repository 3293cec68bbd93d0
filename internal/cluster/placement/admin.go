package placement

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// An administrative request waits up to electionTimeout for a leader.
const electionTimeout = 10 * time.Second

// DrainNode starts moving every replica off the named node.
func (s *Service) DrainNode(ctx context.Context, name string) error {
	return retryDuringElection(ctx, func(ctx context.Context) error {
		_, err := callLeader(ctx, s, model.SystemShard, drainNodeMethod, &nodeRequest{Name: name})
		return err
	})
}

func retryDuringElection(ctx context.Context, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	return retryTransientErrors(ctx, operation)
}

// retryTransientErrors repeats an idempotent operation while it gets no answer or no leader.
// When ctx ends it returns status.OutcomeUnknown if any attempt may have been applied.
func retryTransientErrors(ctx context.Context, operation func(context.Context) error) error {
	code, backoff := status.Unavailable, wait.Backoff{Initial: minActiveInterval, Max: minIdleInterval / 2}
	for {
		err := operation(ctx)
		switch status.GetCode(err) {
		case status.OutcomeUnknown:
			code = status.OutcomeUnknown
		case status.Unavailable, status.NotLeader:
		default:
			return err
		}
		if !backoff.Wait(ctx) {
			return status.Errorf(code, "stopped retrying: %v", err)
		}
	}
}

func (s *Service) handleDrainNode(ctx context.Context, request *nodeRequest) (*empty, error) {
	if err := s.confirmPlacementLeadership(ctx); err != nil {
		return nil, err
	}
	return s.updateNode(request.Name, func(current *plan.Map, node *plan.Node) error {
		remainingCount := 0
		for _, other := range current.Nodes {
			if other.ID != node.ID && !other.IsEvacuating() {
				remainingCount++
			}
		}
		if !node.Draining && remainingCount < plan.ReplicationFactor {
			return status.Errorf(status.Conflict, "draining node %s would leave %d nodes for %d replicas; add a node first",
				node.Name, remainingCount, plan.ReplicationFactor)
		}
		node.Draining = true
		return nil
	})
}

// updateNode commits the record of the named node after change has modified a copy of it.
func (s *Service) updateNode(name string, change func(*plan.Map, *plan.Node) error) (*empty, error) {
	defer s.leaderSignal.Notify()
	return &empty{}, s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		// Only cached maps have a node that joined in a history which a forced recovery dropped.
		id := model.NewNodeID(name)
		stored := cmp.Or(current.GetNode(id), s.getMap().GetNode(id))
		if stored == nil {
			return nil, status.Errorf(status.NotFound, "the cluster has no node named %q", name)
		}
		node := *stored
		if err := change(current, &node); err != nil {
			return nil, err
		}
		slog.Info("operator changed a node", "peer", name, "draining", node.Draining, "removed", node.Removed)
		return current.NewUpdate([]plan.Node{node}, nil), nil
	})
}

// ForceRecover makes the reachable replicas of a leaderless shard continue without the others,
// and returns once they have a leader. Writes that only the unreachable replicas had are lost.
// Of a shard that has a leader, it marks the extents that no reachable replica holds as lost. It refuses
// if there is none, or if the shard will elect a leader because every replica answers and a voter has data.
func (s *Service) ForceRecover(ctx context.Context, shard model.ShardID) error {
	ctx = context.WithoutCancel(ctx)
	view := s.getMap()
	if int(shard) >= len(view.Shards) {
		return status.Errorf(status.NotFound, "shard %d does not exist; the last shard is %d", shard, len(view.Shards)-1)
	}
	holders := view.Shards[shard].ListHolders()
	observed := s.observeHolders(ctx, view.Map, shard)
	survivors := observed.replicas[shard]
	switch leader := findLeader(survivors); {
	case leader != nil && !leader.HasAllExtents:
		_, err := callLeader(ctx, s, shard, acceptExtentLossMethod, s.newReplicaRequest(shard))
		return err
	case leader != nil:
		return status.Errorf(status.Conflict, "shard %d has the leader %s and needs no recovery", shard, s.Directory.GetNodeName(leader.Node))
	case len(survivors) == len(holders) && slices.ContainsFunc(survivors, func(replica replicaState) bool { return replica.HasData && !replica.IsNonVoter }):
		return status.Errorf(status.Conflict, "all %d replicas of shard %d are reachable and will elect a leader", len(holders), shard)
	case !slices.ContainsFunc(survivors, hasData):
		return cmp.Or(observed.checkHoldersKnown(view.Map, shard),
			status.Errorf(status.Conflict, "no reachable replica of shard %d has data; recreate-shard makes it usable again, empty", shard))
	}
	epoch := s.prepareEpoch(ctx, view.Map, shard)
	for _, survivor := range survivors {
		if _, err := forceRecoverMethod.Call(ctx, s.Network.Peer(survivor.Node), s.newReplicaRequest(shard)); err != nil {
			return err
		}
	}
	return s.waitForRecovery(ctx, view, shard, epoch)
}

// waitForRecovery returns once shard has a leader again, and requires no extent that only an unreachable replica has.
func (s *Service) waitForRecovery(ctx context.Context, view *mapView, shard model.ShardID, epoch *epochRequest) error {
	return retryDuringElection(ctx, func(attemptContext context.Context) (err error) {
		leader := s.observeLeader(attemptContext, view.Map, shard)
		// The placement leader can add voters that view lacks.
		if current := s.getMap(); leader == nil && !slices.Equal(current.Shards[shard].ListHolders(), view.Shards[shard].ListHolders()) {
			leader = s.observeLeader(attemptContext, current.Map, shard)
		}
		switch {
		case leader == nil:
			err = status.Errorf(status.OutcomeUnknown, "the recovery of shard %d is still running", shard)
		case shard == model.SystemShard:
			_, err = callLeader(attemptContext, s, shard, beginEpochMethod, epoch)
		case !leader.HasAllExtents:
			_, err = acceptExtentLossMethod.Call(ctx, s.Network.Peer(leader.Node), s.newReplicaRequest(shard))
			if status.GetCode(err) == status.Conflict {
				return nil
			}
		}
		return err
	})
}

func (s *Service) observeLeader(ctx context.Context, m *plan.Map, shard model.ShardID) *replicaState {
	return findLeader(s.observeNodes(ctx, m, m.Shards[shard].ListHolders()).replicas[shard])
}

func (s *Service) handleAcceptExtentLoss(ctx context.Context, request *replicaRequest) (*empty, error) {
	lostCount, err := s.Copies.AcceptExtentLoss(ctx, request.Shard)
	if err == nil && lostCount == 0 {
		return nil, status.Errorf(status.Conflict, "shard %d has the leader %s, which is copying its missing packs, and needs no recovery", request.Shard, s.Identity.Name)
	}
	return &empty{}, err
}

func (s *Service) handleForceRecover(ctx context.Context, request *replicaRequest) (*empty, error) {
	// A replica ignores the order until it has itself noticed that its leader or quorum is lost.
	if err := retryDuringElection(ctx, func(context.Context) error {
		if group := s.Host.GetGroup(request.Shard); group != nil && group.GetStatus().Leader != 0 {
			return status.Errorf(status.OutcomeUnknown, "node %s still has a leader of shard %d", s.Identity.Name, request.Shard)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if request.Shard == model.SystemShard {
		s.leader.isForced.Store(true)
	}
	slog.Warn("forcing recovery without the unreachable voters", "shard", request.Shard)
	return &empty{}, s.Host.ForceRecover(request.Shard)
}

func (s *Service) handleBeginEpoch(_ context.Context, request *epochRequest) (*empty, error) {
	s.leader.isForced.Store(true)
	return &empty{}, s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		update := current.NewEpoch()
		if current.ClusterVersion >= model.ClusterVersion3 {
			update.Retirements = request.Retirements
		}
		return update, nil
	})
}
