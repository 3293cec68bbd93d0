package core

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
)

// sendHeartbeats sends one heartbeat to each peer. It carries a claim for every group that this
// node leads and a support for every group in which it follows that peer. A claim or support that
// changes nothing does not reach Raft, so an idle group sleeps without a protocol for it.
func (n *Node) sendHeartbeats() {
	n.nextHeartbeatTick, n.hasAnnouncedOmission = n.now+HeartbeatTicks, n.canOmitHeartbeat()
	for _, r := range n.replicas {
		for _, members := range [][]model.NodeID{r.dispatched.Voters, r.dispatched.Learners} {
			for _, member := range members {
				if member != n.config.Self {
					n.getPeer(member).isShared = true
				}
			}
		}
		if l := r.leadership; l != nil {
			l.caughtUpIndex, l.heartbeatCommit = l.heartbeatCommit, r.log.commit
			r.sendClaims()
		} else if r.leader != 0 {
			n.addMessage(r.leader, messageSupport, r.shard, r.log.term, r.snapshot.minimumIndex)
			n.getPeer(r.leader).isShared = true
		}
		if r.leadership != nil || n.hasNetworkFault() { // The reports keep leaderships from returning during the fault.
			r.querySilentVoters()
		}
	}
	flags := model.ShardID(n.getHeartbeatFlags())
	for _, p := range n.peers {
		if p.isShared || n.now-p.lastRequestTick < peerTimeoutTicks {
			n.addMessage(p.id, messageHeartbeat, flags, encodeBool(p.isShared), encodeBool(n.canLead()))
		}
		if !p.isShared {
			p.sharedSinceTick, p.isReported = 0, false
		} else if p.sharedSinceTick == 0 {
			p.sharedSinceTick = n.now
		}
		p.isShared = false
	}
}

func (r *Replica) sendClaims() {
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		r.node.addMessage(f.peer.id, messageClaim, r.shard, r.log.term, min(progress.Match, r.log.commit))
	})
}

// handleHeartbeat starts elections in the groups that from has stopped claiming.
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
	for _, r := range n.replicas {
		r.processReady()
		if r.leader == from.id && r.claimSequence != from.receivedSequence {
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
func (r *Replica) handleSupport(from model.NodeID, term, minimumSnapshotIndex uint64) {
	if r.markFollowerHeard(from, term) == nil {
		return
	}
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
