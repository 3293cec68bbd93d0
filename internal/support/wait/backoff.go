package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff spaces the attempts of an operation, so that a slow or failing receiver gets less load.
// The nominal delay doubles from Initial to Max. Each actual delay differs from it by up to a
// quarter, at random, so callers that failed together do not retry together.
//
// A Backoff is not safe for concurrent use. Copy an unused one to share its settings.
type Backoff struct {
	Initial, Max time.Duration
	// Budget, if positive, is the time after the first Wait from which Wait allows no further attempt.
	Budget time.Duration

	nominalDelay  time.Duration
	firstWaitTime time.Time
}

// NextDelay returns the delay before the next attempt, and doubles the one after it.
func (b *Backoff) NextDelay() time.Duration {
	b.nominalDelay = min(max(2*b.nominalDelay, b.Initial), b.Max)
	return b.nominalDelay*3/4 + rand.N(b.nominalDelay/2+1)
}

// Wait sleeps for NextDelay and reports whether the caller may try again. It returns false when ctx
// ends, and without sleeping once Budget is spent.
func (b *Backoff) Wait(ctx context.Context) bool {
	if b.firstWaitTime.IsZero() {
		b.firstWaitTime = time.Now()
	}
	if b.Budget > 0 && time.Since(b.firstWaitTime) >= b.Budget {
		return false
	}
	return Sleep(ctx, b.NextDelay())
}

// Reset restores the initial delay and the whole budget. It follows a success or other progress.
func (b *Backoff) Reset() { b.nominalDelay, b.firstWaitTime = 0, time.Time{} }
