package admission

import (
	"slices"
	"sync"
	"time"
)

const (
	// A window ends once it has lasted windowDuration and contains windowRequestCount requests.
	windowDuration     = 200 * time.Millisecond
	windowRequestCount = 32
)

// Step is the position of a request in its operation.
type Step uint8

// The steps. A first request, such as an advertisement, seldom needs a worker or the disk, so
// it stays fast when only those are overloaded.
const (
	FirstStep Step = iota
	LaterStep
)

// adaptiveLimit finds the concurrency at which the median request of each Step takes at most
// targetLatency. The median separates overload, which slows every request, from a failed or slow
// node, which slows only the requests for its shards (journal/admission-control.md).
type adaptiveLimit struct {
	minSlots, maxSlots int
	targetLatency      time.Duration

	mutex       sync.Mutex
	slots       int
	windowStart time.Time
	counts      [LaterStep + 1]requestCounts
}

type requestCounts struct{ total, slow int }

func (c requestCounts) isMostlySlow() bool {
	return 2*c.slow > max(c.total, windowRequestCount/2)
}

func newAdaptiveLimit(minSlots, maxSlots int, targetLatency time.Duration) *adaptiveLimit {
	return &adaptiveLimit{minSlots: minSlots, maxSlots: maxSlots, targetLatency: targetLatency, slots: maxSlots, windowStart: time.Now()}
}

func (l *adaptiveLimit) getSlots() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.slots
}

// recordRequest counts a request that has just ended and returns the limit.
func (l *adaptiveLimit) recordRequest(step Step, start time.Time) (slots int, hasChanged bool) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[step].total++
	if now.Sub(start) > l.targetLatency {
		l.counts[step].slow++
	}
	if l.counts[FirstStep].total+l.counts[LaterStep].total < windowRequestCount || now.Sub(l.windowStart) < windowDuration {
		return l.slots, false
	}
	previous := l.slots
	if slices.ContainsFunc(l.counts[:], requestCounts.isMostlySlow) {
		l.slots = max(previous*3/4, l.minSlots)
	} else {
		l.slots = min(previous*5/4, l.maxSlots)
	}
	l.windowStart = now
	clear(l.counts[:])
	return l.slots, l.slots != previous
}
