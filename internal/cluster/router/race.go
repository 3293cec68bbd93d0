package router

import (
	"context"

	"gitfleet/internal/shard/shardapi"
)

// WaitForTurn implements shardapi.Backend. It is not repeated, because another owner has no queue.
func (r *Router) WaitForTurn(ctx context.Context, call shardapi.TurnCall) {
	shard := call.FindShard(r.directory.GetShardCount())
	// After an error the caller reads out of turn, which costs at most a lost push.
	_, _ = shardapi.WaitForTurn.Call(ctx, r.network.Peer(r.getPresumedLeader(shard, r.getRoute(shard))), &call)
}
