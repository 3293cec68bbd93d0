package router

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// Each response to a Git read lists the leaders that the replicas of its node have seen since the previous one. A
// gateway calls a node far more often than it uses one route, so it learns of nearly every transfer before it needs
// to, without a message of its own. See journal/design/leader-changes.md.

func (r *Router) getLeaderCursor(node model.NodeID) uint64 {
	return max(r.getPeer(node).leaderCursor.Load(), shardapi.InitialLeaderCursor)
}

// applyLeaderChanges ignores a change that is older than one from another node. Of two concurrent calls the
// older can win, which costs a redirect or a repeated list.
func (r *Router) applyLeaderChanges(node model.NodeID, listed *model.LeaderChanges) {
	if listed == nil {
		return
	}
	for _, change := range listed.Changes {
		if route := r.getRoute(change.Shard); change.Term > route.leaderTerm.Load() {
			route.leaderTerm.Store(change.Term)
			route.leader.Store(uint64(change.Leader))
		}
	}
	r.getPeer(node).leaderCursor.Store(listed.Cursor)
}
