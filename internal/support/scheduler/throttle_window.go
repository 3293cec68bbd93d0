package scheduler

import (
	"sync/atomic"
	"time"
)

const (
	throttleWindow = 50 * time.Millisecond
	// Traffic is mixed while more than one request in requestsPerIdleRequest finds its bucket empty.
	requestsPerIdleRequest = 32
	// Requests are slow while more than one in requestsPerSlowRequest takes over slowLatency.
	requestsPerSlowRequest = 10
	slowLatency            = 8 * time.Millisecond
	// A throttled request is costly if it takes costlyFactor times as long as the others do.
	// That finding lasts for maxCostlyWindowCount windows, because it soon makes the others as slow.
	costlyFactor         = 3
	maxCostlyWindowCount = 60
	// The usual number of unthrottled requests is an average over averagedWindowCount windows. A sample
	// counts for at most twice that number plus maxSampleExcess, so a backlog hardly raises it.
	averagedWindowCount = 32
	maxSampleExcess     = 8
)

// ThrottleWindow describes a Throttle at the end of a window.
type ThrottleWindow struct {
	Capacity, HeldUnits int64
	// WaitingShareCount counts the repositories that wait. The persistently busy ones of a namespace count as one.
	WaitingShareCount int64
	// UsualCount is one and a half times the usual number of unthrottled requests.
	UsualCount int64
	// IsMixed is false if nearly all requests follow another of their repository without a pause.
	// A narrow queue would then help few requests, and shrink the batches of all.
	IsMixed bool
	// IsFlooded is set if the throttled requests are costly or exceed UsualCount. Otherwise they are
	// the busiest part of a load that is high as a whole.
	IsFlooded bool
	// IsSlow is set if the unthrottled requests have been slow.
	IsSlow bool
	// HasPause is set while a unit is unused because of ThrottleLimits.IsPausing.
	HasPause bool

	costlyDuration time.Duration
}

// decayingSum loses an eighth at the end of each window.
type decayingSum struct{ atomic.Int64 }

// decay returns the previous value.
func (s *decayingSum) decay() int64 {
	value := s.Load()
	s.Add(-(value + 7) / 8)
	return value
}

// durationMeter averages the durations of recent requests.
type durationMeter struct{ count, sum decayingSum }

// countUnit keeps the rounding in decay from erasing the count of rare requests before their sum.
const countUnit = 1 << 10

func (m *durationMeter) addDuration(duration time.Duration) {
	m.count.Add(countUnit)
	m.sum.Add(int64(duration))
}

// endWindow returns the mean, or 0 if no request has ended lately.
func (m *durationMeter) endWindow() time.Duration {
	count, sum := m.count.decay(), m.sum.decay()
	if count < countUnit/32 {
		return 0
	}
	return time.Duration(sum / count * countUnit)
}

// throttleStatistics compares the throttled requests with the others. Only endWindow needs a lock.
type throttleStatistics struct {
	arrivalCount, idleCount            decayingSum
	throttledDurations, otherDurations durationMeter
	// endedCount and slowCount are of this window. They and runningCount count unthrottled requests.
	endedCount, slowCount, runningCount atomic.Int64
	pausedCount                         atomic.Int64
	// hasCostlyRequest is set by a costly request of a persistently busy repository, which a mean could hide.
	hasCostlyRequest  atomic.Bool
	usualRunningCount float64
	costlyWindowCount int
}

func (s *throttleStatistics) addArrival(isThrottled, isIdle bool) {
	if s.arrivalCount.Add(1); isThrottled {
		return
	}
	if s.runningCount.Add(1); isIdle {
		s.idleCount.Add(1)
	}
}

func (s *throttleStatistics) addEnd(isThrottled bool, duration time.Duration) {
	if isThrottled {
		s.throttledDurations.addDuration(duration)
		return
	}
	s.otherDurations.addDuration(duration)
	s.runningCount.Add(-1)
	if s.endedCount.Add(1); duration > slowLatency {
		s.slowCount.Add(1)
	}
}

func (s *throttleStatistics) endWindow(queue *Queue, skippingCount int64) ThrottleWindow {
	window, demand := queue.describeThrottle()
	window.costlyDuration = max(costlyFactor*s.otherDurations.endWindow(), slowLatency)
	if s.costlyWindowCount = max(s.costlyWindowCount-1, 0); s.throttledDurations.endWindow() > window.costlyDuration || s.hasCostlyRequest.Swap(false) {
		s.costlyWindowCount = maxCostlyWindowCount
	}
	isCostly, runningCount := demand > 0 && s.costlyWindowCount > 0, s.runningCount.Load()
	// Throttled requests that are costly or outnumber the others are what makes those accumulate.
	sample := min(float64(runningCount), 2*s.usualRunningCount+maxSampleExcess)
	if sample < s.usualRunningCount || demand+skippingCount <= runningCount && !isCostly {
		s.usualRunningCount += (sample - s.usualRunningCount) / averagedWindowCount
	}
	window.UsualCount = int64(s.usualRunningCount * 3 / 2)
	window.IsFlooded = isCostly || demand > window.UsualCount
	window.IsMixed = s.idleCount.decay()*requestsPerIdleRequest > s.arrivalCount.decay()
	window.IsSlow = s.slowCount.Swap(0)*requestsPerSlowRequest > s.endedCount.Swap(0)
	window.HasPause = s.pausedCount.Load() > 0
	return window
}

// describeThrottle fills the fields that the queue knows. demand counts running and waiting requests.
func (q *Queue) describeThrottle() (window ThrottleWindow, demand int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	root := &q.tree.root
	for _, namespace := range root.backlog {
		window.WaitingShareCount += int64(len(namespace.backlog))
	}
	window.Capacity, window.HeldUnits = q.config.Capacity, root.heldUnits
	return window, root.heldUnits + int64(root.waitingCount)
}
