package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// CallRepeatableWrite is Call for a request that changes state. Once one try has had an unknown outcome,
// its only error is status.OutcomeUnknown.
func CallRepeatableWrite[Q, R any, P shardapi.Routable[Q]](ctx context.Context, r *Router, method transport.Method[Q, R], request P) (response *R, err error) {
	mayBeApplied := false
	err = r.tryLeader(ctx, request.FindShard, func(_ model.ShardID, node model.NodeID) (err error) {
		response, err = method.Call(ctx, r.network.Peer(node), request)
		mayBeApplied = mayBeApplied || status.GetCode(err) == status.OutcomeUnknown
		return err
	})
	if err != nil && mayBeApplied {
		err = status.MarkOutcomeUnknown(err)
	}
	if !status.IsRefusal(err) {
		shardapi.ReportWrite(ctx)
	}
	return response, err
}
