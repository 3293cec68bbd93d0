package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
)

// sendHeartbeats sends one heartbeat to each peer. It carries a claim for every awake group that this
// node leads and a support for every one in which it follows that peer. A claim or support that
// changes nothing does not reach Raft.
func (n *Node) sendHeartbeats() {
	n.nextHeartbeatTick, n.hasAnnouncedOmission = n.now+HeartbeatTicks, n.canOmitHeartbeat()
	n.updateDigests()
	n.updateConditions()
	n.awakeReplicas = slices.DeleteFunc(n.awakeReplicas, (*Replica).sendHeartbeatOrSleep)
	for _, p := range n.peers {
		p.isShared = p.isShared || p.sleep.memberCount+p.sleep.sleeperCount > 0
		if p.isShared || n.now-p.lastRequestTick < peerTimeoutTicks {
			flags := n.getHeartbeatFlags() | encodeBool(p.sleep.sleeperCount > 0)*heartbeatOmitsSleepers | uint64(p.sleep.digest)<<heartbeatDigestShift
			n.openBatch(p)
			p.batch = appendIntegers(p.batch, messageHeartbeat, flags, encodeBool(p.isShared), encodeBool(n.canLead()))
		}
		if !p.isShared {
			p.sharedSinceTick, p.isReported = 0, false
		} else if p.sharedSinceTick == 0 {
			p.sharedSinceTick = n.now
		}
		p.isShared = false
	}
}

// sendHeartbeatOrSleep reports whether the replica has fallen asleep. A leader first sends its commit index.
// If that claim is lost, the follower stays awake, and its support wakes the leader.
func (r *Replica) sendHeartbeatOrSleep() (isAsleep bool) {
	n, l := r.node, r.leadership
	if l != nil {
		l.caughtUpIndex, l.heartbeatCommit = l.heartbeatCommit, r.log.commit
		r.measureFollowerLags()
		r.sendClaims()
	}
	if r.trySleep() {
		return true
	}
	r.listAsAwake()
	r.visitMembers(func(p *peer) { p.isShared = true })
	if l == nil && r.leader != 0 {
		n.addMessage(r.leader, messageSupport, r.shard, r.log.term, r.snapshot.minimumIndex).isShared = true
	}
	if l != nil || n.hasNetworkFault() { // The reports keep leaderships from returning during the fault.
		r.querySilentVoters()
	}
	return false
}

func (r *Replica) sendClaims() {
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		r.node.addMessage(f.peer.id, messageClaim, r.shard, r.log.term, min(progress.Match, r.log.commit))
	})
}

// handleHeartbeat starts elections in the groups that from has stopped claiming, or stands for its omitted supports.
func (n *Node) handleHeartbeat(from *peer, flags uint64, expectsHeartbeats, canLead bool) {
	from.rejectsLeadership, from.isLogSlow = !canLead, flags&heartbeatSlowLog != 0
	from.hasAnnouncedOmission = flags&heartbeatOmitsNext != 0
	// A fault that this node shares, such as a stall of a common disk, is no reason to replace from.
	if from.isUnhealthy = flags&heartbeatUnhealthy != 0; !from.isUnhealthy || !n.isHealthy() {
		from.lastHealthyTick, from.lastHealthyArrivalTick = n.now, n.now
	}
	if expectsHeartbeats {
		from.lastRequestTick = n.now
	}
	from.sleep.remoteDigest = uint32(flags >> heartbeatDigestShift)
	n.updateCondition(from)
	omitsSleepers := flags&heartbeatOmitsSleepers != 0
	for _, r := range from.sleep.awakeReplicas {
		if r.processReady(); r.leadership != nil && omitsSleepers {
			if f := r.findFollower(from.id); f != nil && f.supportSequence != from.receivedSequence {
				r.handleSupport(from, r.log.term, 0)
			}
		} else if r.leader == from.id && r.claimSequence != from.receivedSequence && !omitsSleepers {
			r.forgetLeader()
		}
	}
}

func (r *Replica) handleClaim(from *peer, term, commit uint64) {
	if term >= r.log.term {
		r.claimSequence = from.receivedSequence
		if commit > r.log.getLast().index {
			// The leader counts on entries that this disk lost. Only a new term resets its progress.
			r.restartInTerm(term + 1)
		}
	}
	if term != r.log.term || from.id != r.leader || commit > r.log.commit {
		heartbeat := newRaftMessage(raftpb.MsgHeartbeat, from.id, r.node.config.Self, term)
		*heartbeat.Commit = commit
		r.stepRaft(heartbeat)
	}
}

// handleSupport retransmits whatever the follower lacks.
func (r *Replica) handleSupport(sender *peer, term, minimumSnapshotIndex uint64) {
	from := sender.id
	f := r.markFollowerHeard(from, term)
	if f == nil {
		return
	}
	r.wake()
	f.supportSequence = sender.receivedSequence
	switch progress := r.getProgress(from); {
	case minimumSnapshotIndex > r.log.commit && minimumSnapshotIndex <= r.log.getLast().index:
		// The follower had applied that entry, and this leader may need it to commit anything.
		r.log.commit = minimumSnapshotIndex
		r.restartRaft()
	case progress.State == tracker.StateSnapshot:
		r.renewSnapshotOffer(from, progress.PendingSnapshot, minimumSnapshotIndex)
	case progress.State == tracker.StateProbe || progress.Match < r.log.getLast().index:
		r.handleRaftMessage(newRaftMessage(raftpb.MsgHeartbeatResp, from, r.node.config.Self, term))
	}
}

// ListSharedPeers returns the nodes whose liveness is reported, in ascending order.
func (n *Node) ListSharedPeers() (ids []model.NodeID) {
	for _, p := range n.peers {
		if p.sharedSinceTick != 0 {
			ids = append(ids, p.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (n *Node) reportLiveness() {
	for _, p := range n.peers {
		if p.sharedSinceTick == 0 {
			continue
		}
		isLive := n.isLive(p.id) && !n.isLost(p)
		isKnown := isLive || n.now-p.sharedSinceTick >= 2*peerTimeoutTicks
		if isKnown && (!p.isReported || p.isReportedLive != isLive) {
			p.isReported, p.isReportedLive = true, isLive
			n.config.Environment.ReportLiveness(p.id, isLive)
		}
	}
}
