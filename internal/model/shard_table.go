package model

import (
	"fmt"
	"sync/atomic"
)

const (
	// MaxShardCount keeps the whole placement map within one log entry and one RPC.
	MaxShardCount = 32768

	shardPageLength = 256
)

//msgp:ignore ShardTable

// ShardTable is a sync.Map from shards to pointers, for the tables that every request reads. A lookup misses
// the CPU's cache once, and that of a sync.Map several times. The zero value is empty.
type ShardTable[V any] struct {
	pages [MaxShardCount/shardPageLength + 1]atomic.Pointer[[shardPageLength]atomic.Pointer[V]]
}

// Load returns nil if shard has no value. It accepts any id.
func (t *ShardTable[V]) Load(shard ShardID) *V {
	if shard > MaxShardCount {
		return nil
	}
	page := t.pages[shard/shardPageLength].Load()
	if page == nil {
		return nil
	}
	return page[shard%shardPageLength].Load()
}

// GetSlot returns the element of shard, in which nil means no value. shard must not exceed MaxShardCount.
func (t *ShardTable[V]) GetSlot(shard ShardID) *atomic.Pointer[V] {
	if shard > MaxShardCount {
		panic(fmt.Sprintf("shard %d exceeds the limit of %d", shard, MaxShardCount))
	}
	page := &t.pages[shard/shardPageLength]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new([shardPageLength]atomic.Pointer[V]))
	}
	return &page.Load()[shard%shardPageLength]
}

// Range yields the values in ascending order of their shards.
func (t *ShardTable[V]) Range(yield func(ShardID, *V) bool) {
	for pageIndex := range t.pages {
		page := t.pages[pageIndex].Load()
		for index := 0; page != nil && index < shardPageLength; index++ {
			if value := page[index].Load(); value != nil && !yield(ShardID(pageIndex*shardPageLength+index), value) {
				return
			}
		}
	}
}
