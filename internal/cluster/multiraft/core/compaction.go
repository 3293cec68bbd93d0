package core

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// maxRunningCheckpoints does not limit checkpoints that a caller or a follower waits for.
	maxRunningCheckpoints = 3
	// retentionFactor times Config.CheckpointBytes is the most that is kept for a follower.
	retentionFactor = 4
)

// compactionState paces the checkpoints and truncations that bound the shared log.
type compactionState struct {
	lastEntryTick uint64
	// The last paced checkpoint started when the log ended at lastCheckpointOffset.
	lastCheckpointOffset uint64
	// Up to creditTick, each tick has added the number of groups with unsaved entries to checkpointCredit.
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
	c.checkpointCredit, c.creditTick = min(c.checkpointCredit+(n.now-c.creditTick)*activeCount, checkpointTicks+activeCount), n.now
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

func (n *Node) isIdle() bool { return n.now-n.compaction.lastEntryTick >= idleTicks }

// getRetainedOffset returns the first offset that the replica or one of its followers needs.
func (r *Replica) getRetainedOffset() uint64 {
	offset := r.getOffsetAfter(r.checkpoint.durableIndex)
	if r.leadership == nil || len(r.log.entries) == 0 {
		return offset
	}
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		needed := r.getOffsetAfter(max(progress.Match, progress.PendingSnapshot, r.log.base.index))
		if r.node.now-f.lastHeardTick < retentionTicks && r.node.log.endOffset-needed < retentionFactor*r.node.config.CheckpointBytes {
			offset = min(offset, needed)
		}
	})
	return offset
}

// truncateLog drops the prefix of the shared log that no replica needs.
func (n *Node) truncateLog() {
	if n.log.syncedOffset < n.compaction.statesEnd {
		return
	}
	offset := n.log.endOffset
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
