package placement

import (
	"maps"
	"slices"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// unsettledShards limits a round of the node loop to the shards that may need a step or a line in the report.
// A settled shard stays so until its record in the map changes, or the leader or membership of its group.
type unsettledShards struct {
	// view is the map of the last update.
	view *mapView
	// shards is in ascending order.
	shards []model.ShardID
}

// updateUnsettledShards belongs to the node loop, like the functions that read its result.
func (s *Service) updateUnsettledShards(view *mapView) {
	u, candidates := &s.unsettled, s.Host.TakeChangedShards()
	for _, shard := range u.shards {
		candidates[shard] = struct{}{}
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
	state := group.GetStatus()
	if shard.IsMoving() || state.Leader == 0 || state.Recovering {
		return false
	}
	return state.Leader != s.self || shard.Replicas[0] == s.self && model.GetRecoveryEpoch(state.Term) <= view.GetShardEpoch(id) &&
		plan.Group{Voters: state.Voters, Learners: state.Learners}.MatchesTarget(shard.Replicas)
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
