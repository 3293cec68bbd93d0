package multiraft

import (
	"sync"

	"gitfleet/internal/model"
)

// shardCounter is safe for concurrent use. The zero value has no counts.
type shardCounter struct {
	mutex  sync.Mutex
	counts map[model.ShardID]int
}

func (c *shardCounter) add(shard model.ShardID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[model.ShardID]int{}
	}
	c.counts[shard]++
}

// TakeRequestCounts returns the proposals and confirmed reads of each shard since the last call.
func (h *Host) TakeRequestCounts() (counts map[model.ShardID]int) {
	h.requestCounts.mutex.Lock()
	defer h.requestCounts.mutex.Unlock()
	counts, h.requestCounts.counts = h.requestCounts.counts, nil
	return counts
}
