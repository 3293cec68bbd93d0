package router

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

var _ shardapi.Backend = (*Router)(nil)

// Create implements shardapi.Backend.
func (r *Router) Create(ctx context.Context, request *shardapi.CreateRequest) (*model.Repository, error) {
	bound := *request
	var reservation *shardapi.IdempotencyRecordCall
	if request.Parent != nil {
		parent, err := r.Get(ctx, *request.Parent)
		if err != nil {
			return r.findEarlierFork(ctx, request, err)
		}
		if err := admitLineage(ctx, parent); err != nil {
			return nil, err
		}
		if reservation, err = r.reserveForkKey(ctx, request); err != nil {
			return nil, err
		}
		bound.Parent = &shardapi.Target{Name: parent.Name, ID: parent.State.ID}
		if request.Limits != nil {
			bound.Limits = new(*request.Limits)
			bound.Limits.ExpiresAt, bound.Limits.MaxBytes = parent.ExpiresAt, parent.MaxBytes
		}
	}
	result, err := r.sendWrite(ctx, &bound.Target, func(leader transport.Endpoint, attempt model.Attempt) (*shardapi.WriteResponse, error) {
		return shardapi.Create.Call(ctx, leader, &shardapi.CreateCall{Attempt: attempt, Request: bound})
	})
	if reservation != nil && status.IsRefusal(err) {
		r.releaseForkKey(ctx, reservation)
	}
	return decodeResult[model.Repository](result, err)
}

// admitLineage charges the activation of a fork of parent, which requests a layer for each ancestor.
// A client that extends a chain of forks in a loop uses each repository once, so no account would delay it.
func admitLineage(ctx context.Context, parent *model.Repository) error {
	cost := time.Duration(len(parent.State.Lineage.Ancestors)+1) * limiter.RequestCost
	if limiter.IsWithinQuantum(cost) {
		return nil
	}
	state := parent.GetActorState()
	return limiter.Get().WaitForCPU(ctx, state.GetFamilyKey(), cost)
}

// findEarlierFork answers a repeated fork request whose parent has since been deleted.
func (r *Router) findEarlierFork(ctx context.Context, request *shardapi.CreateRequest, parentError error) (*model.Repository, error) {
	code := status.GetCode(parentError)
	if request.Idempotency == nil || code != status.NotFound && code != status.Forbidden {
		return nil, parentError
	}
	idempotencyRecord, err := r.GetIdempotencyRecord(ctx, request.Target, *request.Idempotency)
	if err == nil && idempotencyRecord == nil {
		return nil, parentError
	}
	return decodeResult[model.Repository](idempotencyRecord, err)
}

// Get implements shardapi.Backend.
func (r *Router) Get(ctx context.Context, target shardapi.Target) (*model.Repository, error) {
	return Call(ctx, r, shardapi.Get, &target)
}

// GetPlacement implements shardapi.Backend.
func (r *Router) GetPlacement(ctx context.Context, target shardapi.Target) (*shardapi.Placement, error) {
	return Call(ctx, r, shardapi.GetPlacement, &target)
}

// CollectGarbage implements shardapi.Backend.
func (r *Router) CollectGarbage(ctx context.Context, call shardapi.CollectCall) (*shardapi.CollectResponse, error) {
	call.Nonce = rand.Uint64()
	return CallRepeatableWrite(ctx, r, shardapi.CollectGarbage, &call)
}

// Update implements shardapi.Backend.
func (r *Router) Update(ctx context.Context, target shardapi.Target, settings model.RepoSettings, idempotency *model.Idempotency) (*model.Repository, error) {
	return decodeResult[model.Repository](r.changeRepository(ctx, shardapi.Update, shardapi.ChangeCall{Target: target, Idempotency: idempotency, Settings: settings}))
}

// Delete implements shardapi.Backend.
func (r *Router) Delete(ctx context.Context, target shardapi.Target, idempotency *model.Idempotency) error {
	return r.DeleteWithOptions(ctx, shardapi.ChangeCall{Target: target, Idempotency: idempotency})
}

// Purge implements shardapi.Backend.
func (r *Router) Purge(ctx context.Context, target shardapi.Target, idempotency *model.Idempotency) error {
	return r.DeleteWithOptions(ctx, shardapi.ChangeCall{Target: target, Idempotency: idempotency, Purges: true, PurgesDeletedID: !target.ID.IsZero()})
}

// DeleteWithOptions implements shardapi.Backend.
func (r *Router) DeleteWithOptions(ctx context.Context, call shardapi.ChangeCall) error {
	_, err := r.changeRepository(ctx, shardapi.Delete, call)
	return err
}

// Restore implements shardapi.Backend.
func (r *Router) Restore(ctx context.Context, target shardapi.Target, ttlSeconds int64, idempotency *model.Idempotency) (*model.Repository, error) {
	call := shardapi.ChangeCall{Target: target, Idempotency: idempotency, Settings: model.RepoSettings{TTLSeconds: &ttlSeconds}}
	return decodeResult[model.Repository](r.changeRepository(ctx, shardapi.Restore, call))
}

func (r *Router) changeRepository(ctx context.Context, method transport.Method[shardapi.ChangeCall, shardapi.WriteResponse], template shardapi.ChangeCall) ([]byte, error) {
	return r.sendWrite(ctx, &template.Target, func(leader transport.Endpoint, attempt model.Attempt) (*shardapi.WriteResponse, error) {
		call := template
		call.Attempt = attempt
		return method.Call(ctx, leader, &call)
	})
}

// GetIdempotencyRecord implements shardapi.Backend.
func (r *Router) GetIdempotencyRecord(ctx context.Context, target shardapi.Target, idempotency model.Idempotency) ([]byte, error) {
	return r.exchangeIdempotencyRecord(ctx, target, &shardapi.IdempotencyRecordCall{Idempotency: idempotency})
}

// PutIdempotencyRecord implements shardapi.Backend.
func (r *Router) PutIdempotencyRecord(ctx context.Context, target shardapi.Target, idempotency model.Idempotency, idempotencyRecord []byte) ([]byte, error) {
	return r.exchangeIdempotencyRecord(ctx, target, &shardapi.IdempotencyRecordCall{Idempotency: idempotency, Put: true, IdempotencyRecord: idempotencyRecord, Audit: target.Audit})
}

func (r *Router) exchangeIdempotencyRecord(ctx context.Context, target shardapi.Target, call *shardapi.IdempotencyRecordCall) ([]byte, error) {
	call.Name, call.TokenID, call.TokenFamily = target.Name, target.TokenID, target.TokenFamily
	send := Call[shardapi.IdempotencyRecordCall, shardapi.IdempotencyRecordResponse]
	if call.Audit != nil { // Any other record changes nothing by itself.
		send = CallRepeatableWrite
	}
	response, err := send(ctx, r, shardapi.IdempotencyRecord, call)
	if err != nil || !response.Found {
		return nil, err
	}
	return append([]byte{}, response.IdempotencyRecord...), nil
}

// decodeResult converts the result of a write. An empty result is the zero value.
func decodeResult[T any, P interface {
	*T
	msgp.Unmarshaler
}](result []byte, err error) (*T, error) {
	value := P(new(T))
	if err == nil && len(result) > 0 {
		_, err = value.UnmarshalMsg(result)
	}
	if err != nil {
		return nil, err
	}
	return value, nil
}

// ListForks implements shardapi.Backend.
func (r *Router) ListForks(ctx context.Context, call shardapi.ListForksCall) (*shardapi.ForkPage, error) {
	return Call(ctx, r, shardapi.ListForks, &call)
}
