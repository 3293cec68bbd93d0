package pacing

import (
	"sync/atomic"
	"time"
)

const (
	activityWindow = 250 * time.Millisecond
	// minActiveCount events in a window, or 80 a second, make an activity active.
	minActiveCount = 20
)

// activity tells whether small operations are frequent.
// The zero value is ready for concurrent use.
type activity struct {
	count atomic.Uint64
	// batchStart is when count was last a multiple of minActiveCount. Both are times since any fixed epoch.
	batchStart, activeUntil atomic.Int64
}

// recordOperation reports a small operation.
func (a *activity) recordOperation(now time.Duration) {
	if a.count.Add(1)%minActiveCount != 0 {
		return
	}
	if previous := time.Duration(a.batchStart.Swap(int64(now))); previous != 0 && now-previous < activityWindow {
		a.activeUntil.Store(int64(now + 2*activityWindow))
	}
}

// isActive reports whether the recent operations were frequent.
func (a *activity) isActive(now time.Duration) bool { return now < time.Duration(a.activeUntil.Load()) }
