package multiraft

import (
	"sync/atomic"
	"time"

	"gitfleet/internal/support/wait"
)

// maxSyncDeferral bounds the time for which a leader's entry waits for a sync that another group needs.
const maxSyncDeferral = 10 * time.Millisecond

// syncTrigger decides when the log is synced. That affects only latency and cost, because the core
// counts no record before ReportSynced.
//
// An entry commits without its leader's disk if the followers are a quorum. A node that often
// syncs as a follower therefore leaves its own proposals to the next such sync. See journal/raft-batching.md.
type syncTrigger struct {
	signal wait.Signal
	timer  *time.Timer
	// isDeferring is set from the start of timer until a sync begins.
	isDeferring atomic.Bool

	// The other fields belong to the executor. The flags describe its current batch of tasks.
	hasDeferrableTask, hasUrgentTask bool
	endOffset                        uint64
	lastUrgentTime                   time.Time
}

func newSyncTrigger() *syncTrigger {
	signal := wait.NewSignal()
	timer := time.AfterFunc(maxSyncDeferral, signal.Notify)
	timer.Stop()
	return &syncTrigger{signal: signal, timer: timer}
}

// recordTask tells whether the records that the running task causes can wait.
func (t *syncTrigger) recordTask(isDeferrable bool) {
	t.hasDeferrableTask = t.hasDeferrableTask || isDeferrable
	t.hasUrgentTask = t.hasUrgentTask || !isDeferrable
}

// scheduleSync follows each batch of tasks, after which the log ends at endOffset.
func (t *syncTrigger) scheduleSync(endOffset uint64) {
	isUrgent := t.hasUrgentTask || !t.hasDeferrableTask
	hasNewRecords := endOffset != t.endOffset
	t.hasDeferrableTask, t.hasUrgentTask, t.endOffset = false, false, endOffset
	switch {
	case !hasNewRecords:
	case isUrgent:
		t.lastUrgentTime = time.Now()
		t.signal.Notify()
	case time.Since(t.lastUrgentTime) > maxSyncDeferral:
		t.signal.Notify()
	case !t.isDeferring.Swap(true):
		t.timer.Reset(maxSyncDeferral)
	}
}

// beginSync precedes each sync, which includes the deferred records.
func (t *syncTrigger) beginSync() {
	if t.isDeferring.Load() {
		// In the opposite order, this could stop a later timer and leave isDeferring set.
		t.timer.Stop()
		t.isDeferring.Store(false)
	}
}
