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
	var timeout <-chan time.Time
	if h.isDedicated {
		timeout = time.After(dedicatedDeriveTimeout)
	}
	select {
	case <-timeout:
		return nil, h.requireExclusive("the call waits for a derived result")
	case result := <-h.deriveFlight.DoChan(string(request.Key[:]), func() (any, error) {
		return actorapi.Derive.Call(context.Background(), h.node, request)
	}):
		if result.Err != nil {
			return nil, result.Err
		}
		data := result.Val.(*actorapi.DeriveResponse).Data
		return data, budget.FromContext(ctx).Charge(decodedDerivedFactor * int64(len(data)))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
