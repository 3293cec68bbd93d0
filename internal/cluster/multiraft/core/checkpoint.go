package core

import "slices"

type checkpointState struct {
	// durableIndex is the index of the state machine's durable state.
	durableIndex uint64
	// savedTick is the last tick at which a checkpoint finished or none was needed.
	savedTick uint64
	// requiredIndex must become durable regardless of the size of the log.
	requiredIndex uint64
	// runningIndex is the index of the running checkpoint, or 0.
	runningIndex uint64
	retryTick    uint64
	waiters      []checkpointWaiter
}

type checkpointWaiter struct {
	index    uint64
	complete func(error)
}

// RequestCheckpoint calls complete once the entries applied so far are in a durable checkpoint,
// or a checkpoint has failed.
func (r *Replica) RequestCheckpoint(complete func(error)) {
	if r.isClosed {
		complete(r.newClosedError())
		return
	}
	r.checkpoint.requiredIndex = r.dispatched.Index
	r.checkpoint.waiters = append(r.checkpoint.waiters, checkpointWaiter{r.dispatched.Index, complete})
	r.completeCheckpointWaiters()
	r.startRequiredCheckpoint()
}

func (r *Replica) canStartCheckpoint() bool {
	return r.checkpoint.runningIndex == 0 && r.dispatched.Index > r.checkpoint.durableIndex &&
		r.node.now >= r.checkpoint.retryTick && !r.snapshot.isInstalling
}

func (r *Replica) startCheckpoint() {
	r.wake()
	r.checkpoint.runningIndex = r.dispatched.Index
	r.application.StartCheckpoint(r.dispatched)
}

func (r *Replica) startRequiredCheckpoint() {
	if r.checkpoint.requiredIndex > r.checkpoint.durableIndex && r.canStartCheckpoint() {
		r.startCheckpoint()
	}
}

// ReportCheckpoint completes Application.StartCheckpoint.
func (r *Replica) ReportCheckpoint(err error) {
	index := r.checkpoint.runningIndex
	isRequired := r.checkpoint.requiredIndex > r.checkpoint.durableIndex
	r.checkpoint.runningIndex = 0
	switch {
	case r.isClosed || r.snapshot.isInstalling || index > r.dispatched.Index:
		return // The state that was saved is being replaced.
	case err != nil:
		r.node.config.Logger.Warn("checkpoint failed", "shard", r.shard, "index", index, "error", err)
		r.checkpoint.retryTick = r.node.now + retryTicks
		r.failCheckpointWaiters(err)
	default:
		r.checkpoint.durableIndex, r.checkpoint.savedTick = index, r.node.now
		r.completeCheckpointWaiters()
	}
	if isRequired {
		r.startRequiredCheckpoint() // Moves require thousands of checkpoints, and the next tick continues the paced ones.
	} else {
		r.node.scheduleCheckpoints()
	}
}

func (r *Replica) completeCheckpointWaiters() {
	r.checkpoint.waiters = slices.DeleteFunc(r.checkpoint.waiters, func(waiter checkpointWaiter) bool {
		isDurable := waiter.index <= r.checkpoint.durableIndex
		if isDurable {
			waiter.complete(nil)
		}
		return isDurable
	})
}

func (r *Replica) failCheckpointWaiters(err error) {
	for _, waiter := range r.checkpoint.waiters {
		waiter.complete(err)
	}
	r.checkpoint.waiters, r.checkpoint.requiredIndex = nil, 0
}
