package core

// A slowly growing log keeps old entries in its last file, and a recycled file keeps them until it is
// overwritten. An erasure replaces all files. See journal/design/garbage-collection.md.
const (
	// A requested erasure checkpoints every group, so the next one waits for minErasureTicks.
	minErasureTicks = 600
	// Without a request, an erasure starts after maxErasureTicks and waits for the usual checkpoints.
	maxErasureTicks = 3 * checkpointTicks
)

type erasureState struct {
	// requestedOffset is the end of the log at the last request, or 0 if its erasure has started.
	requestedOffset uint64
	// A group that has an entry before checkpointOffset is checkpointed without a delay.
	checkpointOffset uint64
	// lastTick is the start of the last erasure. No requested one starts before nextRequestTick.
	lastTick, nextRequestTick uint64
}

// RequestLogErasure has the entries that all groups have appended so far removed from the disk soon.
func (n *Node) RequestLogErasure() { n.compaction.erasure.requestedOffset = n.log.endOffset }

func (n *Node) startDueErasure() {
	erasure := &n.compaction.erasure
	switch {
	case erasure.requestedOffset != 0 && erasure.requestedOffset <= n.log.syncedOffset && n.now >= erasure.nextRequestTick:
		*erasure = erasureState{checkpointOffset: n.log.endOffset, nextRequestTick: n.now + minErasureTicks}
	case n.now-erasure.lastTick < maxErasureTicks || n.lastEntryTick < erasure.lastTick:
		return
	}
	erasure.lastTick = n.now
	n.log.Shrink()
	n.copyStates()
}
