package worker

import (
	"context"

	"gitfleet/internal/scheduler"
)

const (
	// maxSharedCallCount bounds the calls in progress in one shared worker, and maxRepositoryCallCount
	// those of one repository. The worker runs them in turn, so the others wait in the node.
	maxSharedCallCount     = 2048
	maxRepositoryCallCount = 32
)

// sharedWorker admits the calls of many repositories to one worker. The calls on actors that fill
// it may all be waiting for an export or a derived result, so those have their own budget.
type sharedWorker struct {
	slot
	actorCalls, databaseCalls sharedBudget
}

type sharedBudget struct{ calls, requestBytes *scheduler.Queue }

func newSharedWorker(processes *supervisor, config settings) *sharedWorker {
	return &sharedWorker{
		slot:       slot{supervisor: processes, settings: config, isPermanent: true},
		actorCalls: newSharedBudget("shared-actor"), databaseCalls: newSharedBudget("shared-database"),
	}
}

func newSharedBudget(name string) sharedBudget {
	return sharedBudget{
		calls:        newCallQueue(scheduler.Config{Name: name, Capacity: maxSharedCallCount, Share: maxRepositoryCallCount}),
		requestBytes: newCallQueue(scheduler.Config{Name: name + "-bytes", Capacity: maxSharedRequestBytes}),
	}
}

func (w *sharedWorker) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	budget, request := w.actorCalls, scheduler.Request{Key: chosen.key}
	request.Key.Family = 0
	if !chosen.usesActor {
		budget = w.databaseCalls
	} else if chosen.isDerivation {
		budget.calls = w.databaseCalls.calls
	}
	acquired.call, err = acquirePermit(ctx, budget.calls, request)
	if request.Size = int64(chosen.requestBytes); err == nil && request.Size >= minCountedRequestBytes {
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
