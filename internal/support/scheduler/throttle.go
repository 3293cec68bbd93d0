package scheduler

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A repository is busy once its requests have run for more than 1/usageFactor of the time, by an
	// excess of busyLevel/usageFactor.
	usageFactor = 4
	busyLevel   = time.Second
	// maxRequestLevel keeps one slow request from delaying the next request of its Git command.
	maxRequestLevel = 800 * time.Millisecond
	// A request adds runningLevel while it runs, so that a flood is detected before its first response.
	runningLevel = 100 * time.Millisecond
	// A repository is not busy after a pause of minBusyLifetime, so a few slow requests have no lasting effect. The pause
	// grows with the time that the repository has spent in a Throttle, up to maxBusyLifetime.
	minBusyLifetime, maxBusyLifetime = 100 * time.Millisecond, 2 * time.Second
	throttledTimePerLifetime         = 4
	// From persistentLevel, which takes about 2 s in a Throttle, the repositories of a namespace have one share
	// together. One that is busy only briefly then does not wait for all of them.
	persistentLevel  = busyLevel + 600*time.Millisecond
	persistentFamily = 1
	// usageCellCount keeps false positives under 1% with 1,000 busy repositories.
	usageCellCount = 1 << 14

	throttleWindow = 50 * time.Millisecond
	// Traffic is mixed while more than one request in requestsPerIdleRequest finds its bucket empty.
	requestsPerIdleRequest = 32
	// The usual number of unthrottled requests is an average over averagedWindowCount windows. A sample
	// counts for at most twice that number plus maxSampleExcess, so the backlog that a flood causes hardly raises it.
	averagedWindowCount = 32
	maxSampleExcess     = 8
	// Requests are slow while more than a tenth of them take over slowLatency.
	fastRequestsPerSlowRequest = 9
	slowLatency                = 8 * time.Millisecond
)

// UsageMeter finds the busy repositories: those that send requests without a pause. It is a count-min
// sketch of leaky buckets, and is safe for concurrent use. A lost update only delays a detection.
type UsageMeter struct {
	epoch time.Time
	// A cell holds the time since epoch at which its bucket is empty.
	cells [2][usageCellCount]atomic.Int64
}

// NewUsageMeter returns a meter that several throttles may share.
func NewUsageMeter() *UsageMeter { return &UsageMeter{epoch: time.Now()} }

func (m *UsageMeter) getTime() time.Duration { return time.Since(m.epoch) }

func (m *UsageMeter) getCells(repository uint64) [2]*atomic.Int64 {
	return [2]*atomic.Int64{&m.cells[0][repository%usageCellCount], &m.cells[1][repository>>32%usageCellCount]}
}

// getLevel returns the time until the bucket of repository is empty, which may be negative.
func (m *UsageMeter) getLevel(repository uint64, now time.Duration) time.Duration {
	cells := m.getCells(repository)
	return time.Duration(min(cells[0].Load(), cells[1].Load())) - now
}

// RecordRequest records a request that has just ended and that passed no Throttle of this meter.
// It reports whether the repository was busy when the request began.
func (m *UsageMeter) RecordRequest(key Key, duration time.Duration) (wasBusy bool) {
	end := m.getTime()
	wasBusy = m.getLevel(key.Repository, end-duration) > busyLevel
	m.addRequest(key.Repository, end-duration, end, 0)
	return wasBusy
}

// changeLevel adds delta to the bucket of repository.
func (m *UsageMeter) changeLevel(repository uint64, now, delta time.Duration) {
	for _, cell := range m.getCells(repository) {
		cell.Store(max(cell.Load(), int64(now)) + int64(delta))
	}
}

// addRequest records a request that has run from start until end. The bucket keeps at least minLevel.
func (m *UsageMeter) addRequest(repository uint64, start, end, minLevel time.Duration) {
	for _, cell := range m.getCells(repository) {
		emptyAt := time.Duration(cell.Load())
		filled := min(max(emptyAt, start)+min(usageFactor*(end-start), end-start+maxRequestLevel), end+busyLevel+minBusyLifetime)
		cell.Store(int64(max(emptyAt, filled, end+minLevel)))
	}
}

// Throttle makes busy repositories yield to the others. Equal shares cannot do that: hundreds of
// busy repositories have hundreds of shares, and always use them. So all of them pass one narrow
// Queue, which the others skip. See journal/busy-repositories.md.
type Throttle struct {
	queue           *Queue
	usage           *UsageMeter
	computeCapacity func(ThrottleWindow) int64
	// windowStart is a time of usage. Both counts decay at the end of each window.
	windowStart, requestCount, idleCount atomic.Int64
	// These count the unthrottled requests that have ended in this window.
	slowCount, fastCount atomic.Int64
	// runningCount counts the unthrottled requests. usualRunningSum is averagedWindowCount times its moving average.
	runningCount, usualRunningSum atomic.Int64
}

// ThrottleWindow describes a Throttle at the end of a window.
type ThrottleWindow struct {
	Capacity, HeldUnits, WaitingCount int64
	// IsMixed is false if nearly all requests follow another of their repository without a pause.
	// A narrow queue would then help few requests, and shrink the batches of all.
	IsMixed bool
	// UsualCount throttled requests are no flood: they are the busiest part of a load that is high as a whole.
	// It is one and a half times the usual number of the others.
	UsualCount int64
	// IsSlow is set if the unthrottled requests have been slow.
	IsSlow bool
}

// IsFlooded reports whether the throttled requests exceed UsualCount.
func (w ThrottleWindow) IsFlooded() bool { return w.HeldUnits+w.WaitingCount > w.UsualCount }

// NewThrottle returns a throttle whose queue stops counting a request after config.Quantum.
// computeCapacity returns the capacity for the next window. Its calls may overlap.
func NewThrottle(usage *UsageMeter, config Config, computeCapacity func(ThrottleWindow) int64) *Throttle {
	config.Reclaim = ExemptLong
	return &Throttle{queue: NewQueue(config), usage: usage, computeCapacity: computeCapacity}
}

// ThrottlePermit measures one request. The zero value measures none.
type ThrottlePermit struct {
	throttle   *Throttle
	permit     Permit
	repository uint64
	// level is that of the repository's bucket at arrival. The request has run since start.
	arrival, level, start time.Duration
}

// Acquire precedes a request. It waits, and fails like Queue.Acquire, only if the repository is
// busy or isCostly is set, which marks a request that is known to cost as much as many others.
func (t *Throttle) Acquire(ctx context.Context, key Key, isCostly bool) (acquired ThrottlePermit, err error) {
	now := t.usage.getTime()
	t.advanceWindow(now)
	t.requestCount.Add(1)
	acquired = ThrottlePermit{throttle: t, repository: key.Repository, arrival: now, level: t.usage.getLevel(key.Repository, now), start: now}
	switch {
	case isCostly || acquired.level > busyLevel:
		if key.Family = 0; acquired.level > persistentLevel {
			key.Family = persistentFamily
		}
		if acquired.permit, err = t.queue.Acquire(ctx, Request{Key: key}); err != nil {
			return ThrottlePermit{}, err
		}
		acquired.start = t.usage.getTime()
		return acquired, nil
	case acquired.level <= 0:
		t.idleCount.Add(1)
	}
	t.runningCount.Add(1)
	t.usage.changeLevel(key.Repository, now, runningLevel)
	return acquired, nil
}

func (t *Throttle) advanceWindow(now time.Duration) {
	start := t.windowStart.Load()
	if now-time.Duration(start) < throttleWindow || !t.windowStart.CompareAndSwap(start, int64(now)) {
		return
	}
	decayCount := func(count *atomic.Int64) int64 { return count.Add(-(count.Load() + 7) / 8) }
	window := ThrottleWindow{IsMixed: decayCount(&t.idleCount)*requestsPerIdleRequest > decayCount(&t.requestCount)}
	window.IsSlow = t.slowCount.Swap(0)*fastRequestsPerSlowRequest > t.fastCount.Swap(0)
	average := (t.usualRunningSum.Load() + averagedWindowCount - 1) / averagedWindowCount
	window.UsualCount = t.usualRunningSum.Add(min(t.runningCount.Load(), 2*average+maxSampleExcess)-average) * 3 / 2 / averagedWindowCount
	t.queue.mutex.Lock()
	window.Capacity, window.HeldUnits, window.WaitingCount = t.queue.config.Capacity, t.queue.tree.root.heldUnits, int64(t.queue.tree.root.waitingCount)
	quantum := t.queue.config.Quantum
	t.queue.mutex.Unlock()
	t.queue.SetLimits(t.computeCapacity(window), quantum)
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
	if p.permit.IsHeld() {
		p.permit.Release()
		t.usage.addRequest(p.repository, p.start, end, min(p.level+(end-p.arrival)/throttledTimePerLifetime, busyLevel+maxBusyLifetime))
		return
	}
	if end-p.start > slowLatency {
		t.slowCount.Add(1)
	} else {
		t.fastCount.Add(1)
	}
	t.runningCount.Add(-1)
	t.usage.changeLevel(p.repository, p.start, -runningLevel)
	t.usage.addRequest(p.repository, p.start, end, 0)
}
