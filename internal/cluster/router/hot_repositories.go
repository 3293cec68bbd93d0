package router

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

var hotRepositoriesBroadcast = broadcast[actorapi.Empty, shardapi.RepoRates]{
	method: newBroadcastMethod(143),
	callShard: func(ctx context.Context, leader transport.Endpoint, _ model.ShardID, request *actorapi.Empty) (*shardapi.RepoRates, error) {
		return shardapi.ListHotRepositories.Call(ctx, leader, request)
	},
	mergeResponses: func(_ *actorapi.Empty, responses []shardapi.RepoRates) shardapi.RepoRates {
		return slices.Concat(responses...).KeepHighest()
	},
}

// ListHotRepositories implements shardapi.Backend. Nodes that do not answer are left out.
func (r *Router) ListHotRepositories(ctx context.Context) []shardapi.RepoRate {
	// A node answers for all its shards at once, whichever the call names.
	shardsByNode := map[model.NodeID][]model.ShardID{}
	for _, node := range r.directory.ListLiveNodes() {
		shardsByNode[node] = []model.ShardID{model.SystemShard}
	}
	run, err := hotRepositoriesBroadcast.callOnce(ctx, r, shardsByNode, &actorapi.Empty{})
	if err != nil {
		return nil
	}
	return run.getResponse()
}
