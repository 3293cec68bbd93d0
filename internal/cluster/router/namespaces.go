package router

import (
	"context"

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
	mergeResponses: func(_ *shardapi.UsageCall, parts []shardapi.Usage) (total shardapi.Usage) {
		for _, part := range parts {
			total.Live.Add(part.Live)
			total.Restorable.Add(part.Restorable)
			total.DeletedAncestors.Add(part.DeletedAncestors)
		}
		return total
	},
}

// GetUsage implements shardapi.Backend.
func (r *Router) GetUsage(ctx context.Context, namespace string, token, tokenFamily model.TokenID) (shardapi.Usage, error) {
	return usageBroadcast.callShards(ctx, r, listDataShards(r.directory), &shardapi.UsageCall{Namespace: namespace, Token: token, TokenFamily: tokenFamily})
}

// ReadFeed implements shardapi.Backend.
func (r *Router) ReadFeed(ctx context.Context, call *shardapi.FeedCall) (*shardapi.FeedPage, error) {
	return Call(ctx, r, shardapi.ReadFeed, call)
}
