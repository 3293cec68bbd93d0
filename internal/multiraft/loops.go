package multiraft

import (
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/multiraft/core"
)

const (
	syncRetryInterval = 250 * time.Millisecond
	releaseInterval   = time.Second
)

// notifyChannel leaves a signal in a channel of capacity 1.
func notifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// waitForSignal returns false if ctx ends first.
func waitForSignal[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// sleepContext returns false if ctx ends first.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	return waitForSignal(ctx, time.After(duration))
}

func (h *Host) flushNode() {
	h.node.Flush()
	if h.node.HasUnsyncedRecords() {
		notifyChannel(h.syncRequests)
	}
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
func (h *Host) runTickLoop() {
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	for waitForSignal(h.ctx, ticker.C) {
		h.executor.submitAndWait(func() {
			if h.isActive {
				h.node.Tick()
			}
		})
	}
}

// runSyncLoop commits the log in groups. It outlasts a full or failing disk by retrying;
// meanwhile the core acknowledges nothing, bounds the backlog and gives up its leaderships.
func (h *Host) runSyncLoop() {
	isFailing := false
	for waitForSignal(h.ctx, h.syncRequests) {
		startTime := time.Now()
		offset, err := h.log.Sync()
		if err != nil {
			if syncErrorsTotal.Inc(); !isFailing {
				slog.Error("cannot write the Raft log; retrying", "error", err)
			}
			sleepContext(h.ctx, syncRetryInterval)
			notifyChannel(h.syncRequests)
		} else {
			syncSeconds.Observe(time.Since(startTime).Seconds())
			h.executor.submitAndWait(func() { h.node.ReportSynced(offset) })
		}
		isFailing = err != nil
	}
}

func (h *Host) runReleaseLoop() {
	for sleepContext(h.ctx, releaseInterval) {
		if err := h.log.ReleaseSegments(); err != nil {
			slog.Warn("cannot free truncated log segments", "error", err)
		}
		start, end := h.log.GetRange()
		logBytes.Set(float64(end - start))
	}
}
