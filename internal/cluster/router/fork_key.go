package router

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// forkKeyReleaseTimeout bounds the delay of a refusal. It covers a failover.
const forkKeyReleaseTimeout = 3 * time.Second

// reserveForkKey makes the parent's shard refuse another request with the idempotency key of a fork, whose result is
// recorded in the shard of its own name. It returns the argument of releaseForkKey, or nil if there is none.
func (r *Router) reserveForkKey(ctx context.Context, request *shardapi.CreateRequest) (*shardapi.IdempotencyRecordCall, error) {
	parent, shardCount := request.Parent, r.directory.GetShardCount()
	if request.Idempotency == nil || parent.FindShard(shardCount) == request.Target.FindShard(shardCount) {
		return nil, nil
	}
	if r.directory.GetClusterVersion() < model.ClusterVersion6 {
		_, err := r.PutIdempotencyRecord(ctx, *parent, *request.Idempotency, msgp.AppendNil(nil))
		return nil, err
	}
	reservation := &shardapi.IdempotencyRecordCall{
		Name: parent.Name, TokenID: parent.TokenID, TokenFamily: parent.TokenFamily,
		Idempotency: *request.Idempotency, IdempotencyRecord: binary.BigEndian.AppendUint64(nil, rand.Uint64()),
	}
	_, err := Call(ctx, r, shardapi.ReserveForkKey, reservation)
	return reservation, err
}

// releaseForkKey follows a refusal, because only a success binds a key. If it fails, the key stays bound.
func (r *Router) releaseForkKey(ctx context.Context, reservation *shardapi.IdempotencyRecordCall) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forkKeyReleaseTimeout)
	defer cancel()
	_, _ = Call(ctx, r, shardapi.ReleaseForkKey, reservation)
}
