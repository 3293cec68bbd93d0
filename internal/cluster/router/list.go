package router

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// incompleteListTimeout is how long a listing that may omit shards waits for them. It covers a failover.
const incompleteListTimeout = 3 * time.Second

var listBroadcast = broadcast[listRound, shardapi.Repositories]{
	method: newBroadcastMethod(141),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, round *listRound) (*shardapi.Repositories, error) {
		call := round.Call
		call.Shards = []model.ShardID{shard}
		return shardapi.List.Call(ctx, leader, &call)
	},
	callBatch: func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, round *listRound) (*shardapi.Repositories, error) {
		call := round.Call
		call.Shards, call.PageSize = shards, round.PageSize
		return shardapi.ListEachShard.Call(ctx, leader, &call)
	},
	mergeResponses: mergePages,
}

func mergePages(round *listRound, pages []shardapi.Repositories) shardapi.Repositories {
	page := slices.Concat(pages...)
	slices.SortFunc(page, func(a, b *model.Repository) int { return strings.Compare(a.Name, b.Name) })
	page = slices.CompactFunc(page, func(a, b *model.Repository) bool { return a.Name == b.Name })
	return page[:min(len(page), round.PageSize)]
}

// List implements shardapi.Backend. Names are spread evenly, so each shard is asked for a little
// more than its share of the page, and again only while it may hold further names of the page.
func (r *Router) List(ctx context.Context, request shardapi.ListRequest) (*shardapi.ListPage, error) {
	shards := listDataShards(r.directory)
	share := float64(request.Limit) / float64(max(len(shards), 1))
	round := &listRound{Call: shardapi.ListCall{Token: request.Token, TokenFamily: request.TokenFamily, Prefix: request.Prefix, AfterName: request.AfterName, Labels: request.Labels}, PageSize: request.Limit}
	round.Call.IncludesRestorable = request.IncludesRestorable
	page := &shardapi.ListPage{}
	for shardLimit := int(share+3*math.Sqrt(share)) + 3; ; shardLimit *= 4 {
		round.Call.Limit = min(shardLimit, request.Limit)
		part, err := r.listShards(ctx, shards, round, request.AllowsIncomplete)
		if err != nil {
			return nil, err
		}
		page.Repositories = mergePages(round, []shardapi.Repositories{page.Repositories, part.Repositories})
		page.UnavailableShards = append(page.UnavailableShards, part.UnavailableShards...)
		shards = round.listTruncatedShards(part.Repositories)
		if len(shards) == 0 || shardLimit >= request.Limit {
			slices.Sort(page.UnavailableShards)
			return page, nil
		}
	}
}

// listTruncatedShards returns the shards whose last allowed repository is within page.
func (round *listRound) listTruncatedShards(page shardapi.Repositories) (shards []model.ShardID) {
	counts := map[model.ShardID]int{}
	for _, repository := range page {
		shard := repository.State.ID.Shard()
		counts[shard]++
		if counts[shard] == round.Call.Limit {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (r *Router) listShards(ctx context.Context, shards []model.ShardID, round *listRound, allowsIncomplete bool) (page shardapi.ListPage, err error) {
	if !allowsIncomplete {
		page.Repositories, err = listBroadcast.callShards(ctx, r, shards, round)
		return page, err
	}
	treeContext, cancelTree := context.WithTimeout(ctx, incompleteListTimeout)
	defer cancelTree()
	run, err := listBroadcast.callOnce(treeContext, r, r.groupByLeader(shards), round)
	if err != nil {
		return page, err
	}
	var mutex sync.Mutex
	err = run.retryFailedShards(ctx, func(ctx context.Context, shard model.ShardID) error {
		retryContext, cancelRetry := context.WithTimeout(ctx, incompleteListTimeout)
		defer cancelRetry()
		if err := run.retryShard(retryContext, r, shard); status.GetCode(err) != status.Unavailable || ctx.Err() != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		page.UnavailableShards = append(page.UnavailableShards, shard)
		return nil
	})
	page.Repositories = run.getResponse()
	return page, err
}
