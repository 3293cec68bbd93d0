package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// objectSearchTimeout bounds one page. It exceeds the time after which an owner returns its partial result.
const objectSearchTimeout = 20 * time.Second

// SearchObjects implements shardapi.Backend.
func (r *Router) SearchObjects(ctx context.Context, call shardapi.ObjectSearchCall) (total shardapi.ObjectSearchResult) {
	ctx, cancel := context.WithTimeout(ctx, objectSearchTimeout)
	defer cancel()
	namesByShard := map[model.ShardID][]string{}
	for _, name := range call.Names {
		shard := model.FindShard(name, r.directory.GetShardCount())
		namesByShard[shard] = append(namesByShard[shard], name)
	}
	var mutex sync.Mutex
	_ = callConcurrently(ctx, slices.Collect(maps.Keys(namesByShard)), directCallConcurrency, func(ctx context.Context, shard model.ShardID) error {
		part := call
		part.Names = namesByShard[shard]
		result, err := Call(ctx, r, shardapi.SearchObjects, &part)
		if err != nil {
			result = &shardapi.ObjectSearchResult{Unsearched: part.Names}
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.Holders = append(total.Holders, result.Holders...)
		total.Unsearched = append(total.Unsearched, result.Unsearched...)
		return nil // The failure of one shard must not cancel the others.
	})
	shardapi.SortReferences(total.Holders)
	slices.Sort(total.Unsearched)
	return total
}
