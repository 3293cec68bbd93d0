package multiraft

import (
	"sync"

	"gitfleet/internal/model"
)

// shardSet is safe for concurrent use. The zero value is empty.
type shardSet struct {
	mutex  sync.Mutex
	shards map[model.ShardID]struct{}
}

func (s *shardSet) add(shard model.ShardID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shards == nil {
		s.shards = map[model.ShardID]struct{}{}
	}
	s.shards[shard] = struct{}{}
}

// TakeChangedShards returns the shards whose replica has been opened or removed, or whose leader or
// membership may have changed, since the last call. The result is not nil.
func (h *Host) TakeChangedShards() map[model.ShardID]struct{} {
	h.changedShards.mutex.Lock()
	defer h.changedShards.mutex.Unlock()
	taken := h.changedShards.shards
	if h.changedShards.shards = nil; taken == nil {
		return map[model.ShardID]struct{}{}
	}
	return taken
}

// ListPeers returns the nodes that shared a group with this one at the last heartbeat, in ascending order.
func (h *Host) ListPeers() (peers []model.NodeID) {
	h.executor.submitAndWait(func() { peers = h.node.ListSharedPeers() })
	return peers
}

// HasSoleVoter reports whether this node is the only voter of some group.
func (h *Host) HasSoleVoter() (hasSoleVoter bool) {
	h.executor.submitAndWait(func() { hasSoleVoter = h.node.HasSoleVoter() })
	return hasSoleVoter
}
