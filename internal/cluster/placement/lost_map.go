package placement

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// If every replica of a recovered system shard is lost and the older disks serve again, a cached map of the recovery
// has a higher version than the running history. The placement leader then repeats its own map in a still later epoch.
// It needs evidence of the loss, because its own history may be the dropped one. See journal/map-of-lost-recovery.md.

const lostMapCheckInterval = 4 * wait.IdlePeriod

func (s *Service) runLostMapChecks(ctx context.Context) {
	for wait.Sleep(ctx, wait.GetAlignedDelay(lostMapCheckInterval)) {
		if _, term, err := s.getLedGroup(model.SystemShard); err == nil {
			s.replaceLostMap(ctx, s.findLatestMap(ctx, term))
		}
	}
}

// findLatestMap returns the cached map, or a newer one from one random member. It also
// asks members that send no report, because such a map may not name the placement leader.
func (s *Service) findLatestMap(ctx context.Context, term uint64) *plan.Map {
	cached := s.getMap().Map
	reports := s.leader.listReports(term, getReportTimeout(cached))
	var candidates []model.NodeID
	for _, node := range cached.Nodes {
		if received := reports[node.ID]; received == nil && !node.Removed || received != nil && received.CallerInfo.MapVersion > cached.Version {
			candidates = append(candidates, node.ID)
		}
	}
	if len(candidates) == 0 {
		return cached
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := exchangeEpochsMethod.Call(ctx, s.Network.Peer(candidates[rand.IntN(len(candidates))]), new(s.getCallerInfo()))
	if err != nil || response.Update == nil {
		return cached
	}
	return cached.Apply(response.Update)
}

// handleExchangeEpochs fetches the caller's map if that has a later epoch, and returns this node's whole map if that is newer.
func (s *Service) handleExchangeEpochs(ctx context.Context, caller *callerInfo) (*reportResponse, error) {
	switch view := s.getMap(); {
	case view.PrecedesEpochOf(caller.MapVersion) && view.ClusterID == caller.ClusterID:
		return &reportResponse{}, s.fetchMap(ctx, s.Network.Seed(caller.Identity.Address))
	case view.Version > caller.MapVersion:
		return &reportResponse{Update: view.GetChanges(0)}, nil
	default:
		return &reportResponse{}, nil
	}
}

// replaceLostMap does nothing unless other has a later epoch than the committed map, and its history is lost.
func (s *Service) replaceLostMap(ctx context.Context, other *plan.Map) {
	committed := s.Receiver.machine.Load().current.Load()
	if !s.isDroppedBy(committed, other) {
		return
	}
	group, term, err := s.getLedGroup(model.SystemShard)
	if err == nil {
		err = s.checkHistoryLost(ctx, other, term, append(slices.Clone(group.GetStatus().CaughtUp), s.self), func(id model.NodeID) bool {
			node := committed.GetNode(id)
			version, _ := s.leader.exemptions.Load(id)
			return version == other.Version || node != nil && node.Removed
		})
	}
	if err == nil {
		s.leader.updateMutex.Lock()
		defer s.leader.updateMutex.Unlock()
		err = proposeUpdate(group, term, committed.NewEpochAfter(other.Version))
	}
	if err != nil {
		slog.Debug("the map of a later epoch is not replaced", "map_version", other.Version, "error", err)
		return
	}
	slog.Warn("replaced the placement map of a lost recovery", "map_version", other.Version)
}

// checkHistoryLost succeeds if each holder of the system shard in other has no data of it, is among the followers of
// the leader of term, or is absent and exempted. No node may have a newer map, which could name other holders.
func (s *Service) checkHistoryLost(ctx context.Context, other *plan.Map, term uint64, followers []model.NodeID, isExempted func(model.NodeID) bool) error {
	holders := other.Shards[model.SystemShard].ListHolders()
	mayHaveHistory := func(answer nodeAnswer) bool {
		described, isHolder := answer.Description, slices.Contains(holders, answer.Node)
		if described == nil {
			return isHolder && !isExempted(answer.Node)
		}
		hasSystemShard := slices.ContainsFunc(described.Replicas, func(replica replicaState) bool {
			return replica.Shard == model.SystemShard && (replica.HasData || replica.Term > term) // A starting replica has applied nothing yet.
		})
		return described.CallerInfo.MapVersion > other.Version || isHolder && hasSystemShard && !slices.Contains(followers, answer.Node)
	}
	var members []model.NodeID
	for _, node := range other.Nodes {
		if !node.Removed {
			members = append(members, node.ID)
		}
	}
	for _, nodes := range [][]model.NodeID{holders, members} { // A history that still exists costs only the first calls.
		answers := s.queryNodes(ctx, other, nodes)
		if index := slices.IndexFunc(answers, mayHaveHistory); index >= 0 {
			return status.Errorf(status.Unavailable, "node %s may have the history of map version %d", other.GetNode(nodes[index]).Name, other.Version)
		}
	}
	return nil
}
