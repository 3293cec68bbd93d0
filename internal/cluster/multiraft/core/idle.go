package core

import "slices"

// SkipIdleTicks advances the timers to the tick before the next heartbeat, if the node is idle and
// no timer is about to expire. It returns the number of calls of Tick that the driver then omits.
// A timeout that starts in the meantime lasts up to that many ticks longer, and never shorter.
func (n *Node) SkipIdleTicks() int {
	if n.nextHeartbeatTick <= n.now || !n.isIdle() || n.HasUnsyncedRecords() || slices.ContainsFunc(n.replicas, (*Replica).needsEveryTick) {
		return 0
	}
	skippedCount := n.nextHeartbeatTick - 1 - n.now
	n.now += skippedCount
	n.lastSyncTick = n.now
	return int(skippedCount)
}

// needsEveryTick is false if the replica only waits for heartbeats, and its leader's arrive on time.
func (r *Replica) needsEveryTick() bool {
	switch l := r.leadership; {
	case r.leader == 0 || r.recovery != nil:
		return true
	case l != nil:
		return len(l.reads) > 0 || l.transferee != 0
	default:
		return r.node.now-r.node.getPeer(r.leader).lastHeardTick > 2*HeartbeatTicks
	}
}
