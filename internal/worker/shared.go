package worker

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// sharedWorker admits the calls of many repositories to one worker.
type sharedWorker struct {
	slot
	actorRequestBytes, databaseRequestBytes *semaphore.Weighted
}

func newSharedWorker(processes *supervisor, config settings) *sharedWorker {
	return &sharedWorker{
		slot:                 slot{supervisor: processes, settings: config, isPermanent: true},
		actorRequestBytes:    semaphore.NewWeighted(maxSharedRequestBytes),
		databaseRequestBytes: semaphore.NewWeighted(maxSharedRequestBytes),
	}
}

func (w *sharedWorker) acquireLease(ctx context.Context, chosen route) (acquired lease, err error) {
	// The calls that fill a worker may all be waiting for an export, so those have a reserve.
	limit, requestBytes := int32(maxSharedCallCount), w.actorRequestBytes
	if !chosen.usesActor {
		limit, requestBytes = 2*limit, w.databaseRequestBytes
	}
	acquired.shared = &w.slot
	if size := int64(chosen.requestBytes); w.callCount.Add(1) > limit {
		err = refuseCall("the worker of repository %s has %d calls in progress", chosen.repo, limit)
	} else if size >= minCountedRequestBytes {
		if err = requestBytes.Acquire(ctx, size); err == nil {
			acquired.release = func(bool) { requestBytes.Release(size) }
		} else {
			err = refuseCall("the worker of repository %s has no memory for %d bytes: %v", chosen.repo, size, err)
		}
	}
	if err == nil {
		acquired.process, err = w.getProcess()
	}
	if err != nil {
		acquired.end(true)
	}
	return acquired, err
}
