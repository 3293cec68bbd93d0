package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// callRepeatableWrite is Call for a request that changes state. If mayBeApplied is set, one try had
// an unknown outcome, so err is not a refusal whatever its code.
func callRepeatableWrite[Q, R any, P shardapi.Routable[Q]](ctx context.Context, r *Router, method transport.Method[Q, R], request P) (response *R, mayBeApplied bool, err error) {
	err = r.tryLeader(ctx, request.FindShard, func(_ model.ShardID, node model.NodeID) (err error) {
		response, err = method.Call(ctx, r.network.Peer(node), request)
		mayBeApplied = mayBeApplied || status.GetCode(err) == status.OutcomeUnknown
		return err
	})
	return response, mayBeApplied, err
}
