package placement

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// callTimeout bounds the RPCs that read a peer's memory.
const callTimeout = 3 * time.Second

var discoveryWarning = rate.Sometimes{Interval: 30 * time.Second}

// runNodeRound refreshes the cached map and reconciles the local replicas with it.
func (s *Service) runNodeRound(ctx context.Context) {
	err := s.sendReport(ctx)
	if err != nil {
		slog.Debug("placement report failed", "error", err)
		s.discoverMap(ctx)
	}
	view := s.getMap()
	s.joinReplicas(ctx, view)
	if err == nil && !s.isStopping.Load() {
		s.reconcileGroups(ctx, view)
		s.openOrphanedShards(ctx, view)
	} else {
		s.restoreVoters(ctx, view)
	}
	s.hasSynced.Store(true)
	if err := s.Directory.saveMap(); err != nil {
		slog.Error("cannot persist the placement map", "error", err)
	}
	s.recordReplicaMetrics(view)
}

func (s *Service) sendReport(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := callLeader(ctx, s, model.SystemShard, reportMethod, s.buildReport())
	if err != nil {
		s.stopIfRejected(err)
		return err
	}
	s.Receiver.applyUpdate(response.Update)
	lastReportGauge.SetToCurrentTime()
	return nil
}

func (s *Service) buildReport() *report {
	view := s.getMap()
	freeBytes := s.Shards.GetFreeBytes()
	s.isOutOfSpace.Store(freeBytes < minReadyFreeBytes)
	built := &report{
		CallerInfo: s.getCallerInfo(), Space: s.space.classify(freeBytes, time.Now(), s.GracePeriod),
		IsFaulty: s.Network.GetFault() != nil || s.Host.IsLogFailing(),
	}
	var peers []model.NodeID
	for id, group := range s.iterateGroups {
		if int(id) >= len(view.Shards) {
			break // The cached map was lost.
		}
		shard, state := &view.Shards[id], group.GetStatus()
		if s.isMoveWaiting(shard, state) {
			built.WaitingShards = append(built.WaitingShards, id)
		}
		if shard.HasHolder(s.self) {
			// A verdict on a node outside every local group is no longer updated.
			peers = append(append(peers, state.Voters...), state.Learners...)
		}
		if s.hasCompletedMove(shard) {
			built.CompletedMoves = append(built.CompletedMoves, shardVersion{id, shard.Version})
		}
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		switch isLive, _ := s.Receiver.peerLiveness.Load(peer); isLive {
		case true:
			built.Reachable = append(built.Reachable, peer)
		case false:
			built.Unreachable = append(built.Unreachable, peer)
		}
	}
	return built
}

// isMoveWaiting reports whether shard has no leader, or has promoted its receivers and waits for
// another replica that is down, or for extents that only such a replica has.
func (s *Service) isMoveWaiting(shard *plan.Shard, state multiraft.Status) bool {
	if state.Leader != s.self {
		return state.IsVoter && state.Leader == 0
	}
	isAbsent := func(node model.NodeID) bool { return !slices.Contains(state.Voters, node) }
	return shard.IsMoving() && !slices.ContainsFunc(shard.Joining, isAbsent) && (slices.ContainsFunc(shard.Replicas, isAbsent) || s.isStalled(shard.ID))
}

// discoverMap exchanges maps and addresses with the seeds and with one replica peer.
func (s *Service) discoverMap(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var endpoints []transport.Endpoint
	for _, address := range s.Seeds {
		if address != s.Identity.Address {
			endpoints = append(endpoints, s.Network.Seed(address))
		}
	}
	view := s.getMap()
	peers := view.liveNodes
	if len(view.localShards) > 0 {
		peers = view.Shards[view.localShards[rand.IntN(len(view.localShards))]].ListHolders()
	}
	if len(peers) > 0 {
		endpoints = append(endpoints, s.Network.Peer(peers[rand.IntN(len(peers))]))
	}
	failures := make([]error, len(endpoints))
	var calls sync.WaitGroup
	for i, endpoint := range endpoints {
		calls.Go(func() { failures[i] = s.fetchMap(ctx, endpoint) })
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil && time.Since(time.Unix(0, s.Identity.StartedAt)) > callTimeout && !s.isStopping.Load() {
		discoveryWarning.Do(func() { slog.Warn("no placement leader is reachable", "error", err) })
	}
}

// fetchMap announces this node to endpoint and adopts what it knows.
func (s *Service) fetchMap(ctx context.Context, endpoint transport.Endpoint) error {
	response, err := discoverMethod.Call(ctx, endpoint, new(s.getCallerInfo()))
	if err != nil {
		s.stopIfRejected(err)
		return err
	}
	for _, identity := range response.Announced {
		s.Directory.recordAnnouncement(identity)
	}
	if response.Update == nil {
		return nil
	}
	if err := s.activatePreparedMap(response.Update.ClusterID); err != nil {
		return err
	}
	s.Receiver.applyUpdate(response.Update)
	s.Receiver.nodeSignal.Notify()
	return nil
}

func (s *Service) handleDiscover(ctx context.Context, caller *callerInfo) (*discoverResponse, error) {
	if err := s.admitNode(ctx, caller); err != nil {
		return nil, err
	}
	view := s.getMap()
	if view.Version == 0 {
		return &discoverResponse{}, nil
	}
	return &discoverResponse{Update: view.GetChanges(caller.MapVersion), Announced: s.Directory.listAnnouncements()}, nil
}

// admitNode records the address of caller. It refuses a member of another cluster, and with
// status.NameExists a second process of one name, which could vote twice in a Raft term.
func (s *Service) admitNode(ctx context.Context, caller *callerInfo) error {
	identity := caller.Identity
	if clusterID := s.getMap().ClusterID; clusterID != "" && caller.ClusterID != "" && clusterID != caller.ClusterID {
		return status.Errorf(status.Conflict, "node %s belongs to cluster %s, but node %s belongs to cluster %s",
			identity.Name, caller.ClusterID, s.Identity.Name, clusterID)
	}
	if err := s.checkVersions(caller); err != nil {
		return err
	}
	if known, found := s.Directory.getIdentity(model.NewNodeID(identity.Name)); found && known.Address != identity.Address {
		// A caller that gives up must not make the other process look absent.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout/3)
		defer cancel()
		other, err := describeMethod.Call(ctx, s.Network.Seed(known.Address), &empty{})
		if err != nil && status.Convert(err).IsNodeFault {
			return status.Errorf(status.Unavailable, "node name %s may be in use at %s, which still votes: %v", identity.Name, known.Address, err)
		}
		if err == nil && other.CallerInfo.Identity.Name == identity.Name && other.CallerInfo.Identity != identity {
			return status.Errorf(status.NameExists, "node name %s is in use by the running node at %s", identity.Name, known.Address)
		}
	}
	s.Directory.recordAnnouncement(identity)
	return nil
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
