package core

import (
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxRunningCheckpoints does not limit checkpoints that a caller or a follower waits for.
	maxRunningCheckpoints = 3
	// retentionFactor times Config.CheckpointBytes is the most that is kept for a follower.
	retentionFactor = 4
	// checkpointBatchTicks separate the batches of checkpoints that time requires. A batch shares its threads and syncs.
	// A busy node starts each one when it is due, because a batch would delay its requests.
	checkpointBatchTicks = 30
)

// compactionState paces the checkpoints and truncations that bound the shared log.
type compactionState struct {
	// The last paced checkpoint started when the log ended at lastCheckpointOffset.
	lastCheckpointOffset uint64
	// peakGroupCount is the highest recent number of groups with unsaved entries, which was last seen at peakTick.
	// The current number falls with each checkpoint, so at its pace the last of n groups would wait log(n) periods.
	peakGroupCount, peakTick uint64
	// Up to creditTick, each tick has added peakGroupCount to checkpointCredit.
	// A paced checkpoint costs checkpointTicks of it.
	checkpointCredit, creditTick uint64
	// startOffset is the start of the log after the last truncation.
	startOffset uint64
	// The offsets [statesStart, statesEnd) hold the last copy of all states and tombstones.
	statesStart, statesEnd uint64
	// isShrinkPending is set if that copy shares its file with older entries.
	isShrinkPending bool
	erasure         erasureState
}

// getOffsetAfter returns the offset from which the replica's entries after index are stored.
func (r *Replica) getOffsetAfter(index uint64) uint64 {
	if index < r.log.base.index || index >= r.log.getLast().index {
		return r.node.log.endOffset
	}
	return r.log.getLocation(index + 1).Offset
}

// scheduleCheckpoints starts the required checkpoints and, if it is due, that of the group with
// the oldest entry. Under load the groups take turns, evenly spaced, so that each is saved about
// once per CheckpointBytes of log or per checkpointTicks, whichever passes first, and checkpoints
// never come in a burst.
func (n *Node) scheduleCheckpoints() {
	var oldest *Replica
	var oldestAge, activeCount, runningCount uint64
	activeCount = uint64(max(len(n.unsavedSleepers)-1, 0))
	for r := range n.iterateLogHolders {
		r.startRequiredCheckpoint()
		age := n.log.endOffset - r.getOffsetAfter(r.checkpoint.durableIndex)
		if age == 0 {
			r.checkpoint.savedTick = n.now
		}
		activeCount += encodeBool(age > 0)
		runningCount += encodeBool(r.checkpoint.runningIndex != 0)
		if age > oldestAge && r.canStartCheckpoint() {
			oldest, oldestAge = r, age
		}
	}
	c := &n.compaction
	if activeCount >= c.peakGroupCount || n.now-c.peakTick >= checkpointTicks {
		c.peakGroupCount, c.peakTick = activeCount, n.now
	}
	if elapsed := n.now - c.creditTick; elapsed >= checkpointBatchTicks || n.isBusy {
		c.checkpointCredit, c.creditTick = min(c.checkpointCredit, checkpointTicks)+min(elapsed, 2*checkpointBatchTicks)*c.peakGroupCount, n.now
	}
	if oldest == nil || runningCount >= maxRunningCheckpoints {
		return
	}
	target := n.config.CheckpointBytes
	isDue := oldestAge >= target/2 && n.log.endOffset-c.lastCheckpointOffset >= target/activeCount ||
		n.now-oldest.checkpoint.savedTick >= checkpointTicks/2 && c.checkpointCredit >= checkpointTicks
	delaysErasure := n.log.endOffset-oldestAge < n.compaction.erasure.checkpointOffset
	if isDue || oldestAge >= target+target/2 || (delaysErasure || n.isIdle()) && runningCount == 0 {
		c.lastCheckpointOffset, c.checkpointCredit = n.log.endOffset, max(c.checkpointCredit, checkpointTicks)-checkpointTicks
		oldest.startCheckpoint()
	}
}

func (n *Node) isIdle() bool { return n.now-n.lastEntryTick >= idleTicks }

// getRetainedOffset returns the first offset that the replica or one of its followers needs.
func (r *Replica) getRetainedOffset() uint64 {
	offset := r.getOffsetAfter(r.checkpoint.durableIndex)
	isBehind := func(f *follower) bool { return f.acknowledgedIndex < r.checkpoint.durableIndex }
	if r.leadership == nil || len(r.log.entries) == 0 || !slices.ContainsFunc(r.leadership.followers, isBehind) {
		return offset
	}
	r.visitFollowers(func(f *follower, progress tracker.Progress) { offset = min(offset, r.getNeededOffset(f, progress)) })
	return offset
}

// getNeededOffset returns the first offset that is kept for f, or math.MaxUint64 if there is none.
func (r *Replica) getNeededOffset(f *follower, progress tracker.Progress) uint64 {
	needed := r.getOffsetAfter(max(progress.Match, progress.PendingSnapshot, r.log.base.index))
	if !r.node.isRetained(needed, f.lastHeardTick) {
		return math.MaxUint64
	}
	return needed
}

// isRetained reports whether the log from offset on is kept for a follower that was last heard at lastHeardTick.
func (n *Node) isRetained(offset, lastHeardTick uint64) bool {
	return offset < n.log.endOffset && n.now-lastHeardTick < retentionTicks && n.log.endOffset-offset < retentionFactor*n.config.CheckpointBytes
}

// truncateLog drops the prefix of the shared log that no replica needs.
func (n *Node) truncateLog() {
	if n.log.syncedOffset < n.compaction.statesEnd {
		return
	}
	offset := n.getSleepersRetainedOffset()
	for r := range n.iterateLogHolders {
		offset = min(offset, r.getRetainedOffset())
	}
	if start := n.log.Truncate(min(offset, n.compaction.statesStart)); start != n.compaction.startOffset {
		n.compaction.startOffset = start
		for _, r := range n.replicas {
			r.log.dropEntriesBefore(start)
		}
	}
	canShrink := offset == n.log.endOffset
	if offset > n.compaction.statesEnd || canShrink && n.compaction.isShrinkPending && n.isIdle() {
		if canShrink {
			n.log.Shrink()
		}
		n.compaction.isShrinkPending = !canShrink
		n.copyStates()
	}
	n.startDueErasure()
	n.copyOldTails()
}

// copyStates repeats the records that must survive the truncation of everything before them.
func (n *Node) copyStates() {
	n.compaction.statesStart = n.log.endOffset
	for _, r := range n.replicas {
		r.log.writeState()
	}
	for _, shard := range slices.Sorted(maps.Keys(n.tombstones)) {
		n.writeTombstone(shard)
	}
	n.compaction.statesEnd = n.log.endOffset
}
