package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

var trafficBroadcast = broadcast[actorapi.Empty, shardapi.Traffic]{
	method: newBroadcastMethod(143),
	callShard: func(ctx context.Context, node transport.Endpoint, _ model.ShardID, request *actorapi.Empty) (*shardapi.Traffic, error) {
		counters, err := shardapi.GetRequestCounters.Call(ctx, node, request)
		if err != nil {
			return nil, err
		}
		rates, err := shardapi.ListHotRepositories.Call(ctx, node, request)
		if err != nil {
			return nil, err
		}
		return &shardapi.Traffic{NodeCounters: [][]byte{counters.Data}, HotRepositories: *rates}, nil
	},
	mergeResponses: func(_ *actorapi.Empty, responses []shardapi.Traffic) (merged shardapi.Traffic) {
		for _, response := range responses {
			merged.NodeCounters = append(merged.NodeCounters, response.NodeCounters...)
			merged.HotRepositories = append(merged.HotRepositories, response.HotRepositories...).KeepHighest()
		}
		return merged
	},
}

// CollectTraffic implements shardapi.Backend.
func (r *Router) CollectTraffic(ctx context.Context, nodes []model.NodeID) (shardapi.Traffic, error) {
	// A node answers for all its shards at once, whichever the call names.
	shardsByNode := map[model.NodeID][]model.ShardID{}
	for _, node := range nodes {
		shardsByNode[node] = []model.ShardID{model.SystemShard}
	}
	run, err := trafficBroadcast.callOnce(ctx, r, shardsByNode, &actorapi.Empty{})
	if err != nil {
		return shardapi.Traffic{}, err
	}
	return run.getResponse(), nil
}
