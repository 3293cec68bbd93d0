package core

import (
	"slices"
)

// SkipIdleTicks advances the timers to the tick before the next heartbeat, if the node is idle and
// no timer is about to expire. It returns the number of calls of Tick that the driver then omits.
// A timeout that starts in the meantime lasts up to that many ticks longer, and never shorter.
func (n *Node) SkipIdleTicks() int {
	if n.nextHeartbeatTick <= n.now || !n.isQuiescent() {
		return 0
	}
	skippedCount := n.nextHeartbeatTick - 1 - n.now
	n.now += skippedCount
	n.lastSyncTick = n.now
	return int(skippedCount)
}

// isQuiescent reports whether the node is idle and its groups only exchange heartbeats.
func (n *Node) isQuiescent() bool {
	return n.isIdle() && !n.HasUnsyncedRecords() && !slices.ContainsFunc(n.awakeReplicas, (*Replica).needsEveryTick) &&
		!slices.ContainsFunc(n.peers, func(p *peer) bool { return p.sleep.condition == peerSteady && n.now-p.lastHeardTick > 2*HeartbeatTicks })
}

// Heartbeats are most of an idle node's CPU time, so a quiescent node omits every second one. It
// announces that in the one before, and its peers then count the omitted one as received. Every
// timeout thus keeps its margin, and expires up to HeartbeatTicks later after a failure.

func (n *Node) canOmitHeartbeat() bool {
	return n.isQuiescent() && n.canLead()
}

func (n *Node) sendOrOmitHeartbeats() {
	if !n.hasAnnouncedOmission || !n.canOmitHeartbeat() {
		n.sendHeartbeats()
		return
	}
	n.hasAnnouncedOmission, n.nextHeartbeatTick = false, n.now+HeartbeatTicks
}

// creditOmittedHeartbeats repeats the effect on the timers of each heartbeat that announced an omission.
func (n *Node) creditOmittedHeartbeats() {
	advance := func(tick *uint64) { *tick = min(*tick+HeartbeatTicks, n.now) }
	for _, p := range n.peers {
		if !p.hasAnnouncedOmission || n.now-p.lastHeardTick < HeartbeatTicks {
			continue
		}
		p.hasAnnouncedOmission = false
		advance(&p.lastHeardTick)
		advance(&p.lastHealthyTick)
		advance(&p.lastRequestTick)
		for _, r := range n.awakeReplicas {
			if r.leadership == nil {
				continue
			}
			if f := r.findFollower(p.id); f != nil && r.isResponsive(f) {
				advance(&f.lastHeardTick)
			}
		}
	}
}

// needsEveryTick is false if the replica only waits for heartbeats, and its leader's arrive on time.
func (r *Replica) needsEveryTick() bool {
	switch l := r.leadership; {
	case r.leader == 0 || r.rejoin != nil:
		return true
	case l != nil:
		return len(l.reads) > 0 || l.transferee != 0
	default:
		return r.node.now-r.node.getPeer(r.leader).lastHeardTick > 2*HeartbeatTicks
	}
}
