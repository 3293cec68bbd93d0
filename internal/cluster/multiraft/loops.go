package multiraft

import (
	"log/slog"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/wait"
)

const (
	syncRetryInterval = 250 * time.Millisecond
	slowSyncDuration  = time.Second

	// A sync that minPacedGroupCount groups waited for is followed by the next no sooner than
	// pacedSyncInterval after its start, so that independent callers share its CPU cost. One caller,
	// or many on one group, are limited by latency instead. See journal/design/raft-batching.md.
	pacedSyncInterval  = 4 * time.Millisecond
	minPacedGroupCount = 3
	// backlogSyncInterval is a fraction of the time that a push spends in the queues of saturated nodes.
	backlogSyncInterval = 8 * time.Millisecond
)

func (h *Host) prepareTask(isQueueable bool) {
	if isQueueable {
		h.node.BeginQueueing()
	} else {
		h.node.RunQueuedTasks()
	}
}

func (h *Host) flushNode() {
	h.node.Flush()
	if offset := h.node.GetRequiredOffset(); offset != h.requestedOffset {
		h.requestedOffset = offset
		h.syncSignal.Notify()
	}
	if !h.hasHoldTimer && h.node.HasHeldAppends() {
		h.hasHoldTimer = true
		time.AfterFunc(core.HoldInterval, h.releaseOverdueAppends)
	}
}

func (h *Host) releaseOverdueAppends() {
	h.executor.submit(func() {
		h.hasHoldTimer = false
		h.node.ReleaseOverdueAppends()
	})
}

func (h *Host) receiveBatch(from model.NodeID, batch []byte) {
	isQueued := h.executor.trySubmit(func() {
		if !h.isActive {
			return
		}
		if err := h.node.Receive(from, batch); err != nil {
			slog.Warn("dropping invalid Raft batch", "from", from, "error", err)
		}
	})
	if !isQueued {
		droppedBatchesTotal.Inc()
	}
}

// runTickLoop waits for each tick to run, so a node that is starved or paused skips ticks.
// Heartbeats are aligned to the wall clock: those of peers with similar clocks then arrive
// together and share one wake-up, and an idle node skips the ticks between them.
func (h *Host) runTickLoop() {
	var lastHeartbeatTime time.Time
	skippedCount := 0
	for wait.Sleep(h.ctx, wait.GetAlignedDelay(core.TickInterval)+time.Duration(skippedCount)*core.TickInterval) {
		tickTime := time.Now().Round(core.TickInterval)
		heartbeatTime := tickTime.Truncate(core.HeartbeatTicks * core.TickInterval)
		h.executor.submitAndWait(func() {
			if !heartbeatTime.Equal(lastHeartbeatTime) {
				lastHeartbeatTime = heartbeatTime
				h.node.RequestHeartbeat()
				h.releaseSignal.Notify()
			}
			if h.isActive {
				h.node.Tick()
				h.node.Flush()
				h.environment.flushDeferred()
			}
			if skippedCount = 0; h.isActive && tickTime.Equal(heartbeatTime) {
				skippedCount = h.node.SkipIdleTicks()
			}
		})
	}
}

// runSyncLoop commits the log in groups. It outlasts a full or failing disk by retrying;
// meanwhile the core acknowledges nothing, bounds the backlog and gives up its leaderships.
func (h *Host) runSyncLoop() {
	for h.syncSignal.Wait(h.ctx) {
		startTime, groupCount := time.Now(), 0
		offset, err := h.log.Sync()
		if err != nil {
			if syncErrorsTotal.Inc(); !h.isLogFailing.Load() {
				slog.Error("cannot write the Raft log; retrying", "error", err)
			}
			wait.Sleep(h.ctx, syncRetryInterval)
		} else {
			duration := time.Since(startTime)
			if syncSeconds.Observe(duration.Seconds()); duration > slowSyncDuration {
				slog.Warn("the disk delayed a sync of the Raft log", "duration", duration)
			}
			h.executor.submitAndWait(func() {
				groupCount = h.node.CountSyncingGroups()
				h.node.BeginQueueing()
				h.node.ReportSynced(offset)
			})
		}
		wasFailing := h.isLogFailing.Swap(err != nil)
		if err != nil || wasFailing { // A retry writes only the batch that failed.
			h.syncSignal.Notify()
		}
		time.Sleep(getSyncInterval(groupCount) - time.Since(startTime))
	}
}

// getSyncInterval returns the least time from the start of a sync that groupCount groups waited for to that of the next.
func getSyncInterval(groupCount int) time.Duration {
	switch {
	case groupCount > 1 && threads.HasBacklog():
		return backlogSyncInterval
	case groupCount >= minPacedGroupCount:
		return pacedSyncInterval
	default:
		return 0
	}
}

// runReleaseLoop runs with each heartbeat, because a timer of its own would wake an idle process again.
func (h *Host) runReleaseLoop() {
	for h.releaseSignal.Wait(h.ctx) {
		if err := h.log.ReleaseSegments(); err != nil {
			slog.Warn("cannot free truncated log segments", "error", err)
		}
		start, end := h.log.GetRange()
		logBytes.Set(float64(end - start))
	}
}
