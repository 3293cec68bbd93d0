package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request adds runningLevel while it runs, so that a flood is detected before its first response.
	runningLevel = 100 * time.Millisecond
	// The pause that makes a repository not busy grows with its time in a Throttle, up to maxBusyLifetime.
	maxBusyLifetime          = 2 * time.Second
	throttledTimePerLifetime = 2
	// From persistentLevel, which takes about a second in a Throttle, the repositories of a namespace have
	// one share together. One that is busy only briefly then does not wait for all of them.
	persistentLevel  = busyLevel + 600*time.Millisecond
	persistentFamily = 1

	// In a pausing Throttle, a costly request keeps its unit for pauseFactor times its duration, up to maxPause.
	pauseFactor = 3
	maxPause    = time.Second
)

// Throttle makes busy repositories yield to the others. Equal shares cannot do that: hundreds of
// busy repositories have hundreds of shares, and always use them. So all of them pass one narrow
// Queue, which the others skip. See journal/busy-repositories.md.
type Throttle struct {
	queue         *Queue
	usage         *UsageMeter
	quantum       time.Duration
	computeLimits func(ThrottleWindow) ThrottleLimits
	// windowStart is a time of usage.
	windowStart atomic.Int64
	// windowMutex is held while a window ends.
	windowMutex sync.Mutex
	statistics  throttleStatistics
	// Up to usualCount requests of repositories that are not persistently busy skip the queue. skippingCount are running.
	usualCount, skippingCount atomic.Int64
	// minPausedDuration is 0 unless the throttle pauses.
	minPausedDuration atomic.Int64
}

// ThrottleLimits applies to a Throttle for one window.
type ThrottleLimits struct {
	Capacity int64
	// IsPausing leaves a unit unused for a while after each costly request.
	IsPausing bool
}

// NewThrottle returns a throttle whose queue stops counting a request after config.Quantum.
// computeLimits is called at the end of each window, by one goroutine at a time.
func NewThrottle(usage *UsageMeter, config Config, computeLimits func(ThrottleWindow) ThrottleLimits) *Throttle {
	config.Reclaim = ExemptLong
	return &Throttle{queue: NewQueue(config), usage: usage, quantum: config.Quantum, computeLimits: computeLimits}
}

// ThrottlePermit measures one request. The zero value measures none.
type ThrottlePermit struct {
	throttle   *Throttle
	permit     Permit
	repository uint64
	isSkipping bool
	// level is that of the repository's bucket at arrival. The request has run since start.
	arrival, level, start time.Duration
}

// Acquire precedes a request. It waits, and fails like Queue.Acquire, only if the repository is
// busy or isCostly is set, which marks a request that is known to cost as much as many others.
func (t *Throttle) Acquire(ctx context.Context, key Key, isCostly bool) (acquired ThrottlePermit, err error) {
	now := t.usage.getTime()
	t.advanceWindow(now)
	acquired = ThrottlePermit{throttle: t, repository: key.Repository, arrival: now, level: t.usage.getLevel(key.Repository, now), start: now}
	isThrottled := isCostly || acquired.level > busyLevel
	if t.statistics.addArrival(isThrottled, acquired.level <= 0); !isThrottled {
		t.usage.changeLevel(key.Repository, now, runningLevel)
		return acquired, nil
	}
	if key.Family = 0; acquired.level > persistentLevel {
		if key.Family = persistentFamily; isCostly {
			t.statistics.hasCostlyRequest.Store(true)
		}
	} else if acquired.isSkipping = !isCostly && t.skippingCount.Load() < t.usualCount.Load(); acquired.isSkipping {
		t.skippingCount.Add(1)
		return acquired, nil
	}
	if acquired.permit, err = t.queue.Acquire(ctx, Request{Key: key}); err != nil {
		return ThrottlePermit{}, err
	}
	acquired.start = t.usage.getTime()
	return acquired, nil
}

func (t *Throttle) advanceWindow(now time.Duration) {
	start := t.windowStart.Load()
	if now-time.Duration(start) < throttleWindow || !t.windowStart.CompareAndSwap(start, int64(now)) {
		return
	}
	t.windowMutex.Lock()
	defer t.windowMutex.Unlock()
	window := t.statistics.endWindow(t.queue, t.skippingCount.Load())
	t.usualCount.Store(window.UsualCount)
	limits := t.computeLimits(window)
	if !limits.IsPausing {
		t.minPausedDuration.Store(0)
		t.queue.SetLimits(limits.Capacity, t.quantum)
		return
	}
	t.minPausedDuration.Store(int64(window.costlyDuration))
	t.queue.SetLimits(limits.Capacity, t.quantum+maxPause)
}

// GetDemand returns the number of throttled requests that run or wait.
func (t *Throttle) GetDemand() int64 {
	heldUnits, waitingCount := t.queue.GetUsage()
	return heldUnits + int64(waitingCount)
}

// HasBacklog reports whether the repository of key is busy and would find waiting requests.
func (t *Throttle) HasBacklog(key Key) bool {
	_, waitingCount := t.queue.GetUsage()
	return waitingCount > 0 && t.usage.getLevel(key.Repository, t.usage.getTime()) > busyLevel
}

// Release ends the request. It is idempotent.
func (p *ThrottlePermit) Release() {
	t := p.throttle
	if p.throttle = nil; t == nil {
		return
	}
	end := t.usage.getTime()
	if p.isSkipping {
		t.skippingCount.Add(-1)
	} else if t.statistics.addEnd(p.permit.IsHeld(), end-p.start); !p.permit.IsHeld() {
		t.usage.changeLevel(p.repository, p.start, -runningLevel)
		t.usage.addRequest(p.repository, p.start, end, 0)
		return
	}
	t.advanceWindow(end) // Without arrivals, the waiting requests would keep the limits of an earlier load.
	t.usage.addRequest(p.repository, p.start, end, min(p.level+(end-p.arrival)/throttledTimePerLifetime, busyLevel+maxBusyLifetime))
	if minDuration := time.Duration(t.minPausedDuration.Load()); minDuration > 0 && !p.isSkipping && end-p.start > minDuration {
		if p.level > persistentLevel {
			t.statistics.hasCostlyRequest.Store(true)
		}
		t.releaseAfter(p.permit, min(pauseFactor*(end-p.start), maxPause))
	} else {
		p.permit.Release()
	}
}

func (t *Throttle) releaseAfter(permit Permit, pause time.Duration) {
	t.statistics.pausedCount.Add(1)
	time.AfterFunc(pause, func() {
		t.statistics.pausedCount.Add(-1)
		permit.Release()
	})
}
