package records

import (
	"context"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

func (l Leader) reserveForkKey(ctx context.Context, call *shardapi.IdempotencyRecordCall) (*actorapi.Empty, error) {
	target := &shardapi.Target{Name: call.Name, TokenID: call.TokenID, TokenFamily: call.TokenFamily}
	if err := l.CheckWrite(ctx, func(c *catalog.Catalog) error { return l.CheckIdempotencyLimit(c, target, &call.Idempotency) }); err != nil {
		return nil, err
	}
	reservation := &catalog.KeyReservation{Idempotency: *l.ChargeIdempotency(target, &call.Idempotency), Nonce: call.IdempotencyRecord}
	_, err := l.Propose(l.RequireToken(&catalog.Command{ReserveKey: reservation}, target))
	return nil, err
}

func (l Leader) releaseForkKey(_ context.Context, call *shardapi.IdempotencyRecordCall) (*actorapi.Empty, error) {
	_, err := l.Propose(&catalog.Command{ReserveKey: &catalog.KeyReservation{Idempotency: call.Idempotency, Nonce: call.IdempotencyRecord, IsRelease: true}})
	return nil, err
}
