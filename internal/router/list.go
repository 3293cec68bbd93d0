package router

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shardapi"
)

// List implements shardapi.Backend with one call for each node that leads shards.
func (r *Router) List(ctx context.Context, token model.TokenID, prefix, afterName string, limit int) (shardapi.Repositories, error) {
	call := shardapi.ListCall{Token: token, Prefix: prefix, AfterName: afterName, Limit: limit}
	shardsByLeader := map[model.NodeID][]model.ShardID{}
	for index := range r.directory.GetShardCount() {
		shard := model.ShardID(index + 1)
		leader := r.getPresumedLeader(shard, r.getRoute(shard))
		call.Shards, shardsByLeader[leader] = append(call.Shards, shard), append(shardsByLeader[leader], shard)
	}
	if len(call.Shards) == 0 {
		return nil, errNoPlacementMap
	}
	return r.listGroups(ctx, &call, slices.Collect(maps.Values(shardsByLeader)))
}

func (r *Router) listGroups(ctx context.Context, call *shardapi.ListCall, groups [][]model.ShardID) (shardapi.Repositories, error) {
	return call.MergeParts(groups, func(calls []shardapi.ListCall) ([]shardapi.Repositories, error) {
		parts := make([]shardapi.Repositories, len(calls))
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(broadcastConcurrency)
		for index := range calls {
			tasks.Go(func() (err error) {
				parts[index], err = r.listOnLeader(ctx, &calls[index])
				return err
			})
		}
		return parts, tasks.Wait()
	})
}

// listOnLeader sends call to the presumed leader of its shards. If that node does not lead them
// all, each shard is called separately, which also corrects the routes.
func (r *Router) listOnLeader(ctx context.Context, call *shardapi.ListCall) (_ shardapi.Repositories, err error) {
	var part *shardapi.Repositories
	if first := call.Shards[0]; len(call.Shards) == 1 {
		part, err = Call(ctx, r, shardapi.List, call)
	} else {
		part, err = shardapi.List.Call(ctx, r.network.Peer(r.getPresumedLeader(first, r.getRoute(first))), call)
		if getRetryableFailure(err) != nil {
			return r.listGroups(ctx, call, call.SplitShards())
		}
	}
	if err != nil {
		return nil, err
	}
	return *part, nil
}
