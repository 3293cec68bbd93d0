package kernel

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// Feature attaches the state of one package to every Shard of a Node. L is that package's leader type: a Leader
// together with that state.
type Feature[L any] struct {
	*Node
	index int
}

// AddFeature precedes the first OpenShard. open creates the feature's state for a shard, and returns the function
// that joins it with a Leader of that shard.
func AddFeature[L any](n *Node, open func(*Shard) func(Leader) L) Feature[L] {
	n.openFeatures = append(n.openFeatures, func(s *Shard) any { return open(s) })
	return Feature[L]{n, len(n.openFeatures) - 1}
}

// Bind returns the feature's leader for the shard and term of l.
func (f Feature[L]) Bind(l Leader) L { return l.bindings[f.index].(func(Leader) L)(l) }

// FindLeader is Node.FindLeader followed by Bind.
func (f Feature[L]) FindLeader(findShard func(shardCount int) model.ShardID) (bound L, err error) {
	l, err := f.Node.FindLeader(findShard)
	if err != nil {
		return bound, err
	}
	return f.Bind(l), nil
}

// GetShardLeader is Node.GetShardLeader followed by Bind.
func (f Feature[L]) GetShardLeader(shard model.ShardID) (L, error) {
	return f.FindLeader(func(int) model.ShardID { return shard })
}

// Handle serves method where this node leads the request's shard. See WriteProgress for its errors.
func Handle[L, Q, R any, P shardapi.Routable[Q]](f Feature[L], method transport.Method[Q, R], handle func(L, context.Context, P) (*R, error)) {
	method.Handle(f.Config.Network.Mux(), bindToLeader(f, func(owner Leader, ctx context.Context, request P) (*R, error) {
		write := new(WriteProgress)
		owner.Writes = []*WriteProgress{write}
		response, err := handle(f.Bind(owner), ctx, request)
		return response, write.convertError(err)
	}))
}

// HandleInline is Handle with transport.Method.HandleInlineUntilWait, for a read. handle reaches the catalog only through
// ViewCatalog and workers only through RunOnWorker, which call transport.EndInline as needed.
func HandleInline[L, Q, R any, P shardapi.Routable[Q]](f Feature[L], method transport.Method[Q, R], handle func(L, context.Context, P) (*R, error)) {
	method.HandleInlineUntilWait(f.Config.Network.Mux(), bindToLeader(f, func(owner Leader, ctx context.Context, request P) (*R, error) {
		return handle(f.Bind(owner), ctx, request)
	}))
}

func bindToLeader[L, Q, R any, P shardapi.Routable[Q]](f Feature[L], handle func(Leader, context.Context, P) (*R, error)) func(context.Context, *Q) (*R, error) {
	return func(ctx context.Context, request *Q) (*R, error) {
		owner, err := f.findLeaderOfAnyEpoch(P(request).FindShard)
		if err == nil && !owner.hasEnteredEpoch() {
			transport.EndInline(ctx)
			err = owner.EnterEpoch()
		}
		if err != nil {
			return nil, err
		}
		return handle(owner, ctx, request)
	}
}
