package racequeue

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/model"
)

const (
	// MaxWait bounds one wait. It is well below the usual timeout of an HTTP proxy, which is a minute.
	MaxWait = 20 * time.Second
	// A turn without a push ends after turnTimeoutFactor times the average turn, within the bounds.
	turnTimeoutFactor              = 4
	minTurnTimeout, maxTurnTimeout = 50 * time.Millisecond, 2 * time.Second
	initialTurnDuration            = 100 * time.Millisecond
	averagedTurnCount              = 8
	// After maxIdleTurnCount consecutive turns without a push, waiting evidently gains nothing, and the queue is suspended.
	maxIdleTurnCount = 4
	maxWaiterCount   = 4096
	// A waiter overtakes the others after a turn that took overtakingFactor times as long as its own last attempt.
	overtakingFactor = 4
)

// queue orders the writers of one branch. It has waiters only while a writer has the turn.
type queue struct {
	// The caller of each method holds the mutex of repository.
	repository  *repository
	contendedAt time.Time
	waiters     []waiter
	// isSuspended lets nobody wait until the next rejection, so that turns without a push cannot prolong a race.
	isSuspended bool

	// turnEnd is closed when the current turn ends, and nil if there is none.
	turnEnd       chan struct{}
	holder        model.TokenID
	turnStart     time.Time
	turnTimer     *time.Timer
	turnDuration  time.Duration
	idleTurnCount int
}

type waiter struct {
	token     model.TokenID
	turnStart chan struct{}
	// expectedDuration is writer.attemptDuration, which is 0 before the first wait.
	expectedDuration time.Duration
}

func newQueue(r *repository) *queue {
	return &queue{repository: r, turnDuration: initialTurnDuration}
}

func (q *queue) hasTurn() bool { return q.turnEnd != nil }

func (q *queue) beginTurn(token model.TokenID) {
	turnEnd := make(chan struct{})
	q.turnEnd, q.holder, q.turnStart = turnEnd, token, time.Now()
	q.turnTimer = time.AfterFunc(min(max(turnTimeoutFactor*q.turnDuration, minTurnTimeout), maxTurnTimeout), func() {
		q.repository.mutex.Lock()
		defer q.repository.mutex.Unlock()
		if q.turnEnd == turnEnd {
			q.idleTurnCount++
			q.repository.recordIdleTurn(token, q.turnStart)
			q.endTurn()
		}
	})
}

// recordMove ends the turn whoever has moved the branch, because its holder has either won or can no longer win.
func (q *queue) recordMove() {
	if q.idleTurnCount = 0; q.hasTurn() {
		q.endTurn()
	}
}

// endTurn also averages a turn that has timed out, so that the timeout grows if all writers are slow.
func (q *queue) endTurn() {
	duration := time.Since(q.turnStart)
	q.turnDuration += (duration - q.turnDuration) / averagedTurnCount
	q.turnTimer.Stop()
	close(q.turnEnd)
	q.turnEnd = nil
	if q.idleTurnCount >= maxIdleTurnCount {
		for _, released := range q.waiters {
			close(released.turnStart)
		}
		q.waiters, q.idleTurnCount, q.isSuspended = nil, 0, true
	}
	if len(q.waiters) > 0 {
		// A much faster writer goes next, so that it waits for one slow turn and not for all. The oldest waiter follows it.
		isFaster := func(w waiter) bool { return w.expectedDuration > 0 && overtakingFactor*w.expectedDuration < duration }
		index := max(slices.IndexFunc(q.waiters, isFaster), 0)
		next := q.waiters[index]
		q.waiters, q.contendedAt = slices.Delete(q.waiters, index, index+1), time.Now()
		q.beginTurn(next.token)
		close(next.turnStart)
	}
}

// waitForTurn releases the mutex while it waits.
func (q *queue) waitForTurn(ctx context.Context, token model.TokenID, expectedDuration time.Duration, isPush bool, timeout time.Duration) {
	signal := q.turnEnd
	switch {
	case !q.hasTurn() && !isPush:
		q.beginTurn(token)
		return
	case !q.hasTurn() || len(q.waiters) == maxWaiterCount:
		return
	case !isPush:
		signal = make(chan struct{})
		q.waiters = append(q.waiters, waiter{token, signal, expectedDuration})
	}
	q.repository.mutex.Unlock()
	select {
	case <-signal:
		q.repository.mutex.Lock()
		return
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	q.repository.mutex.Lock()
	q.waiters = slices.DeleteFunc(q.waiters, func(w waiter) bool { return w.turnStart == signal })
}
