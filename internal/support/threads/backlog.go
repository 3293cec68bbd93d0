package threads

import (
	"sync/atomic"
	"time"
)

// backlogDelay is several times the mean wait for a thread at half load, and half of that at saturation.
const backlogDelay = 200 * time.Microsecond

var averageSchedulingDelay atomic.Int64

// RecordSchedulingDelay reports how long the goroutines of small requests have recently waited for each
// other, on average. Calls must not overlap.
func RecordSchedulingDelay(delay time.Duration) {
	const sampleCount = 8
	average := averageSchedulingDelay.Load()
	// One stall must not count as a backlog.
	averageSchedulingDelay.Store(average + (int64(min(delay, 4*backlogDelay))-average)/sampleCount)
}

// HasBacklog reports whether small requests queue for the CPUs. Larger batches then save them more time than they cost.
func HasBacklog() bool { return averageSchedulingDelay.Load() > int64(backlogDelay) }
