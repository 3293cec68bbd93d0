// Package threads keeps GOMAXPROCS as low as the load of the process allows.
//
// While the Go runtime has an idle processor, it wakes a thread for every goroutine that becomes
// runnable, although the running thread is usually about to be free. Without one, the thread that
// reads a message also runs its handler and writes the result. See journal/design/thread-count.md.
package threads

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/wait"
)

const (
	// samplePeriod is that of Raft's ticks, so that both share a wake-up.
	samplePeriod = 100 * time.Millisecond
	// A process that uses less than idleUsage CPUs gains nothing from fewer threads. It keeps all of
	// them for the next burst, and is sampled less often.
	idleUsage = 0.05
	// Up to maxSingleThreadUsage CPUs, one thread saves every wake-up. Above it, one thread needs too long for the
	// backlog of a stall, so a higher usage gets threadsPerCPU, at which goroutines rarely wait.
	maxSingleThreadUsage = 0.7
	threadsPerCPU        = 2
	// maxAsyncIOThreadCount is the highest count beside which a lasting spare processor costs more than asynchronous I/O.
	maxAsyncIOThreadCount = 2
	// Threads are saturated above saturatedUsage CPUs each.
	saturatedUsage = 0.9
	// usageGain is the weight of one sample in the average usage.
	usageGain = 0.25
	// stallDelay is the lateness of a timer that shows that a goroutine has kept its thread for too long.
	stallDelay = 8 * time.Millisecond
	// singleThreadHold is how long RequestAll lasts in a process that otherwise has one thread. A node asks about ten
	// times a second, so with samplePeriod it would never have one. See journal/design/thread-count.md.
	singleThreadHold = 4 * time.Millisecond
)

var changesTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_thread_count_changes_total", Help: "Changes of GOMAXPROCS.",
})

// GetLimit returns the value that GOMAXPROCS had at the first call, which Govern exceeds only by spare processors.
var GetLimit = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

var (
	hasLongWork    atomic.Bool
	longWorkSignal = wait.NewSignal()
	// GOMAXPROCS is the sum of these, which are 0 in a process without a governor.
	currentCount, currentSpareCount atomic.Int64
	// prefersAsyncIO is the last result of policy.prefersAsyncIO.
	prefersAsyncIO atomic.Bool
)

// GetCount returns GOMAXPROCS without the spare processors of blocking calls.
func GetCount() int { return cmp.Or(int(currentCount.Load()), GetLimit()) }

// IsAtLimit reports whether the process may use all of its CPUs.
func IsAtLimit() bool { return GetCount() >= GetLimit() }

// NeedsAsyncIO reports whether a frequent wait for the disk should be asynchronous instead of a blocking call.
func NeedsAsyncIO() bool { return GetCount() == 1 || prefersAsyncIO.Load() }

// RequestAll raises GOMAXPROCS to the limit for at least singleThreadHold. It precedes each step that computes
// for milliseconds, which would otherwise delay every request. It does not block. See also RunBlockingCall.
func RequestAll() {
	if !hasLongWork.Load() && !hasLongWork.Swap(true) && !IsAtLimit() {
		longWorkSignal.Notify()
		runtime.Gosched()
	}
}

// sample describes one period.
type sample struct {
	// usage is the CPU time of the process divided by the length of the period.
	usage float64
	// timerDelay is how late the period ended.
	timerDelay time.Duration
}

// policy chooses the number of threads.
type policy struct {
	limit        int
	averageUsage float64
}

func (p *policy) computeThreadCount(latest sample, currentCount int) int {
	p.averageUsage += (latest.usage - p.averageUsage) * usageGain
	isSaturated := latest.usage > float64(currentCount)*saturatedUsage
	if isSaturated {
		p.averageUsage = max(p.averageUsage, latest.usage)
	}
	if isSaturated || latest.timerDelay > stallDelay || p.isIdle() {
		return p.limit
	}
	if p.averageUsage <= maxSingleThreadUsage {
		return 1
	}
	return min(int(math.Ceil(p.averageUsage*threadsPerCPU)), p.limit)
}

func (p *policy) isIdle() bool { return p.averageUsage < idleUsage }

func (p *policy) prefersAsyncIO(threadCount int) bool {
	return threadCount <= maxAsyncIOThreadCount && !p.isIdle()
}

// governor combines the choice of the policy with RequestAll and the blocking calls.
type governor struct {
	// sampledCount is the latest choice of the policy.
	sampledCount int
	// holdTimeout is nil unless RequestAll holds all threads.
	holdTimeout <-chan time.Time
	spares      spareProcessors
}

// Govern sets GOMAXPROCS until ctx ends. A process calls it once.
func Govern(ctx context.Context) {
	p := policy{limit: GetLimit()}
	g := governor{sampledCount: p.limit}
	var heap collector
	g.updateSpareCount()
	defer restoreLimit()
	startTime, startCPUTime := time.Now(), ReadCPUTime(0)
	for {
		period := samplePeriod
		if p.isIdle() {
			period = wait.IdlePeriod
		}
		deadline := time.Now().Add(wait.GetAlignedDelay(period))
		if !g.serveRequestsUntil(ctx, deadline) {
			return
		}
		timerDelay := time.Since(deadline)
		heap.collectIfDue(g.sampledCount)
		endTime, endCPUTime := time.Now(), ReadCPUTime(0)
		latest := sample{usage: (endCPUTime - startCPUTime).Seconds() / endTime.Sub(startTime).Seconds(), timerDelay: timerDelay}
		g.spares.recordSample(blockingCalls.takeCallTime(), endTime.Sub(startTime))
		startTime, startCPUTime = endTime, endCPUTime
		g.sampledCount = p.computeThreadCount(latest, GetCount())
		prefersAsyncIO.Store(p.prefersAsyncIO(g.sampledCount))
		g.updateThreadCount()
		g.updateSpareCount()
	}
}

// serveRequestsUntil carries out RequestAll and BeginBlockingCall. It returns false if ctx ends before deadline.
func (g *governor) serveRequestsUntil(ctx context.Context, deadline time.Time) bool {
	timeout := time.After(time.Until(deadline))
	for {
		select {
		case <-ctx.Done():
			return false
		case <-timeout:
			return true
		case <-longWorkSignal:
		case <-g.holdTimeout:
			g.holdTimeout = nil
		case <-blockingCalls.signal:
		case <-g.spares.holdTimeout:
			g.spares.holdTimeout = nil
		}
		g.updateThreadCount()
		g.updateSpareCount()
	}
}

// updateThreadCount has no effect during a hold. Otherwise it starts one if RequestAll was called since the last one began.
func (g *governor) updateThreadCount() {
	if g.holdTimeout != nil {
		return
	}
	if !hasLongWork.Load() {
		setThreadCount(g.sampledCount)
	}
	if !hasLongWork.Swap(false) { // A RequestAll may have seen the previous count.
		return
	}
	setThreadCount(GetLimit())
	g.holdTimeout = time.After(getHold(g.sampledCount))
}

// getHold returns how long the processors last that are added to threadCount. Each change stops the world, and
// a return to several threads saves few wake-ups.
func getHold(threadCount int) time.Duration {
	if threadCount == 1 {
		return singleThreadHold
	}
	return samplePeriod
}

func (g *governor) updateSpareCount() {
	currentSpareCount.Store(int64(g.spares.updateCount(&blockingCalls, GetCount())))
	setThreadCount(GetCount())
}

func restoreLimit() {
	blockingCalls.tolerateAll()
	currentSpareCount.Store(0)
	prefersAsyncIO.Store(false)
	setThreadCount(GetLimit())
}

func setThreadCount(count int) {
	totalCount := count + int(currentSpareCount.Load())
	previousCount := runtime.GOMAXPROCS(totalCount) // It waits for the end of a running collection's marking.
	currentCount.Store(int64(count))
	if previousCount != totalCount {
		changesTotal.Inc()
	}
}
