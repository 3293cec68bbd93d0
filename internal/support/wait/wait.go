// Package wait has the cancellable waits of background loops and retries.
package wait

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Signal(nil).WaitWithTimeout(ctx, duration)
}

// IdlePeriod is the interval of the heartbeats between nodes. Waking an idle process costs more than
// most periodic work, so such work uses a multiple of it with GetAlignedDelay and shares that wake-up.
const IdlePeriod = 300 * time.Millisecond

// GetAlignedDelay returns the time until the wall clock shows a multiple of interval. That is
// between a half and one and a half intervals, whatever the wall clock does.
func GetAlignedDelay(interval time.Duration) time.Duration {
	now := time.Now()
	return now.Round(interval).Add(interval).Sub(now)
}

// Signal wakes one goroutine. Notifications that it has not received yet are merged into one.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify ends the current or the next wait. It does not block.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns true after a notification, or false if ctx ends first.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}

// WaitWithTimeout returns after a notification, after timeout or when ctx ends, and reports
// whether ctx is still active.
func (s Signal) WaitWithTimeout(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
