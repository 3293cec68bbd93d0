package worker

import (
	"context"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
)

const (
	exclusiveQueueCount = 7
	maxQueueLength      = 4096
	queueTimeout        = time.Minute
	// maxExclusiveWait is checked when a call arrives. There is no timeout, because the response to
	// the client may begin meanwhile, and Git does not repeat a request that is cut off.
	maxExclusiveWait = 4 * time.Minute
	// exclusiveQuantum is how long a call may keep the exclusive worker that is reserved for short calls.
	exclusiveQuantum = 2 * time.Second
	// maxBatchWait bounds the wait of a batch of small pushes for the queue and the limiter. It covers one preemption.
	maxBatchWait = exclusiveQuantum + time.Second
)

// exclusiveQueues separates the calls that need an exclusive worker. The queues form four levels.
// A call waits only for calls of a lower level, on any node, so the queues cannot deadlock.
type exclusiveQueues struct {
	// The calls on actors never wait for each other. They are separate so that one kind cannot starve another.
	upload, content, fetch, write *exclusiveQueue
	// derive builds reachable sets, which wait for change tables.
	derive *exclusiveQueue
	// deriveLeaf builds clones and change tables, which wait for layers and row extents.
	deriveLeaf *exclusiveQueue
	// database exports layers and writes or verifies databases. Its calls wait for no worker.
	database *exclusiveQueue
}

func newExclusiveQueues(heavyCallCount int) exclusiveQueues {
	return exclusiveQueues{
		upload:     newExclusiveQueue("upload", 2*heavyCallCount),
		content:    newExclusiveQueue("browse", heavyCallCount),
		fetch:      newExclusiveQueue("fetch", heavyCallCount),
		write:      newExclusiveQueue("write", heavyCallCount),
		derive:     newExclusiveQueue("derive", heavyCallCount),
		deriveLeaf: newExclusiveQueue("derive-leaf", heavyCallCount),
		database:   newExclusiveQueue("database", heavyCallCount),
	}
}

// exclusiveQueue admits one kind of call to the exclusive workers.
type exclusiveQueue struct {
	*scheduler.Queue
	// shortWaiters and longWaiters admit the calls that have to wait for the limiter. A namespace has few there at a time,
	// so that its many families do not crowd out its other work, and each call pays for those that have ended before it.
	shortWaiters, longWaiters *scheduler.Queue
}

// newExclusiveQueue has one worker more than long calls, or the calls of one family, may occupy.
func newExclusiveQueue(name string, longCallCount int) *exclusiveQueue {
	share := int64(longCallCount)
	waiters := scheduler.Config{
		Name: "limiter-" + name, Capacity: maxQueueLength, LongCapacity: max(share, 1), NamespaceShare: share + 1, FamilyShare: share,
		MaxWaiting: maxQueueLength, MaxExpectedWait: maxExclusiveWait,
	}
	return &exclusiveQueue{
		Queue: scheduler.NewQueue(scheduler.Config{
			Name: "exclusive-" + name, Capacity: share + 1, LongCapacity: share, Share: share, FamilyShare: share,
			Reclaim: scheduler.PreemptLong, Quantum: exclusiveQuantum, MaxWaiting: maxQueueLength, MaxExpectedWait: maxExclusiveWait,
		}),
		shortWaiters: scheduler.NewQueue(waiters), longWaiters: scheduler.NewQueue(waiters),
	}
}

// acquireElasticPermit returns a permit once load has admitted a long call of account. It holds none while it waits for load.
func (q *exclusiveQueue) acquireElasticPermit(ctx context.Context, load *limiter.Limiter, account scheduler.Key, request scheduler.Request) (scheduler.Permit, error) {
	load.WithdrawRequestCredit(account)
	permit, err := acquirePermit(ctx, q.Queue, request)
	if err != nil || load.TryAdmitLongCall(account) {
		return permit, err
	}
	permit.Release()
	waiters := q.shortWaiters
	if request.IsLong {
		waiters = q.longWaiters
	}
	waiterPermit, err := acquirePermit(ctx, waiters, scheduler.Request{Key: request.Key})
	if err != nil {
		return scheduler.Permit{}, err
	}
	defer waiterPermit.Release()
	if err := load.AdmitLongCall(ctx, account); err != nil {
		return scheduler.Permit{}, err
	}
	return acquirePermit(ctx, q.Queue, request)
}

func newCallQueue(config scheduler.Config) *scheduler.Queue {
	config.MaxWaiting, config.Timeout = maxQueueLength, queueTimeout
	return scheduler.NewQueue(config)
}

func acquirePermit(ctx context.Context, queue *scheduler.Queue, request scheduler.Request) (scheduler.Permit, error) {
	permit, err := queue.Acquire(ctx, request)
	if err != nil {
		refusalCount.Inc()
	}
	return permit, err
}
