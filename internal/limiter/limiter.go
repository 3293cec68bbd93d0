// Package limiter gives heavy and background work only the capacity that short requests leave.
//
// Work is charged its cost in CPU time, never the time that it waited, to the accounts of its
// repository and its fork family (account.go, clients.go). It is interactive while those have no deficit, and
// otherwise elastic. Elastic work waits for a bucket of CPU time, or for one of disk writes, which
// serve namespaces and families fairly (bucket.go). One controller sets the rate of the buckets from
// the latency of interactive work (controller.go, latency.go). Interactive work is refused only
// while it has a standing queue of its own (operations.go, pushes.go).
// The repair of replicas and pushes of many commits each have a further share of the CPUs (repair.go, allowance.go).
//
// A limiter has no goroutine: its callers advance the controller. See journal/design/limiter.md.
package limiter

import (
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
)

// ErrOverloaded refuses an operation before anything of it is applied.
var ErrOverloaded = status.Errorf(status.Overloaded, "the server is overloaded; nothing was applied, retry the command")

// Limiter controls the load of one node. It is safe for concurrent use.
type Limiter struct {
	// Slots admits the requests of clients to a gateway.
	Slots *scheduler.Queue

	streamSlots *scheduler.Queue
	cpuCount    int64
	// readSchedulingDelay returns the mean time that goroutines have waited for a processor since its last call.
	readSchedulingDelay func() time.Duration
	// isIdle reports whether a processor is free for another request at this moment.
	isIdle       func() bool
	hasIdleTimer atomic.Bool
	// Every other time in this package is a duration since epoch.
	epoch time.Time
	// windowEnd is the time at which the controller's next step is due.
	windowEnd atomic.Int64
	clients   clientTable

	mutex      sync.Mutex
	accounts   accountTable
	cpu, disk  bucket
	allowances bucket
	requests   activity
	controller controller
	operations operationBacklog
	pushes     pushBacklog
	repair     repairBudget
	// uncoveredUntil is when the rate of cpu will have covered the work that was charged without credit
	// or tokens. That delays only its own family, so it would not limit the first calls of many families.
	uncoveredUntil time.Duration
	// listingCoveredAt is the same for the last listing that did not wait.
	listingCoveredAt time.Duration
}

// Get returns the limiter of this process. It is first called after the node has set GOMAXPROCS.
var Get = sync.OnceValue(func() *Limiter {
	return NewWithIdleSignal(threads.GetLimit(), new(schedulingDelayMeter).readMean, isRunQueueShort)
})

// New returns the limiter of an idle node. Only simulations need another than that of Get.
func New(cpuCount int, readSchedulingDelay func() time.Duration) *Limiter {
	return NewWithIdleSignal(cpuCount, readSchedulingDelay, func() bool { return false })
}

// NewWithIdleSignal is New with a function that reports whether a processor is free at this moment.
func NewWithIdleSignal(cpuCount int, readSchedulingDelay func() time.Duration, isIdle func() bool) *Limiter {
	// An epoch in the past makes the zero value of a time mean "long ago".
	l := &Limiter{cpuCount: int64(cpuCount), readSchedulingDelay: readSchedulingDelay, isIdle: isIdle, epoch: time.Now().Add(-maxWait)}
	l.Slots = NewSlotQueue(scheduler.Config{
		Name: "initial", Capacity: l.GetMaxSlots(), Share: l.GetMaxSlots() / 2, MaxWaiting: 4 * maxBacklog, Timeout: 10 * time.Second, OnWait: l.startIdleTimer,
	})
	streamCount := l.countStreamSlots()
	l.streamSlots = scheduler.NewQueue(scheduler.Config{Name: "bulk", Capacity: streamCount, LongCapacity: streamCount, MaxWaiting: scheduler.Unlimited})
	l.cpu, l.disk, l.allowances = newBucket(l, "cpu"), newBucket(l, "disk"), newBucket(l, "push")
	l.controller, l.repair = newController(l.GetMaxSlots()), repairBudget{share: maxRepairShare}
	l.pushes = pushBacklog{namespaceCounts: keyCounts{}, familyCounts: keyCounts{}}
	return l
}

// NewSlotQueue returns a queue of gateway slots. A request that holds one for two windows is waiting
// at its owner, and stops counting.
func NewSlotQueue(config scheduler.Config) *scheduler.Queue {
	config.Reclaim, config.Quantum = scheduler.ExemptLong, 2*window
	return scheduler.NewQueue(config)
}

// GetMaxSlots returns the capacity of Slots while the node is not saturated. It covers the requests that wait for a failover.
func (l *Limiter) GetMaxSlots() int64 { return min(l.cpuCount, 4) * maxBacklog }

func (l *Limiter) getMinSlots() int64 { return l.cpuCount * minSlotsPerCPU }

// lockAndAdvance takes the mutex, advances the controller and returns the time.
func (l *Limiter) lockAndAdvance() (now time.Duration) {
	l.mutex.Lock()
	now = time.Since(l.epoch)
	if now-l.controller.windowStart >= window {
		l.endWindow(now)
	}
	return now
}

// advanceController is lockAndAdvance for a caller that does not need the mutex. It takes that only once a window.
func (l *Limiter) advanceController() (now time.Duration) {
	now = time.Since(l.epoch)
	if int64(now) >= l.windowEnd.Load() {
		now = l.lockAndAdvance()
		l.mutex.Unlock()
	}
	return now
}
