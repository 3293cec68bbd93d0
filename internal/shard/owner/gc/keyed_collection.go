package gc

import (
	"context"
	"encoding/binary"
	"fmt"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

// serveCollectionOnce runs no collection after one with the same idempotency key has succeeded.
// Copies within a term share one run, and a run of an earlier term cannot commit.
func (l Leader) serveCollectionOnce(ctx context.Context, call *shardapi.CollectCall) (*shardapi.CollectResponse, error) {
	if call.Idempotency == nil {
		return l.serveCollection(ctx, call)
	}
	hasRun := false
	record, err, _ := l.service.keyedCollections.Do(fmt.Sprint(l.ShardID, l.Term, *call.Idempotency), func() (any, error) {
		ctx := l.Context // The copies wait for this run even if its client disconnects.
		exchange := &shardapi.IdempotencyRecordCall{Idempotency: *call.Idempotency, TokenID: call.Target.TokenID, TokenFamily: call.Target.TokenFamily}
		stored, err := l.ExchangeIdempotencyRecord(ctx, exchange)
		if err != nil || stored.Found {
			return stored.IdempotencyRecord, err
		}
		hasRun = true
		keyed := *call
		keyed.Nonce = binary.BigEndian.Uint64(call.Idempotency.Key[:]) ^ binary.BigEndian.Uint64(call.Idempotency.Fingerprint[:])
		response, err := l.serveCollection(ctx, &keyed)
		if err != nil {
			return nil, err
		}
		response.RetainingForkNames = selectListableNames(response.RetainingForkNames, &call.Target)
		exchange.Put = true
		exchange.IdempotencyRecord, _ = response.MarshalMsg(nil) // It has no field that can fail.
		stored, err = l.ExchangeIdempotencyRecord(ctx, exchange)
		if err != nil {
			return nil, status.Errorf(status.OutcomeUnknown, "record the result of the collection: %v", err)
		}
		return stored.IdempotencyRecord, nil
	})
	if err != nil {
		return nil, err
	}
	response := new(shardapi.CollectResponse)
	_, err = response.UnmarshalMsg(record.([]byte))
	response.IsReplay = !hasRun
	return response, err
}

// selectListableNames returns the names that the response can show to the admin or namespace token of target.
func selectListableNames(names []string, target *shardapi.Target) (selected []string) {
	for _, name := range names {
		if target.TokenID.IsZero() || model.GetNamespace(name) == model.GetNamespace(target.Name) {
			selected = append(selected, name)
		}
	}
	return selected[:min(len(selected), shardapi.MaxRetainingForkNames)]
}
