package worker

import (
	"context"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
)

const (
	// maxRepositoryCallCount bounds the calls of one repository in a shared worker. The worker runs
	// them in turn, so the others wait in the node.
	maxRepositoryCallCount = 32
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
}

type sharedBudget struct{ calls, requestBytes *scheduler.Queue }

func newSharedWorker(processes *supervisor, config settings, isPermanent bool) *sharedWorker {
	return &sharedWorker{
		slot:          slot{supervisor: processes, settings: config, isPermanent: isPermanent},
		actorCalls:    newSharedBudget("shared-actor", budget.MaxActorCalls, budget.ActorRequestsBytes),
		databaseCalls: newSharedBudget("shared-database", budget.MaxDatabaseCalls, budget.DatabaseRequestsBytes),
	}
}

func newSharedBudget(name string, maxCallCount, maxBytes int64) sharedBudget {
	return sharedBudget{
		calls:        newCallQueue(scheduler.Config{Name: name, Capacity: maxCallCount, Share: maxRepositoryCallCount}),
		requestBytes: newCallQueue(scheduler.Config{Name: name + "-bytes", Capacity: maxBytes}),
	}
}

func (w *sharedWorker) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	limits, request := w.actorCalls, scheduler.Request{Key: chosen.key}
	request.Key.Family = 0
	if !chosen.usesActor || chosen.isDerivation {
		limits = w.databaseCalls
	}
	acquired.call, err = acquirePermit(ctx, limits.calls, request)
	if request.Size = int64(chosen.requestBytes); err == nil && request.Size >= minReservedBytes {
		request.IsLong = limits == w.actorCalls && request.Size >= minLongRequestBytes
		acquired.requestBytes, err = acquirePermit(ctx, limits.requestBytes, request)
	}
	if err == nil {
		acquired.process, err = w.getProcess()
	}
	if err != nil {
		acquired.end(true)
	}
	return acquired, err
}
