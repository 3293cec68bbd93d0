package admission

import (
	"sync"
	"time"
)

const (
	// minSlots keeps enough requests in flight to fill the backend's batches.
	minSlots      = 256
	targetLatency = 100 * time.Millisecond
	// A window ends once it has lasted windowDuration and contains windowRequestCount requests.
	windowDuration     = 200 * time.Millisecond
	windowRequestCount = 32
)

// adaptiveLimit finds the concurrency at which the median small request takes targetLatency.
// The median separates overload, which slows every request, from a failed or slow node, which
// slows only the requests for its shards (journal/admission-control.md).
type adaptiveLimit struct {
	maxSlots int

	mutex                   sync.Mutex
	slots                   int
	windowStart             time.Time
	requestCount, slowCount int
}

func newAdaptiveLimit(maxSlots int) *adaptiveLimit {
	return &adaptiveLimit{maxSlots: maxSlots, slots: maxSlots, windowStart: time.Now()}
}

// recordRequest counts a request that has just ended and returns the limit.
func (l *adaptiveLimit) recordRequest(start time.Time) (slots int, hasChanged bool) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestCount++
	if now.Sub(start) > targetLatency {
		l.slowCount++
	}
	if l.requestCount < windowRequestCount || now.Sub(l.windowStart) < windowDuration {
		return l.slots, false
	}
	previous := l.slots
	if 2*l.slowCount > l.requestCount {
		l.slots = max(previous*3/4, minSlots)
	} else {
		l.slots = min(previous*5/4, l.maxSlots)
	}
	l.windowStart, l.requestCount, l.slowCount = now, 0, 0
	return l.slots, l.slots != previous
}
