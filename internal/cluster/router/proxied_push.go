package router

import (
	"context"
	"math/rand/v2"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// The attempts of a push through `gitfleet proxy` come from a shardapi.AttemptSource. The proxy knows each of
// them before it is sent, so it can resolve the last one through another node if this one fails.

// startAttempt returns an error that ends the write if the source of ctx supplies no attempt.
func startAttempt(ctx context.Context, baseIndex uint64) (model.Attempt, error) {
	source := shardapi.FindAttemptSource(ctx)
	if source == nil {
		return model.Attempt{Nonce: rand.Uint64(), BaseIndex: baseIndex}, nil
	}
	attempt, err := source.StartAttempt(ctx, baseIndex)
	if err != nil {
		return attempt, status.Errorf(status.Overloaded, "nothing was applied: %v", err)
	}
	return attempt, nil
}

// ResolvePush implements shardapi.Backend.
func (r *Router) ResolvePush(ctx context.Context, target shardapi.Target, attempt model.Attempt) (result []byte, isApplied bool, err error) {
	// A resolution is a log entry, which a revoked token must not cause.
	if _, err := r.Get(ctx, target.AsAuxiliary()); err != nil {
		return nil, false, err
	}
	response, err := Call(ctx, r, shardapi.Resolve, &shardapi.ResolveCall{Shard: target.FindShard(r.directory.GetShardCount()), Attempt: attempt})
	if err != nil {
		return nil, false, err
	}
	return response.Result, !response.Aborted, nil
}

// GetKnownRoute returns the node that last answered for shard, and a recent base index of it. Each is 0 if there is none.
func (r *Router) GetKnownRoute(shard model.ShardID) (leader model.NodeID, baseIndex uint64) {
	route := r.routes.Load(shard)
	if route == nil {
		return 0, 0
	}
	if int64(time.Since(processStart)) < route.base.expiry.Load() {
		baseIndex = route.base.index.Load()
	}
	return model.NodeID(route.leader.Load()), baseIndex
}
