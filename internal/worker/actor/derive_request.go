package actor

import (
	"context"
	"time"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxDeriveWaitCount keeps the calls that wait for derived results from filling a shared worker.
	maxDeriveWaitCount = budget.MaxActorCalls / 4
	// After dedicatedDeriveTimeout, a call releases a dedicated worker and waits in an exclusive one. A cached result arrives earlier.
	dedicatedDeriveTimeout = 100 * time.Millisecond
	// decodedDerivedFactor is the size of a decoded result relative to its encoding.
	decodedDerivedFactor = 2
)

// awaitDerived returns the data of a derived result. Concurrent callers share one response.
func (h *Host) awaitDerived(ctx context.Context, request *actorapi.DeriveRequest) ([]byte, error) {
	defer timeline.RecordStage(ctx, "derive", time.Now())
	defer h.deriveWaitCount.Add(-1)
	if h.deriveWaitCount.Add(1) > maxDeriveWaitCount {
		if err := h.requireExclusive("many calls wait for derived results"); err != nil {
			return nil, err
		}
	}
	waiting := ctx
	if h.isDedicated {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, dedicatedDeriveTimeout)
		defer cancel()
	}
	response, err := h.deriveFlight.Run(waiting, request.Key, func(ctx context.Context) (*actorapi.DeriveResponse, error) {
		return actorapi.Derive.Call(ctx, h.node, request)
	})
	switch {
	case err == nil:
		return response.Data, budget.FromContext(ctx).Charge(decodedDerivedFactor * int64(len(response.Data)))
	case ctx.Err() == nil && waiting.Err() != nil:
		return nil, h.requireExclusive("the call waits for a derived result")
	}
	return nil, err
}
