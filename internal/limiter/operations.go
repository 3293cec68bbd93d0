package limiter

import (
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
)

// standingQueue tells overload from a burst. A queue is standing once it has been long for sustainedLoadWindow,
// and until sustainedLoadWindow has passed without a refusal.
type standingQueue struct {
	shortAt, refusedAt time.Duration
	// isStanding is written under Limiter.mutex.
	isStanding atomic.Bool
}

func (q *standingQueue) recordLength(now time.Duration, isShort bool) {
	if isShort {
		q.shortAt = now
	}
	q.isStanding.Store(now-q.shortAt > sustainedLoadWindow || now-q.refusedAt < sustainedLoadWindow/2)
}

// operationBacklog describes the operations that wait for the slots of a gateway.
type operationBacklog struct {
	standingQueue
	// shortLength is the number of operations that start in half a window.
	shortLength int
	// peakLength is the most requests that were waiting since shortAt last changed.
	peakLength int
	// The counts are those of the current window.
	checkedCount, admittedCount, backloggedCount int
	// immediateCount counts, without the mutex, the operations that found no backlog at all.
	immediateCount atomic.Int64
	// arrivingCounts counts, by namespace, the admitted operations whose clients are answering the
	// challenge. Each window starts at 0, since some never do.
	arrivingCounts [64]int
}

func (b *operationBacklog) getArrivingCount(key scheduler.Key) *int {
	return &b.arrivingCounts[key.Namespace%uint64(len(b.arrivingCounts))]
}

func (b *operationBacklog) endWindow(now, elapsed time.Duration, length int) {
	immediateCount := int(b.immediateCount.Swap(0))
	b.checkedCount += immediateCount
	b.admittedCount += immediateCount
	isShort := elapsed > sustainedLoadWindow || 2*b.backloggedCount <= b.checkedCount
	if b.peakLength = max(b.peakLength, length); isShort {
		b.peakLength = length
	} else if now-b.shortAt > sustainedLoadWindow && !b.isStanding.Load() && float64(length) < float64(b.peakLength)*(1-2*gain) {
		// The node serves more than arrives. Near its capacity, it needs many seconds to make up for a stall.
		b.shortAt, b.peakLength = now-sustainedLoadWindow/2, length
	}
	b.recordLength(now, isShort)
	b.shortLength = int(time.Duration(b.admittedCount) * window / 2 / elapsed)
	b.checkedCount, b.admittedCount, b.backloggedCount = 0, 0, 0
	clear(b.arrivingCounts[:])
}

func (l *Limiter) getShortLength() int { return max(l.operations.shortLength, int(l.getMinSlots())) }

// AdmitOperation reports whether a new operation of a client should start. It reserves nothing, so it
// can run before authentication. Slots holds many more requests than this check allows, so the
// later requests of the operations that passed it find room.
func (l *Limiter) AdmitOperation(key scheduler.Key) bool {
	precedingCount := l.Slots.CountPreceding(key)
	if precedingCount == 0 && !l.IsOverloaded() {
		l.advanceController()
		l.operations.immediateCount.Add(1)
		return true
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	b := &l.operations
	if b.isStanding.Load() {
		precedingCount += *b.getArrivingCount(key)
	}
	b.checkedCount++
	if precedingCount >= l.getShortLength() {
		b.backloggedCount++
		if b.isStanding.Load() || precedingCount >= maxBacklog {
			b.refusedAt = now
			operationRefusals.Inc()
			return false
		}
	}
	b.admittedCount++
	if b.isStanding.Load() {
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
func (l *Limiter) IsOverloaded() bool { return l.operations.isStanding.Load() }
