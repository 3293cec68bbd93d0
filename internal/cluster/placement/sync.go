package placement

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// callTimeout bounds the RPCs that read a peer's memory.
const callTimeout = 3 * time.Second

// runNodeRound refreshes the cached map and reconciles the local replicas with it.
func (s *Service) runNodeRound(ctx context.Context) {
	s.updateUnsettledShards(s.getMap())
	s.restoreVoters(ctx, s.unsettled.view) // The calls below can take seconds after a failure.
	if s.stopIfDuplicate(ctx) {
		return
	}
	err := s.sendReport(ctx)
	hasPeerAnswered, isCutOff := false, false
	if err != nil {
		slog.Debug("placement report failed", "error", err)
		hasPeerAnswered = s.discoverMap(ctx)
		isCutOff = !hasPeerAnswered && s.isEveryPeerUnreachable()
	}
	if err != nil && s.stopIfDuplicate(ctx) { // An empty node has only now received the map.
		return
	}
	s.recordConnectivity(err == nil || hasPeerAnswered, isCutOff)
	s.isCutOff.Store(isCutOff)
	view := s.getMap()
	s.updateUnsettledShards(view)
	s.joinReplicas(ctx)
	if err == nil && !s.isStopping.Load() {
		s.reconcileGroups(ctx, view)
		s.openOrphanedShards(ctx, view)
		s.recordPendingRequests(ctx)
	}
	s.hasSynced.Store(true)
	if err := s.Directory.saveMap(); err != nil {
		slog.Error("cannot persist the placement map", "error", err)
	}
	s.recordReplicaMetrics()
	wait.Sleep(ctx, time.Duration(len(s.unsettled.shards))*pausePerUnsettledShard)
}

func (s *Service) sendReport(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sentAt := time.Now()
	response, err := s.deliverReport(ctx, s.buildReport())
	if err != nil {
		s.stopIfRejected(err)
		return err
	}
	if err := s.adoptRecoveries(response.Recoveries); err != nil {
		return err
	}
	s.Receiver.applyUpdate(response.Update)
	s.renewKeyLease(sentAt)
	for _, address := range s.Seeds {
		s.Network.CancelSeedDial(address)
	}
	lastReportGauge.SetToCurrentTime()
	return nil
}

func (s *Service) buildReport() *report {
	view := s.getMap()
	freeBytes := s.Shards.GetFreeBytes()
	s.isOutOfSpace.Store(freeBytes < minReadyFreeBytes)
	built := &report{
		CallerInfo:  s.getCallerInfo(),
		Retirements: view.Retirements,
		Outages:     s.leader.downTimes.listOutages(time.Now()),
		IsDamaged:   s.isDiskDamaged(),
		IsFaulty:    s.Network.GetFault() != nil || s.Host.IsLogFailing(),
	}
	built.Space = s.space.classify(freeBytes, built.IsFaulty, time.Now(), s.GracePeriod)
	for id, group := range s.iterateUnsettledGroups {
		if int(id) >= len(view.Shards) {
			break // The cached map was lost.
		}
		shard, state := &view.Shards[id], group.GetRole()
		if s.isMoveWaiting(shard, state) {
			built.WaitingShards = append(built.WaitingShards, id)
		}
		built.EpochCommits = appendEpochCommit(built.EpochCommits, view, id, group)
		if s.hasCompletedMove(shard) {
			built.CompletedMoves = append(built.CompletedMoves, shardVersion{id, shard.Version})
		}
	}
	built.Reachable, built.Unreachable = s.classifyPeers()
	return built
}

// classifyPeers returns the members of the local groups that Raft hears, and those that it does not.
// A verdict on a node outside every local group is no longer updated.
func (s *Service) classifyPeers() (reachable, unreachable []model.NodeID) {
	for _, peer := range s.Host.ListPeers() {
		switch isLive, _ := s.Receiver.peerLiveness.Load(peer); isLive {
		case true:
			reachable = append(reachable, peer)
		case false:
			unreachable = append(unreachable, peer)
		}
	}
	return reachable, unreachable
}

// isEveryPeerUnreachable is false in a cluster of one node.
func (s *Service) isEveryPeerUnreachable() bool {
	reachable, _ := s.classifyPeers()
	return len(reachable) == 0 && len(s.Directory.ListPeers()) > 0
}

// isMoveWaiting reports whether shard has no leader, or has promoted its receivers and waits for
// another replica that is down, or for extents that only such a replica has.
func (s *Service) isMoveWaiting(shard *plan.Shard, state multiraft.Status) bool {
	if state.Leader != s.self {
		// A node that returns after its repair still takes itself for a voter.
		return state.IsVoter && state.Leader == 0 && shard.HasHolder(s.self) && !slices.Contains(shard.Joining, s.self)
	}
	isAbsent := func(node model.NodeID) bool { return !slices.Contains(state.Voters, node) }
	return shard.IsMoving() && !slices.ContainsFunc(shard.Joining, isAbsent) && (slices.ContainsFunc(shard.Replicas, isAbsent) || s.isStalled(shard.ID))
}

// errBannedCaller is the result of acceptNode for a caller that lacks a recovery record and is not admitted by it.
var errBannedCaller = status.Errorf(status.Conflict, "the caller lacks a forced recovery")

// acceptNode records the address of caller. It refuses a member of another cluster, a banned disk, and with
// status.NameExists a second process of one name, which could vote twice in a Raft term.
func (s *Service) acceptNode(ctx context.Context, caller *callerInfo) error {
	identity := caller.Identity
	if clusterID := s.getMap().ClusterID; clusterID != "" && caller.ClusterID != "" && clusterID != caller.ClusterID {
		return status.Errorf(status.Conflict, "node %s belongs to cluster %s, but node %s belongs to cluster %s",
			identity.Name, caller.ClusterID, s.Identity.Name, clusterID)
	}
	if err := s.checkVersions(caller); err != nil {
		return err
	}
	if s.Directory.getRecoveries().records.findBan(identity, caller.RecoveryIDs) != nil {
		return errBannedCaller
	}
	if slices.ContainsFunc(caller.RecoveryIDs, func(id string) bool { return !s.HasRecovery(id) }) {
		s.requestExchange(identity)
	}
	if known, found := s.Directory.getIdentity(model.NewNodeID(identity.Name)); found && known.Address != identity.Address {
		if err := s.checkNameUnused(ctx, identity, known.Address); err != nil {
			return err
		}
	}
	s.Directory.recordAnnouncement(identity)
	return nil
}

// checkNameUnused fails with status.NameExists if another process with the name of identity answers at address.
func (s *Service) checkNameUnused(ctx context.Context, identity plan.Identity, address string) error {
	// A caller that gives up must not make the other process look absent.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout/3)
	defer cancel()
	other, err := describeMethod.Call(ctx, s.Network.GetUrgentSeed(address), &empty{})
	if err != nil && status.Convert(err).IsNodeFault {
		return status.Errorf(status.Unavailable, "node name %s may be in use at %s, which still votes: %v", identity.Name, address, err)
	}
	if err == nil && other.CallerInfo.Identity.Name == identity.Name && other.CallerInfo.Identity != identity {
		return status.Errorf(status.NameExists, "node name %s is in use by the running node at %s", identity.Name, address)
	}
	return nil
}

// stopIfDuplicate stops this node if another process of this name answers at this node's own address. acceptNode does
// not check that, because the placement leader would have to dial every node that restarts.
func (s *Service) stopIfDuplicate(ctx context.Context) (isDuplicate bool) {
	if node := s.getMap().GetNode(s.self); node == nil || node.Identity == s.Identity || node.Address != s.Identity.Address {
		return false
	}
	err := s.checkNameUnused(ctx, s.Identity, s.Identity.Address)
	s.stopIfRejected(err)
	return status.GetCode(err) == status.NameExists
}

func (s *Service) stopIfRejected(err error) {
	if status.GetCode(err) == status.NameExists {
		s.OnRejected(err)
	}
}

// getLedGroup returns the local group of shard if it believes itself leader, otherwise
// status.NotLeader.
func (s *Service) getLedGroup(shard model.ShardID) (group *multiraft.Group, term uint64, err error) {
	if group = s.Host.GetGroup(shard); group == nil {
		return nil, 0, status.Errorf(status.NotLeader, "node %s has no replica of shard %d", s.Identity.Name, shard)
	}
	term, err = group.GetLeaderTerm()
	return group, term, err
}

// confirmPlacementLeadership succeeds if this node leads the system shard, and its map has every update that was committed before the call.
func (s *Service) confirmPlacementLeadership(ctx context.Context) error {
	group, _, err := s.getLedGroup(model.SystemShard)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = group.ConfirmLeadership(ctx)
	return err
}

// callLeader calls an idempotent method on each replica of shard at most once, following
// leader hints, until one answers as leader.
func callLeader[Q, R any](ctx context.Context, s *Service, shard model.ShardID, method transport.Method[Q, R], request *Q) (*R, error) {
	view := s.getMap()
	var candidates, downNodes, tried []model.NodeID
	for _, node := range s.Directory.GetReplicas(shard) {
		if record := view.GetNode(node); record != nil && record.Liveness != plan.Live {
			downNodes = append(downNodes, node)
		} else {
			candidates = append(candidates, node)
		}
	}
	candidates = append(candidates, downNodes...)
	code := status.Unavailable
	for len(candidates) > 0 {
		node := candidates[0]
		if candidates = candidates[1:]; node == 0 || slices.Contains(tried, node) {
			continue
		}
		tried = append(tried, node)
		response, err := method.Call(ctx, s.Network.Peer(node), request)
		switch status.GetCode(err) {
		case status.NotLeader:
			candidates = slices.Insert(candidates, 0, model.NodeID(status.Convert(err).Leader))
		case status.OutcomeUnknown:
			code = status.OutcomeUnknown
		case status.Unavailable:
		default:
			return response, err
		}
	}
	return nil, status.Errorf(code, "no leader of shard %d answered", shard)
}
