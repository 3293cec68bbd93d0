package router

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const broadcastConcurrency = 64

// CallEachShard runs call for every data shard and returns the first error.
func (r *Router) CallEachShard(ctx context.Context, call func(context.Context, model.ShardID) error) error {
	shardCount := r.directory.GetShardCount()
	if shardCount == 0 {
		return errNoPlacementMap
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(broadcastConcurrency)
	for index := range shardCount {
		group.Go(func() error { return call(ctx, model.ShardID(index+1)) })
	}
	return group.Wait()
}

// RevokeToken implements shardapi.Backend. A failure is a refusal only if no shard can have
// applied the revocation.
func (r *Router) RevokeToken(ctx context.Context, token model.TokenID, expiresAt int64) error {
	var mayBeApplied atomic.Bool
	revoke := func(ctx context.Context, shard model.ShardID) error {
		call := &shardapi.RevokeCall{Shard: shard, Token: token, ExpiresAt: expiresAt}
		return r.tryLeader(ctx, call.FindShard, func(_ model.ShardID, node model.NodeID) error {
			_, err := shardapi.RevokeToken.Call(ctx, r.network.Peer(node), call)
			if err == nil || status.GetCode(err) == status.OutcomeUnknown {
				mayBeApplied.Store(true)
			}
			return err
		})
	}
	var err error
	if token.Shard() == model.SystemShard {
		err = r.CallEachShard(ctx, revoke)
	} else {
		err = revoke(ctx, token.Shard())
	}
	if err != nil && mayBeApplied.Load() {
		return status.Errorf(status.OutcomeUnknown, "token %s may be revoked for some repositories only; repeat the request: %v", token, err)
	}
	return err
}

// ListHotRepositories implements shardapi.Backend. Nodes that do not answer are left out.
func (r *Router) ListHotRepositories(ctx context.Context) []shardapi.RepoRate {
	parts := shardapi.ListHotRepositories.CallEach(ctx, r.network, r.directory.ListLiveNodes(), &actorapi.Empty{})
	return slices.Concat(parts...).KeepHighest()
}
