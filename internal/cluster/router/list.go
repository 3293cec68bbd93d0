package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// incompleteListTimeout is how long a listing that may omit a shard waits for it. It covers a failover.
const incompleteListTimeout = 3 * time.Second

// listing is one page of a listing in progress.
type listing struct {
	*Router
	allowsIncomplete bool

	mutex       sync.Mutex
	unavailable []model.ShardID
}

// List implements shardapi.Backend with one call for each node that leads shards.
func (r *Router) List(ctx context.Context, request shardapi.ListRequest) (*shardapi.ListPage, error) {
	call := shardapi.ListCall{Token: request.Token, Prefix: request.Prefix, AfterName: request.AfterName, Limit: request.Limit}
	shardsByLeader := map[model.NodeID][]model.ShardID{}
	for index := range r.directory.GetShardCount() {
		shard := model.ShardID(index + 1)
		leader := r.getPresumedLeader(shard, r.getRoute(shard))
		call.Shards, shardsByLeader[leader] = append(call.Shards, shard), append(shardsByLeader[leader], shard)
	}
	if len(call.Shards) == 0 {
		return nil, errNoPlacementMap
	}
	l := &listing{Router: r, allowsIncomplete: request.AllowsIncomplete}
	repositories, err := l.listGroups(ctx, &call, slices.Collect(maps.Values(shardsByLeader)))
	if err != nil {
		return nil, err
	}
	slices.Sort(l.unavailable)
	return &shardapi.ListPage{Repositories: repositories, UnavailableShards: slices.Compact(l.unavailable)}, nil
}

func (l *listing) listGroups(ctx context.Context, call *shardapi.ListCall, groups [][]model.ShardID) (shardapi.Repositories, error) {
	return call.MergeParts(groups, func(calls []shardapi.ListCall) ([]shardapi.Repositories, error) {
		parts := make([]shardapi.Repositories, len(calls))
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(broadcastConcurrency)
		for index := range calls {
			tasks.Go(func() (err error) {
				parts[index], err = l.listOnLeader(ctx, &calls[index])
				return err
			})
		}
		return parts, tasks.Wait()
	})
}

// listOnLeader sends call to the presumed leader of its shards. If that node does not lead them
// all, each shard is called separately, which also corrects the routes.
func (l *listing) listOnLeader(ctx context.Context, call *shardapi.ListCall) (shardapi.Repositories, error) {
	first := call.Shards[0]
	if len(call.Shards) == 1 {
		return l.listShard(ctx, call)
	}
	part, err := shardapi.List.Call(ctx, l.network.Peer(l.getPresumedLeader(first, l.getRoute(first))), call)
	if getRetryableFailure(err) != nil {
		return l.listGroups(ctx, call, call.SplitShards())
	}
	if err != nil {
		return nil, err
	}
	return *part, nil
}

func (l *listing) listShard(ctx context.Context, call *shardapi.ListCall) (shardapi.Repositories, error) {
	callContext := ctx
	if l.allowsIncomplete {
		var cancel context.CancelFunc
		callContext, cancel = context.WithTimeout(ctx, incompleteListTimeout)
		defer cancel()
	}
	part, err := Call(callContext, l.Router, shardapi.List, call)
	if err == nil {
		return *part, nil
	}
	if !l.allowsIncomplete || status.GetCode(err) != status.Unavailable || ctx.Err() != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unavailable = append(l.unavailable, call.Shards[0])
	return nil, nil
}
