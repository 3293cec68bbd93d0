package worker

import (
	"cmp"

	"gitfleet/internal/support/budget"
)

const (
	maxInitialSharedCount = 32
	maxDefaultSharedCount = 128
	maxExclusiveCount     = 256
	// reservedExclusiveCount gives each exclusive queue two long calls before shared workers are added.
	reservedExclusiveCount = 3*exclusiveQueueCount + 2
	maxLongCallCount       = 8
)

// Counts bounds the processes of a pool, each of which may use quota.WorkerBytes.
type Counts struct {
	Shared, Dedicated, Exclusive int
	// minShared workers always run. The others of Shared start when the actors need them.
	minShared int
	// longCalls is the number of workers that long calls may occupy in each exclusive queue.
	longCalls int
}

// ComputeCounts divides memoryBytes among the kinds of workers. The result exceeds it if workerCount
// asks for that, or if it is less than one shared worker and one worker for each exclusive queue.
func ComputeCounts(memoryBytes int64, coreCount, workerCount, actorsPerWorker int) (counts Counts) {
	totalCount := int(memoryBytes / budget.WorkerBytes)
	// Workers use less than half of the CPU time of a node, and fewer of them batch more calls.
	busyCount := max(coreCount/2, 2)
	keptCount := max(min(totalCount/2, totalCount-exclusiveQueueCount), 1)
	initialCount := min(busyCount, maxInitialSharedCount, keptCount)
	maxCount := max(min(totalCount/3, totalCount-reservedExclusiveCount, maxDefaultSharedCount), initialCount)
	if actorsPerWorker == 1 {
		counts.Shared = min(busyCount, maxLongCallCount, max(maxCount/4, 1))
		counts.minShared, counts.Dedicated = counts.Shared, cmp.Or(workerCount, max(maxCount-counts.Shared, 1))
	} else {
		counts.minShared, counts.Shared = cmp.Or(workerCount, initialCount), cmp.Or(workerCount, maxCount)
	}
	counts.Exclusive = min(max(totalCount-counts.Shared-counts.Dedicated, exclusiveQueueCount), maxExclusiveCount)
	// The upload queue has twice as many long calls as the others.
	counts.longCalls = min(busyCount, maxLongCallCount, (counts.Exclusive-exclusiveQueueCount)/(exclusiveQueueCount+1))
	return counts
}

// GetMaxBytes returns the memory of all workers at their limits.
func (c Counts) GetMaxBytes() int64 {
	return int64(c.Shared+c.Dedicated+c.Exclusive) * budget.WorkerBytes
}
