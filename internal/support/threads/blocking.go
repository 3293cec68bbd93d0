package threads

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/support/wait"
)

// A goroutine keeps its processor during a system call, unless the runtime's monitor finds it in the same call twice,
// up to 10 ms apart. So a series of syncs takes a processor from the requests without using a CPU. The governor
// replaces those processors with spare ones, also above GetLimit. See journal/design/spare-processors.md.

const (
	// maxSpareCount bounds the threads of a garbage collection. More calls than that queue at the disk for so long
	// that the runtime's monitor takes their processors.
	maxSpareCount = 32
	// An average of up to negligibleCallCount running calls gets no lasting spare processor, which would cost wake-ups.
	negligibleCallCount = 0.1
)

var blockingCallSeconds = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_blocking_call_seconds_total", Help: "Time in syncs, removals and other calls that get a spare processor.",
})

var blockingCalls = callCounter{toleratedCount: math.MaxInt, signal: wait.NewSignal()}

// RunBlockingCall returns the result of call, which waits for a disk or is long background work, and
// keeps it from occupying the processors of requests. A nested call gets a second processor, so avoid those.
func RunBlockingCall(call func() error) error {
	BeginBlockingCall()
	defer EndBlockingCall()
	return call()
}

// BeginBlockingCall starts what RunBlockingCall would run. It never waits for the processor, because
// GOMAXPROCS cannot change during a garbage collection.
func BeginBlockingCall() {
	if isTolerated := blockingCalls.addCalls(1); !isTolerated {
		blockingCalls.signal.Notify()
		runtime.Gosched()
	}
}

// EndBlockingCall follows each BeginBlockingCall, on any goroutine.
func EndBlockingCall() { blockingCalls.addCalls(-1) }

// CountBlockingCalls returns the number of calls that have begun and not ended.
func CountBlockingCalls() int {
	blockingCalls.mutex.Lock()
	defer blockingCalls.mutex.Unlock()
	return blockingCalls.runningCount
}

// callCounter counts the running blocking calls.
type callCounter struct {
	// signal reports that more than toleratedCount calls are running.
	signal wait.Signal

	mutex                        sync.Mutex
	runningCount, toleratedCount int
	// callTime is the integral of runningCount up to changedAt.
	callTime  time.Duration
	changedAt time.Time
}

func (c *callCounter) addCalls(delta int) (isTolerated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateCallTime()
	c.runningCount += delta
	return c.runningCount <= c.toleratedCount
}

func (c *callCounter) updateCallTime() {
	now := time.Now()
	c.callTime += time.Duration(c.runningCount) * now.Sub(c.changedAt)
	c.changedAt = now
}

// tolerateAll ends the signals.
func (c *callCounter) tolerateAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.toleratedCount = math.MaxInt
}

// takeCallTime returns the sum of the time in all calls since it was last called.
func (c *callCounter) takeCallTime() (callTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateCallTime()
	callTime, c.callTime = c.callTime, 0
	return callTime
}

// spareProcessors is the state of the governor for blocking calls.
type spareProcessors struct {
	averageCallCount float64
	// heldCount is the most that the running calls have required during the hold.
	heldCount int
	// holdTimeout is nil outside a hold, which begins when the calls require more than averageCallCount gives.
	holdTimeout <-chan time.Time
}

func (s *spareProcessors) recordSample(callTime, period time.Duration) {
	blockingCallSeconds.Add(callTime.Seconds())
	s.averageCallCount += (min(callTime.Seconds()/period.Seconds(), maxSpareCount) - s.averageCallCount) * usageGain
}

// updateCount returns the number of processors to add to threadCount. On average the calls get their own, and
// at any moment they leave at least half of threadCount. Covering each peak entirely would stop the world more often.
func (s *spareProcessors) updateCount(calls *callCounter, threadCount int) int {
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	spareCount := max(int(math.Ceil(s.averageCallCount-negligibleCallCount)), 0)
	if s.holdTimeout == nil {
		s.heldCount = 0
	}
	if requiredCount := calls.runningCount - threadCount/2; requiredCount > max(spareCount, s.heldCount) {
		s.heldCount, s.holdTimeout = requiredCount, time.After(getHold(threadCount))
	}
	spareCount = max(spareCount, s.heldCount)
	calls.toleratedCount = spareCount + threadCount/2
	if spareCount >= maxSpareCount {
		spareCount, calls.toleratedCount = maxSpareCount, math.MaxInt
	}
	return spareCount
}
