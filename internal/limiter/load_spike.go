package limiter

import (
	"time"

	"gitfleet/internal/support/scheduler"
)

// activity tells since when events have had no gap of sustainedLoadWindow.
type activity struct{ start, lastEventAt time.Duration }

func (a *activity) recordEvent(now time.Duration) {
	if now-a.lastEventAt > sustainedLoadWindow {
		a.start = now
	}
	a.lastEventAt = now
}

// detectLoadSpike reports whether the cheap requests of a family are elastic. That begins when a family
// that has just appeared beside established work has most of the owner's running pushes, and ends when its
// requests no longer wait. An established family is exempt, because a stall gives it a backlog too.
func (l *Limiter) detectLoadSpike(key scheduler.Key, family *account, now time.Duration) bool {
	l.requests.recordEvent(now)
	family.requests.recordEvent(now)
	if now-family.loadSpikeAt < sustainedLoadWindow {
		if l.cpu.repositoryCounts[getShareID(key)] > 0 {
			family.loadSpikeAt = now
		}
		return true
	}
	if now-family.requests.start > sustainedLoadWindow || family.requests.start-l.requests.start < sustainedLoadWindow/2 {
		return false
	}
	pushCount := l.pushes.familyCounts[getFamilyID(key)]
	if 2*pushCount <= max(l.pushes.repositoryCount, int(l.getMinSlots())) {
		return false
	}
	family.loadSpikeAt = now
	return true
}
