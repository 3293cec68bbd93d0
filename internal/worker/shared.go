package worker

import (
	"context"
	"time"

	"gitfleet/internal/support/quota"
	"gitfleet/internal/support/scheduler"
)

const (
	// maxRepositoryCallCount bounds the calls of one repository in a shared worker. The worker runs
	// them in turn, so the others wait in the node.
	maxRepositoryCallCount = 32
	// maxBusyCallCount calls of busy repositories keep the worker's thread occupied, and are all that a
	// call of another repository waits behind. One that takes busyCallQuantum is not running on that thread.
	maxBusyCallCount = 2
	busyCallQuantum  = 50 * time.Millisecond
	// A request that needs less than minReservedBytes is covered by quota.CallBytes.
	minReservedBytes = 8 << 10
	// Content requests and others from minLongRequestBytes leave a quarter of the budget to small pushes.
	minLongRequestBytes = httpConnectionBytes
)

// sharedWorker admits the calls of many repositories to one worker. The calls on actors that fill
// it may all be waiting for an export or a derived result, so those have their own budget.
type sharedWorker struct {
	slot
	actorCalls, databaseCalls sharedBudget
	throttle                  *scheduler.Throttle
}

type sharedBudget struct{ calls, requestBytes *scheduler.Queue }

func newSharedWorker(processes *supervisor, config settings, isPermanent bool, usage *scheduler.UsageMeter) *sharedWorker {
	return &sharedWorker{
		slot:          slot{supervisor: processes, settings: config, isPermanent: isPermanent},
		actorCalls:    newSharedBudget("shared-actor", quota.MaxActorCalls, quota.ActorRequestsBytes),
		databaseCalls: newSharedBudget("shared-database", quota.MaxDatabaseCalls, quota.DatabaseRequestsBytes),
		throttle: scheduler.NewThrottle(usage, scheduler.Config{
			Name: "shared-busy", Capacity: quota.MaxActorCalls, MaxWaiting: maxQueueLength, Timeout: queueTimeout, Quantum: busyCallQuantum,
		}, computeBusyLimits),
	}
}

func computeBusyLimits(window scheduler.ThrottleWindow) scheduler.ThrottleLimits {
	switch {
	case !window.IsMixed:
		return scheduler.ThrottleLimits{Capacity: quota.MaxActorCalls}
	case !window.IsFlooded:
		return scheduler.ThrottleLimits{Capacity: window.UsualCount + maxBusyCallCount}
	default:
		return scheduler.ThrottleLimits{Capacity: maxBusyCallCount}
	}
}

func newSharedBudget(name string, maxCallCount, maxBytes int64) sharedBudget {
	return sharedBudget{
		calls:        newCallQueue(scheduler.Config{Name: name, Capacity: maxCallCount, Share: maxRepositoryCallCount}),
		requestBytes: newCallQueue(scheduler.Config{Name: name + "-bytes", Capacity: maxBytes}),
	}
}

func (w *sharedWorker) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	budget, request := w.actorCalls, scheduler.Request{Key: chosen.key}
	request.Key.Family = 0
	if !chosen.usesActor || chosen.isDerivation {
		budget = w.databaseCalls
	} else if acquired.throttle, err = w.throttle.Acquire(ctx, chosen.key, false); err != nil {
		refusalCount.Inc()
		return lease{}, err
	}
	acquired.call, err = acquirePermit(ctx, budget.calls, request)
	if request.Size = int64(chosen.requestBytes); err == nil && request.Size >= minReservedBytes {
		request.IsLong = budget == w.actorCalls && request.Size >= minLongRequestBytes
		acquired.requestBytes, err = acquirePermit(ctx, budget.requestBytes, request)
	}
	if err == nil {
		acquired.process, err = w.getProcess()
	}
	if err != nil {
		acquired.end(true)
	}
	return acquired, err
}
