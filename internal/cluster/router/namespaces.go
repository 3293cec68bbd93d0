package router

import (
	"cmp"
	"context"
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

var usageBroadcast = broadcast[shardapi.UsageCall, shardapi.Usage]{
	method: newBroadcastMethod(203),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, template *shardapi.UsageCall) (*shardapi.Usage, error) {
		call := *template
		call.Shard = shard
		return shardapi.GetUsage.Call(ctx, leader, &call)
	},
	callBatch: func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, template *shardapi.UsageCall) (*shardapi.Usage, error) {
		call := *template
		call.Shards = shards
		return shardapi.GetUsageOfShards.Call(ctx, leader, &call)
	},
	mergeResponses: func(_ *shardapi.UsageCall, parts []shardapi.Usage) (total shardapi.Usage) {
		for _, part := range parts {
			total.AddCounters(part.GetCounters())
			total.Positions = append(total.Positions, part.Positions...)
		}
		return total
	},
}

// GetUsage implements shardapi.Backend.
func (r *Router) GetUsage(ctx context.Context, call *shardapi.UsageCall) (shardapi.Usage, error) {
	usage, err := usageBroadcast.callShards(ctx, r, listDataShards(r.directory), call)
	slices.SortFunc(usage.Positions, func(a, b shardapi.ShardPosition) int { return compareShard(a, b.Shard) })
	return usage, err
}

func compareShard(position shardapi.ShardPosition, shard model.ShardID) int {
	return cmp.Compare(position.Shard, shard)
}

var deletionBroadcast = broadcast[shardapi.DeletionCall, shardapi.DeletionResult]{
	method: newBroadcastMethod(209),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, template *shardapi.DeletionCall) (*shardapi.DeletionResult, error) {
		return deleteInShards(ctx, leader, []model.ShardID{shard}, template)
	},
	callBatch: deleteInShards,
	mergeResponses: func(_ *shardapi.DeletionCall, parts []shardapi.DeletionResult) (total shardapi.DeletionResult) {
		for _, part := range parts {
			total.Add(part)
		}
		return total
	},
}

func deleteInShards(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, template *shardapi.DeletionCall) (*shardapi.DeletionResult, error) {
	call := *template
	call.Positions = nil
	for _, shard := range shards {
		if index, found := slices.BinarySearchFunc(template.Positions, shard, compareShard); found {
			call.Positions = append(call.Positions, template.Positions[index])
		}
	}
	return shardapi.DeleteNamespace.Call(ctx, leader, &call)
}

// DeleteNamespace implements shardapi.Backend.
func (r *Router) DeleteNamespace(ctx context.Context, call *shardapi.DeletionCall) (shardapi.DeletionResult, error) {
	shards := make([]model.ShardID, len(call.Positions))
	for index, position := range call.Positions {
		shards[index] = position.Shard
	}
	return deletionBroadcast.callShards(ctx, r, shards, call)
}

// ReadFeed implements shardapi.Backend.
func (r *Router) ReadFeed(ctx context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	return Call(ctx, r, shardapi.ReadFeed, call)
}
