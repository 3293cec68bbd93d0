package core

import (
	"slices"

	"gitfleet/internal/model"
)

// reportRequest comes from a recovering replica.
type reportRequest struct {
	nonce uint64
	// committed is the newest committed entry that the requester has heard of, and voters are in
	// effect there.
	committed entryID
	voters    []model.NodeID
	// minTerm is 0, or the term that the receiver stores before it answers.
	minTerm uint64
}

func (r *Replica) sendReportRequest(to model.NodeID) {
	var p *peer
	if minTerm := r.rejoin.request.minTerm; minTerm != 0 {
		p = r.node.addMessage(to, messageReportRequestInTerm, r.shard, minTerm)
	} else {
		p = r.node.addMessage(to, messageReportRequest, r.shard)
	}
	p.batch = appendReportRequest(p.batch, r.rejoin.request)
}

func appendReportRequest(buffer []byte, r reportRequest) []byte {
	return appendNodes(appendIntegers(buffer, r.nonce, r.committed.index, r.committed.term), r.voters)
}

func (d *decoder) readReportRequest(minTerm uint64) reportRequest {
	return reportRequest{d.readInteger(), d.readEntryID(), d.readNodes(), minTerm}
}

// report is what a node tells a recovering replica about its own replica of the group.
type report struct {
	nonce           uint64
	term            uint64
	last, committed entryID
	// voters are in effect at committed, and latestVoters from latestIndex to the end of the log.
	latestIndex          uint64
	voters, latestVoters []model.NodeID
	isLeader             bool
	// match is the last entry that the requester has acknowledged to this leader.
	match entryID
	// isConfirmed means that a quorum confirmed the leadership after the request arrived, and
	// that the requester is not a voter.
	isConfirmed bool
	// isTombstone means that the described log has been destroyed.
	isTombstone bool
}

func appendReport(buffer []byte, r report) []byte {
	buffer = appendIntegers(buffer, r.nonce, r.term, r.last.index, r.last.term, r.committed.index, r.committed.term, r.latestIndex)
	buffer = appendNodes(appendNodes(buffer, r.voters), r.latestVoters)
	return appendIntegers(buffer, encodeBool(r.isLeader), r.match.index, r.match.term, encodeBool(r.isConfirmed), encodeBool(r.isTombstone))
}

func (d *decoder) readReport() report {
	return report{nonce: d.readInteger(), term: d.readInteger(), last: d.readEntryID(),
		committed: d.readEntryID(), latestIndex: d.readInteger(), voters: d.readNodes(), latestVoters: d.readNodes(),
		isLeader: d.readBool(), match: d.readEntryID(), isConfirmed: d.readBool(), isTombstone: d.readBool()}
}

func (r report) hasVoter(node model.NodeID) bool {
	return slices.Contains(r.voters, node) || slices.Contains(r.latestVoters, node)
}

// buildReport describes this node's log of shard. A removed replica keeps answering with its
// last report, the tombstone: if it answered like an empty disk, a rolled-back replica could
// form a quorum of a former membership.
func (n *Node) buildReport(shard model.ShardID) report {
	tombstone := n.tombstones[shard]
	r := n.replicasByShard[shard]
	if r == nil {
		return tombstone
	}
	term, last := max(tombstone.term, r.log.term), r.log.getLast()
	if last.isBefore(tombstone.last) {
		tombstone.term = term
		return tombstone
	}
	latest := r.log.getMembership(last.index)
	current := report{term: term, last: last, committed: entryID{r.log.commit, r.log.getTerm(r.log.commit)}, latestIndex: latest.index,
		voters: r.log.getMembership(r.log.commit).voters, latestVoters: latest.voters}
	if tombstone.hasEpochCommitAfter(current.committed) { // See storeLaterEpochCommit.
		current.committed, current.voters = tombstone.committed, tombstone.voters
	}
	return current
}

func (n *Node) writeTombstone(shard model.ShardID) {
	n.log.appendRecord(appendReport(n.log.beginRecord(recordTombstone, shard), n.tombstones[shard]), nil)
}

// reportSender answers one request.
type reportSender struct {
	node  *Node
	to    model.NodeID
	shard model.ShardID
	nonce uint64
}

func (n *Node) handleReportRequest(from model.NodeID, shard model.ShardID, request reportRequest) {
	r := n.replicasByShard[shard]
	if r != nil && (r.isRewriting() || !r.storeMinTerm(request.minTerm)) {
		return
	}
	// The indexes of an earlier epoch say nothing about this one.
	epoch := model.GetRecoveryEpoch(request.committed.term)
	if r != nil && epoch >= max(model.GetRecoveryEpoch(r.dispatched.Term), r.election.fenceEpoch) {
		r.adoptCommit(request.committed)
		if epoch > r.election.fenceEpoch || request.committed.index > r.election.fence.index {
			r.election.fence = membership{index: request.committed.index, voters: request.voters}
			r.election.fenceEpoch = epoch
		}
	}
	sender := reportSender{n, from, shard, request.nonce}
	if sent := sender.sendReport(false); sent.isLeader && !sent.hasVoter(from) {
		r.ConfirmLeadership(sender)
	}
}

// adoptCommit lets a replica without a leader learn that a membership change is committed.
// It may be the only one that reaches the requester's floor, and not know that it is a voter.
func (r *Replica) adoptCommit(committed entryID) {
	if r.leader == 0 && r.log.hasEntry(committed) && r.log.getMembership(committed.index).index > r.log.commit {
		r.log.commit = committed.index
		r.restartRaft()
	}
}

// Complete implements Read.
func (s reportSender) Complete(_ uint64, err error) {
	if err == nil {
		s.sendReport(true)
	}
}

func (s reportSender) sendReport(isConfirmed bool) report {
	answer := s.node.buildReport(s.shard)
	answer.nonce = s.nonce
	if r := s.node.replicasByShard[s.shard]; r != nil && r.leadership != nil {
		match := r.getProgress(s.to).Match
		answer.isLeader, answer.match = true, entryID{match, r.log.getTerm(match)}
		answer.isConfirmed = isConfirmed && !answer.hasVoter(s.to)
	}
	p := s.node.addMessage(s.to, messageReport, s.shard)
	p.batch = appendReport(p.batch, answer)
	return answer
}
