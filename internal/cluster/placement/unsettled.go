package placement

import (
	"maps"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// pausePerUnsettledShard follows a round. It is several times what the round spends on a shard.
const pausePerUnsettledShard = 25 * time.Microsecond

// unsettledShards limits a round of the node loop to the shards that may need a step or a line in the report.
// A settled shard stays so until its record in the map changes, the leader or membership of its group, or the liveness of a peer.
type unsettledShards struct {
	// view and livenessChangeCount are those of the last update.
	view                *mapView
	livenessChangeCount uint64
	// shards is in ascending order.
	shards []model.ShardID
}

// updateUnsettledShards belongs to the node loop, like the functions that read its result.
func (s *Service) updateUnsettledShards(view *mapView) {
	u, candidates := &s.unsettled, s.Host.TakeChangedShards()
	for _, shard := range u.shards {
		candidates[shard] = struct{}{}
	}
	if count := s.Receiver.livenessChangeCount.Load(); count != u.livenessChangeCount {
		u.view, u.livenessChangeCount = nil, count
	}
	for index := 0; view != u.view && index < len(view.Shards); index++ {
		if u.view == nil || index >= len(u.view.Shards) || u.view.Shards[index].Version != view.Shards[index].Version {
			candidates[model.ShardID(index)] = struct{}{}
		}
	}
	maps.DeleteFunc(candidates, func(shard model.ShardID, _ struct{}) bool { return s.isSettled(view, shard) })
	u.view, u.shards = view, slices.Sorted(maps.Keys(candidates))
}

func (s *Service) isSettled(view *mapView, id model.ShardID) bool {
	group := s.Host.GetGroup(id)
	if int(id) >= len(view.Shards) {
		return group == nil
	}
	shard := &view.Shards[id]
	if isHolder := shard.HasHolder(s.self); group == nil || !isHolder {
		return group == nil && !isHolder
	}
	state := group.GetRole()
	if shard.IsMoving() || state.Leader == 0 || state.Recovering {
		return false
	}
	if state.Leader != s.self {
		return true
	}
	// No step is possible while each learner is a lost voter, or the preferred leader is one.
	mayCatchUp := func(learner model.NodeID) bool {
		isLive, _ := s.Receiver.peerLiveness.Load(learner)
		return isLive != false
	}
	return model.GetRecoveryEpoch(state.Term) <= view.GetShardEpoch(id) && !slices.ContainsFunc(state.Learners, mayCatchUp) &&
		plan.Group{Voters: slices.Concat(state.Voters, state.Learners)}.MatchesTarget(shard.Replicas) &&
		(shard.Replicas[0] == s.self || slices.Contains(state.Learners, shard.Replicas[0]))
}

func (s *Service) iterateUnsettledGroups(yield func(model.ShardID, *multiraft.Group) bool) {
	for _, shard := range s.unsettled.shards {
		if group := s.Host.GetGroup(shard); group != nil && !yield(shard, group) {
			return
		}
	}
}

// iterateUnsettledLocalShards yields the unsettled shards that the map assigns to this node.
func (s *Service) iterateUnsettledLocalShards(yield func(*plan.Shard) bool) {
	view := s.unsettled.view
	for _, id := range s.unsettled.shards {
		if int(id) < len(view.Shards) && view.Shards[id].HasHolder(s.self) && !yield(&view.Shards[id]) {
			return
		}
	}
}

// countLedMoves returns the number of moving shards that this node leads.
func (s *Service) countLedMoves() (count int) {
	for shard := range s.iterateUnsettledLocalShards {
		if group := s.Host.GetGroup(shard.ID); shard.IsMoving() && group != nil && isServingLeader(group) {
			count++
		}
	}
	return count
}
