package worker

import (
	"context"
	"time"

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
	upload, content, fetch, write *scheduler.Queue
	// derive builds reachable sets, which wait for change tables.
	derive *scheduler.Queue
	// deriveLeaf builds clones and change tables, which wait for layers and row extents.
	deriveLeaf *scheduler.Queue
	// database exports layers and writes or verifies databases. Its calls wait for no worker.
	database *scheduler.Queue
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

// newExclusiveQueue has one worker more than long calls, or the calls of one family, may occupy.
func newExclusiveQueue(name string, longCallCount int) *scheduler.Queue {
	return scheduler.NewQueue(scheduler.Config{
		Name: "exclusive-" + name, Capacity: int64(longCallCount) + 1,
		LongCapacity: int64(longCallCount), Share: int64(longCallCount), FamilyShare: int64(longCallCount),
		Reclaim: scheduler.PreemptLong, Quantum: exclusiveQuantum, MaxWaiting: maxQueueLength, MaxExpectedWait: maxExclusiveWait,
	})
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
