package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// If a machine is lost before its demotion commits, only the operator can say that it is gone.
// If its disk is the only one that the group has lost, every committed entry is on one of the others,
// and unlike ForceRecover this drops none. No replica can verify that, so the operator has to accept data loss.

// ExemptVoter lets the replica proceed without node, whose data the operator has given up.
// It has no effect while node is heard, and is repeated until the group has demoted node.
func (r *Replica) ExemptVoter(node model.NodeID) {
	if r.processReady(); r.isClosed || r.isRewriting() || r.node.isLive(node) {
		return
	}
	if r.leadership != nil && slices.Contains(r.dispatched.Voters, node) {
		r.leadership.exemptedVoter = node
		if r.log.isDurable() { // Repeat an acknowledgment that isDepartingAcknowledgment may have dropped.
			acknowledgment := newRaftMessage(raftpb.MsgAppResp, r.leader, r.leader, r.log.term)
			*acknowledgment.Index = r.log.getLast().index
			r.deliverResponse(acknowledgment)
		}
	}
	if r.leader != 0 {
		return
	}
	voters := r.dispatched.Voters
	if r.rejoin != nil {
		voters = r.rejoin.request.voters
	}
	if !r.isAwaitingReports() && len(voters) == minVoterCount && slices.Contains(voters, node) && slices.Contains(voters, r.node.config.Self) {
		r.startRejoin() // No election can succeed, so node has to be replaced.
	}
	if r.rejoin == nil {
		return
	}
	if !slices.Contains(r.rejoin.exempted, node) {
		r.rejoin.exempted = append(r.rejoin.exempted, node)
	}
	// A report from before the loss must not set a floor that only the lost disk reaches.
	if received, found := r.rejoin.reports[node]; found {
		received.last, received.latestIndex, received.nonce = received.committed, 0, 0
		r.rejoin.reports[node] = received
		r.evaluateReports()
	}
}

// proceedWithout admits the replica although the exempted voter has not reported, unless a committed
// entry may be on no other disk.
func (r *Replica) proceedWithout(exempted model.NodeID, newest report, floor entryID) {
	self := r.node.config.Self
	isEmpty := func(node model.NodeID) bool {
		return node == self && r.log.getLast().index == 0 || node != self && node != exempted && r.rejoin.reports[node].last.index == 0
	}
	switch {
	case r.rejoin.isAdmitted:
		r.allowParticipation(floor)
	case !slices.Contains(newest.voters, self) || slices.ContainsFunc(newest.voters, isEmpty) || r.snapshot.isInstalling || !r.log.isDurable():
	case len(newest.voters) > minVoterCount || !slices.Contains(newest.voters, exempted):
		r.node.config.Logger.Warn("proceeding without the report of a removed node", "shard", r.shard, "peer", exempted)
		r.adoptCommit(newest.committed)
		r.beginEpoch()
		r.allowParticipation(floor)
	case r.log.hasEntry(newest.committed):
		r.replaceLastPeer(exempted, newest)
	}
}

// replaceLastPeer gives the vote of exempted, the only other voter, to a learner. Nothing can have
// been committed without this replica, unless exempted has applied a pending promotion.
func (r *Replica) replaceLastPeer(exempted model.NodeID, newest report) {
	current := r.log.getMembership(r.log.getLast().index)
	if !slices.Equal(current.voters, newest.voters) {
		// Both voters elect each leader, so no leader replaces an entry that one of them has. Once the
		// promotion counts as committed, an election preserves what exempted and the new voter committed.
		r.log.commit = current.index
		r.log.writeState()
		return
	}
	var successor model.NodeID
	for _, node := range current.learners {
		if r.hasReported(node) && (successor == 0 || r.rejoin.reports[successor].last.isBefore(r.rejoin.reports[node].last)) {
			successor = node
		}
	}
	if successor == 0 {
		return // A single voter would acknowledge entries that are on one disk.
	}
	r.node.config.Logger.Warn("replacing a removed voter", "shard", r.shard, "peer", exempted, "successor", successor)
	r.beginEpoch()
	current = current.applyChange(Promote, successor)
	r.writeCommittedChange(r.log.term, Promote, successor, current)
	r.writeCommittedChange(r.log.term, AddLearner, exempted, current.applyChange(AddLearner, exempted))
	r.rejoin.rewriteOffset = r.log.writtenOffset
}

// isRewriting reports whether the entries before rewriteOffset could still be lost in a crash. Until
// then the replica neither applies nor reports them.
func (r *Replica) isRewriting() bool {
	return r.rejoin != nil && r.rejoin.rewriteOffset > r.node.log.syncedOffset
}
