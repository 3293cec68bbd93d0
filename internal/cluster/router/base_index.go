package router

import (
	"context"
	"sync/atomic"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// An unanswered attempt can be resolved only while its shard retains the attempt records that
// follow its base index, which is normally for at least a minute. maxBaseAge leaves time for a failover.
// A wrong clock costs a round trip or a 504, never a wrong result.
const maxBaseAge = 30 * time.Second

var processStart = time.Now()

// baseIndex is the last committed index that a leader of the shard has reported.
type baseIndex struct {
	index atomic.Uint64
	// expiry is a duration since processStart.
	expiry atomic.Int64
}

func (b *baseIndex) setIndex(index uint64) {
	b.index.Store(index)
	b.expiry.Store(int64(time.Since(processStart) + maxBaseAge))
}

// getBaseIndex returns the base of a new attempt. It asks leader if the known one is older than
// maxBaseAge, which the advertisement before a push prevents.
func (r *Router) getBaseIndex(ctx context.Context, shard model.ShardID, leader model.NodeID) (uint64, error) {
	base := &r.getRoute(shard).base
	if int64(time.Since(processStart)) >= base.expiry.Load() {
		response, err := shardapi.GetBaseIndex.Call(ctx, r.network.Peer(leader), &shardapi.ResolveCall{Shard: shard})
		if err != nil {
			return 0, err
		}
		base.setIndex(response.Index)
	}
	return base.index.Load(), nil
}
