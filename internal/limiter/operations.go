package limiter

import (
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
)

// standingQueue tells overload from a burst. A queue is standing once it has been long for horizon,
// and until horizon has passed without a refusal.
type standingQueue struct {
	shortAt, refusedAt time.Duration
	isStanding         bool
}

func (q *standingQueue) update(now time.Duration, isShort bool) {
	if isShort {
		q.shortAt = now
	}
	q.isStanding = now-q.shortAt > horizon || now-q.refusedAt < horizon/2
}

// operationBacklog describes the operations that wait for the slots of a gateway.
type operationBacklog struct {
	standingQueue
	// isOverloaded is isStanding for the goroutine that accepts connections.
	isOverloaded atomic.Bool
	// shortLength is the number of operations that start in half a window.
	shortLength int
	// The counts are those of the current window.
	checkedCount, admittedCount, backloggedCount int
	// handshakeCount counts the admitted connections that have not started an operation, and arrivingCounts,
	// by namespace, the admitted operations whose clients are answering the challenge. Each window
	// starts at 0, since some never do.
	handshakeCount int
	arrivingCounts [64]int
}

func (b *operationBacklog) getArrivingCount(key scheduler.Key) *int {
	return &b.arrivingCounts[key.Namespace%uint64(len(b.arrivingCounts))]
}

func (b *operationBacklog) endWindow(now, elapsed time.Duration) {
	b.update(now, elapsed > horizon || 2*b.backloggedCount <= b.checkedCount)
	b.isOverloaded.Store(b.isStanding)
	b.shortLength = int(time.Duration(b.admittedCount) * window / 2 / elapsed)
	b.checkedCount, b.admittedCount, b.backloggedCount, b.handshakeCount = 0, 0, 0, 0
	clear(b.arrivingCounts[:])
}

func (l *Limiter) getShortLength() int { return max(l.operations.shortLength, int(l.getMinSlots())) }

// AdmitOperation reports whether a new operation of a client should start. It reserves nothing, so it
// can run before authentication. Slots holds many more requests than this check allows, so the
// later requests of the operations that passed it find room.
func (l *Limiter) AdmitOperation(key scheduler.Key) bool {
	precedingCount := l.Slots.CountPreceding(key)
	now := l.lock()
	defer l.mutex.Unlock()
	b := &l.operations
	if b.isStanding {
		precedingCount += *b.getArrivingCount(key)
	}
	b.checkedCount++
	if precedingCount >= l.getShortLength() {
		b.backloggedCount++
		if b.isStanding || precedingCount >= maxBacklog {
			b.refusedAt = now
			operationRefusals.Inc()
			return false
		}
	}
	b.admittedCount++
	if b.isStanding {
		b.handshakeCount = max(b.handshakeCount-1, 0)
		*b.getArrivingCount(key)++
	}
	return true
}

// RecordArrival reports that an operation that AdmitOperation has admitted is about to enter Slots.
func (l *Limiter) RecordArrival(key scheduler.Key) {
	if l.IsOverloaded() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		count := l.operations.getArrivingCount(key)
		*count = max(*count-1, 0)
	}
}

// IsOverloaded reports whether AdmitOperation refuses at a short backlog.
func (l *Limiter) IsOverloaded() bool { return l.operations.isOverloaded.Load() }

// AdmitHandshake reports whether to start TLS on a new connection of an overloaded node. A handshake
// costs a third of an operation, so it admits only a few more than AdmitOperation will.
func (l *Limiter) AdmitHandshake() bool {
	_, backlog := l.Slots.GetUsage()
	now := l.lock()
	defer l.mutex.Unlock()
	b := &l.operations
	for _, count := range b.arrivingCounts {
		backlog += count
	}
	// The backlog may be that of one repository, so it never excludes all connections.
	shortLength := l.getShortLength()
	if b.isStanding && float64(min(backlog, shortLength)+b.handshakeCount) >= float64(shortLength)*(1+gain) {
		b.refusedAt = now
		connectionRefusals.Inc()
		return false
	}
	b.handshakeCount++
	return true
}
