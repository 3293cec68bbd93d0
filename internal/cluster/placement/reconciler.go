package placement

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A voter is never destroyed, whatever the age of any cached map:
//   - A node holds the shard's lock from before it asks the leader to confirm that it is no
//     member until its replica is destroyed.
//   - A leader promotes a learner only after that node has answered prepareReplicaMethod,
//     which takes the same lock.
//
// So between confirmation and destruction the node can at most become a learner.

// stepTimeout bounds one membership step or removal. A failed one is retried in a later round.
const stepTimeout = 30 * time.Second

// lockShard excludes other placement operations on the local replica of shard. It does not wait.
func (s *Service) lockShard(shard model.ShardID) (unlock func(), err error) {
	if _, isLocked := s.lockedShards.LoadOrStore(shard, struct{}{}); isLocked {
		return nil, status.Errorf(status.Unavailable, "node %s is already changing shard %d", s.Identity.Name, shard)
	}
	return func() { s.lockedShards.Delete(shard) }, nil
}

// startOperation runs operation in the background under the lock of shard, unless it is held.
func (s *Service) startOperation(ctx context.Context, shard model.ShardID, step plan.Step, operation func(context.Context) error) {
	unlock, err := s.lockShard(shard)
	if err != nil {
		return
	}
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		err := operation(ctx)
		unlock()
		logger := slog.With("shard", shard, "action", step.Action, "peer", s.Directory.GetNodeName(step.Node))
		switch status.GetCode(err) {
		case "":
			logger.Debug("placement step completed")
			stepCounter.WithLabelValues(string(step.Action)).Inc()
			s.Receiver.nodeSignal.Notify()
		case status.Internal:
			logger.Warn("placement step failed", "error", err)
		default:
			logger.Debug("placement step deferred", "error", err)
		}
	})
}

// joinReplicas creates the missing local groups. An empty group only follows.
func (s *Service) joinReplicas(ctx context.Context) {
	for shard := range s.iterateUnsettledLocalShards {
		s.startJoin(ctx, shard.ID)
	}
}

// openOrphanedShards creates a group for each shard that has files but none, so that
// reconcileGroups destroys them with its usual checks. Such files are left when a damaged log
// no longer mentions a shard, or when an extent arrives after its replica was destroyed.
func (s *Service) openOrphanedShards(ctx context.Context, view *mapView) {
	const checkInterval = 15 * time.Second
	if time.Since(s.orphanCheckTime) < checkInterval {
		return
	}
	s.orphanCheckTime = time.Now()
	for _, shard := range s.Shards.ListStoredShards() {
		if int(shard) < len(view.Shards) && !s.Directory.KeepsBase(shard, view.GetShardEpoch(shard)) {
			s.startJoin(ctx, shard)
		}
	}
}

func (s *Service) startJoin(ctx context.Context, shard model.ShardID) {
	if s.Host.GetGroup(shard) == nil {
		s.startOperation(ctx, shard, plan.Step{Action: "join", Node: s.self}, func(context.Context) error {
			return s.joinReplica(shard)
		})
	}
}

func (s *Service) joinReplica(shard model.ShardID) error {
	s.prepared.waitForActivation()
	return s.Host.Join(shard)
}

// reconcileGroups removes the local groups that view does not list, and starts the next step
// of each group that this node leads. view must come from the placement leader in this round:
// leaders that followed maps of different ages would undo each other's steps.
func (s *Service) reconcileGroups(ctx context.Context, view *mapView) {
	groups, freeBytes := s.iterateUnsettledGroups, s.getLeaderFreeBytes()
	if freeBytes < minLeaderFreeBytes {
		groups = s.iterateGroups
	}
	s.transferDelays.beginRound()
	for id, group := range groups {
		shard := &view.Shards[id]
		if isServingLeader(group) {
			s.startNextStep(ctx, shard, group, freeBytes)
		} else if !shard.HasHolder(s.self) {
			s.startOperation(ctx, shard.ID, plan.Step{Action: "destroy", Node: s.self}, func(ctx context.Context) error {
				return s.destroyReplica(ctx, shard.ID)
			})
		}
	}
}

// restoreVoters promotes returned learners in the groups that this node leads. Unlike other steps,
// that does not need a current map: no leader undoes it while the group lacks a voter.
func (s *Service) restoreVoters(ctx context.Context, view *mapView) {
	for id, group := range s.iterateUnsettledGroups {
		if int(id) >= len(view.Shards) || !isServingLeader(group) {
			continue
		}
		shard, state := &view.Shards[id], getGroupState(group)
		if step := plan.FindNextStep(shard.Replicas, state); step.Action == plan.Promote && len(state.Voters) < len(shard.Replicas) {
			s.startOperation(ctx, id, step, func(ctx context.Context) error { return s.runStep(ctx, shard, group, state, step) })
		}
	}
}

// startNextStep changes a group that this node leads. Leaving a nearly full disk comes first.
func (s *Service) startNextStep(ctx context.Context, shard *plan.Shard, group *multiraft.Group, freeBytes int64) {
	state := getGroupState(group)
	step, isDiskFull := plan.FindNextStep(shard.Replicas, state), freeBytes < minLeaderFreeBytes
	if step.Action == plan.AddLearner { // A node that is down cannot be added, and must not delay the others.
		view := s.getMap()
		isAddable := func(node model.NodeID) bool {
			return !state.HasMember(node) && view.GetNode(node).Liveness == plan.Live
		}
		if index := slices.IndexFunc(shard.Replicas, isAddable); index >= 0 {
			step.Node = shard.Replicas[index]
		}
	}
	if step.Action == plan.TransferLeadership && (s.isTransferPostponed(shard, step.Node) || s.isTransferDelayed(shard, step.Node)) {
		step = plan.Step{}
	}
	leaveDisk := func(ctx context.Context) error {
		return s.transferToAnyVoter(ctx, shard, group, state, freeBytes+freeBytesHysteresis)
	}
	if shard.IsMoving() && state.MatchesTarget(shard.Replicas) && !s.hasCompletedMove(shard) {
		s.startOperation(ctx, shard.ID, plan.Step{Action: "complete_move", Node: s.self}, func(ctx context.Context) error {
			return s.completeMove(ctx, shard, group)
		})
	} else if step.Action != plan.Wait {
		s.startOperation(ctx, shard.ID, step, func(ctx context.Context) error {
			if isDiskFull && leaveDisk(ctx) == nil {
				return status.Errorf(status.NotLeader, "node %s gave up shard %d for lack of disk space", s.Identity.Name, shard.ID)
			}
			return s.runStep(ctx, shard, group, state, step)
		})
	} else if isDiskFull {
		s.startOperation(ctx, shard.ID, plan.Step{Action: "leave_full_disk", Node: s.self}, leaveDisk)
	}
}

// completeMove lets the next report end the move. The map then no longer names the former voter,
// so the others must have stored that they do not need it.
func (s *Service) completeMove(ctx context.Context, shard *plan.Shard, group *multiraft.Group) error {
	err := group.StoreMembership(ctx)
	if err == nil && getGroupState(group).MatchesTarget(shard.Replicas) {
		s.completedMoves.Store(shard.ID, shard.Version)
	}
	return err
}

func (s *Service) hasCompletedMove(shard *plan.Shard) bool {
	version, _ := s.completedMoves.Load(shard.ID)
	return shard.IsMoving() && version == shard.Version
}

func isServingLeader(group *multiraft.Group) bool {
	_, err := group.GetLeaderTerm()
	return err == nil
}

func getGroupState(group *multiraft.Group) plan.Group {
	state := group.GetStatus()
	return plan.Group{Leader: state.Leader, Voters: state.Voters, Learners: state.Learners, CaughtUp: state.CaughtUp}
}

func (s *Service) iterateGroups(yield func(model.ShardID, *multiraft.Group) bool) {
	for _, shard := range s.Host.ListGroups() {
		if group := s.Host.GetGroup(shard); group != nil && !yield(shard, group) {
			return
		}
	}
}

func (s *Service) runStep(ctx context.Context, record *plan.Shard, group *multiraft.Group, state plan.Group, step plan.Step) error {
	shard := record.ID
	if current := getGroupState(group); !slices.Equal(current.Voters, state.Voters) || !slices.Equal(current.Learners, state.Learners) {
		return status.Errorf(status.Conflict, "the membership of shard %d changed before its lock was acquired", shard)
	}
	if step.Action == plan.TransferLeadership {
		err := s.transferLeadership(ctx, shard, group, step.Node, s.getRequiredFreeBytes(record), s.mayKeepLeading(record))
		if err != nil && !slices.Contains(record.Replicas, s.self) {
			return s.transferToAnyVoter(ctx, record, group, state, 0) // The move must not depend on one node.
		}
		return err
	}
	if step.Action != plan.RemoveReplica {
		if err := s.prepareReplica(ctx, step.Node, s.newReplicaRequest(shard)); err != nil {
			return err
		}
	}
	changeVoters := group.RemoveReplica
	switch step.Action {
	case plan.AddLearner:
		return group.AddLearner(ctx, step.Node)
	case plan.Promote:
		changeVoters = group.Promote
	}
	if shard == model.SystemShard {
		return changeVoters(ctx, step.Node)
	}
	if step.Action == plan.Promote && len(state.Voters) < len(record.Replicas) {
		if err := s.Copies.CheckPromotion(ctx, shard, step.Node); err != nil {
			return err
		}
		return changeVoters(ctx, step.Node)
	}
	return s.Copies.GuardMembership(ctx, shard, s.listRequiredCopies(record.Replicas, state, step), func() error { return changeVoters(ctx, step.Node) })
}

// listRequiredCopies returns the voters after step that must be copies. A promotion beyond len(target) voters omits one
// failed voter outside target: while the leader still hears it, it is not demoted, but it may never become a copy.
// Otherwise it omits a draining voter, whose disk may fail without an eviction.
func (s *Service) listRequiredCopies(target []model.NodeID, state plan.Group, step plan.Step) []model.NodeID {
	voters, view := state.GetVotersAfter(step), s.getMap()
	index := slices.IndexFunc(voters, func(voter model.NodeID) bool {
		node := view.GetNode(voter)
		return node != nil && node.Liveness != plan.Live && !slices.Contains(target, voter)
	})
	if index < 0 {
		index = slices.IndexFunc(voters, func(voter model.NodeID) bool {
			node := view.GetNode(voter)
			return node != nil && node.Draining && !slices.Contains(target, voter)
		})
	}
	if step.Action != plan.Promote || len(voters) <= len(target) || index < 0 {
		return voters
	}
	return slices.Concat(voters[:index], voters[index+1:])
}

func (s *Service) newReplicaRequest(shard model.ShardID) *replicaRequest {
	return &replicaRequest{Shard: shard, Caller: s.self, MapVersion: s.getMap().Version}
}

// prepareReplica has its own timeout, so that a node with a hung disk does not hold the shard's lock.
func (s *Service) prepareReplica(ctx context.Context, node model.NodeID, request *replicaRequest) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := prepareReplicaMethod.Call(ctx, s.Network.Peer(node), request)
	return err
}

// handlePrepareReplica succeeds if this node runs a replica of the shard and intends to keep it.
func (s *Service) handlePrepareReplica(ctx context.Context, request *replicaRequest) (*empty, error) {
	if s.getMap().Version < request.MapVersion {
		if err := s.fetchMap(ctx, s.Network.Peer(request.Caller)); err != nil {
			return nil, err
		}
	}
	unlock, err := s.lockShard(request.Shard)
	if err != nil {
		return nil, err
	}
	defer unlock()
	switch {
	case s.isStopping.Load():
		return nil, status.Errorf(status.Unavailable, "node %s is stopping", s.Identity.Name)
	case !slices.Contains(s.getMap().localShards, request.Shard):
		return nil, status.Errorf(status.Conflict, "shard %d is not assigned to node %s", request.Shard, s.Identity.Name)
	case request.WillLead && !s.hasAllExtents(request.Shard):
		return nil, status.Errorf(status.Unavailable, "node %s lacks extents of shard %d", s.Identity.Name, request.Shard)
	case s.getLeaderFreeBytes() < request.MinFreeBytes:
		return nil, status.Errorf(status.Unavailable, "node %s has less than %d free bytes", s.Identity.Name, request.MinFreeBytes)
	case request.IsOptional && s.isInMaintenance():
		return nil, status.Errorf(status.Unavailable, "node %s is in maintenance", s.Identity.Name)
	case request.IsOptional && !s.capacity.AcceptsLeadership(s.self, request.Shard): // The caller may not have heard that yet.
		return nil, status.Errorf(status.Unavailable, "node %s is too slow to lead shard %d", s.Identity.Name, request.Shard)
	}
	s.Receiver.nodeSignal.Notify()
	return &empty{}, s.joinReplica(request.Shard)
}

func (s *Service) destroyReplica(ctx context.Context, shard model.ShardID) error {
	if _, err := callLeader(ctx, s, shard, confirmRemovalMethod, s.newReplicaRequest(shard)); err != nil {
		return err
	}
	return s.Host.Remove(shard)
}

// handleConfirmRemoval succeeds if the caller stores nothing that the voters lack, and is outside the
// committed configuration before and after a quorum has stored it, which also confirms this node's leadership.
func (s *Service) handleConfirmRemoval(ctx context.Context, request *replicaRequest) (*empty, error) {
	group, _, err := s.getLedGroup(request.Shard)
	if err != nil {
		return nil, err
	}
	isMember := func() bool { return getGroupState(group).HasMember(request.Caller) }
	if !isMember() {
		if err := s.checkRedundant(ctx, group, request); err != nil {
			return nil, err
		}
		if err := group.StoreMembership(ctx); err != nil || !isMember() {
			return &empty{}, err
		}
	}
	return nil, status.Errorf(status.Conflict, "node %s is a member of shard %d", s.Directory.GetNodeName(request.Caller), request.Shard)
}

func (s *Service) checkRedundant(ctx context.Context, group *multiraft.Group, request *replicaRequest) error {
	if request.Shard == model.SystemShard {
		return nil
	}
	if err := s.Copies.CheckRedundant(ctx, request.Shard, request.Caller); err != nil {
		return err
	}
	voterCount, expectedCount := len(group.GetStatus().Voters), len(s.getMap().Shards[request.Shard].Replicas)
	if voterCount < expectedCount {
		return status.Errorf(status.Unavailable, "shard %d has %d voters, expected %d", request.Shard, voterCount, expectedCount)
	}
	return nil
}
