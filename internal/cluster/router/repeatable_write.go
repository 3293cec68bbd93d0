package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// callRepeatableWrite is Call for a request that changes state. Once one try has had an unknown outcome,
// its only error is status.OutcomeUnknown.
func callRepeatableWrite[Q, R any, P shardapi.Routable[Q]](ctx context.Context, r *Router, method transport.Method[Q, R], request P) (response *R, err error) {
	mayBeApplied := false
	err = r.tryLeader(ctx, request.FindShard, func(_ model.ShardID, node model.NodeID) (err error) {
		response, err = method.Call(ctx, r.network.Peer(node), request)
		mayBeApplied = mayBeApplied || status.GetCode(err) == status.OutcomeUnknown
		return err
	})
	if err != nil && mayBeApplied {
		return nil, status.Errorf(status.OutcomeUnknown, "the request may or may not be applied; repeat it: %v", err)
	}
	return response, err
}
