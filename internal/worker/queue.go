package worker

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/status"
)

const (
	maxQueueLength = 1024
	queueTimeout   = time.Minute
)

// callQueue limits the calls of one kind. Others wait in arrival order, within bounds.
type callQueue struct {
	name         string
	permits      *semaphore.Weighted
	waitingCount atomic.Int32
	// isLowPriority makes long calls yield the CPU to other processes.
	isLowPriority bool
}

func newCallQueue(name string, maxRunningCount int) *callQueue {
	return &callQueue{name: name, permits: semaphore.NewWeighted(int64(maxRunningCount))}
}

func newLowPriorityQueue(name string, maxRunningCount int) *callQueue {
	queue := newCallQueue(name, maxRunningCount)
	queue.isLowPriority = true
	return queue
}

func (q *callQueue) acquirePermit(ctx context.Context) error {
	if q.permits.TryAcquire(1) {
		return nil
	}
	defer q.waitingCount.Add(-1)
	if q.waitingCount.Add(1) > maxQueueLength {
		return refuseCall("%d %s calls are waiting for a worker", maxQueueLength, q.name)
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if err := q.permits.Acquire(ctx, 1); err != nil {
		return refuseCall("no worker became available for a call in the %s queue: %v", q.name, err)
	}
	return nil
}

func (q *callQueue) releasePermit() { q.permits.Release(1) }

func refuseCall(format string, arguments ...any) error {
	refusalCount.Inc()
	return status.Errorf(status.Overloaded, format, arguments...)
}
