package core

import (
	"slices"

	"gitfleet/internal/model"
)

// report is what a node tells a recovering replica about its own replica of the group.
type report struct {
	term uint64
	last entryID
	// voters are in effect at commit, and latestVoters from latestIndex to the end of the log.
	commit, latestIndex  uint64
	voters, latestVoters []model.NodeID
	isLeader             bool
	// match is the last entry that the requester has acknowledged to this leader.
	match entryID
	// isConfirmed means that a quorum confirmed the leadership after the request arrived, and
	// that the requester is not a voter.
	isConfirmed bool
}

func appendReport(buffer []byte, r report) []byte {
	buffer = appendIntegers(buffer, r.term, r.last.index, r.last.term, r.commit, r.latestIndex)
	buffer = appendNodes(appendNodes(buffer, r.voters), r.latestVoters)
	return appendIntegers(buffer, encodeBool(r.isLeader), r.match.index, r.match.term, encodeBool(r.isConfirmed))
}

func (d *decoder) readReport() report {
	return report{term: d.readInteger(), last: d.readEntryID(), commit: d.readInteger(), latestIndex: d.readInteger(),
		voters: d.readNodes(), latestVoters: d.readNodes(),
		isLeader: d.readBool(), match: d.readEntryID(), isConfirmed: d.readBool()}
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
	return report{term: term, last: last, commit: r.log.commit, latestIndex: latest.index,
		voters: r.log.getMembership(r.log.commit).voters, latestVoters: latest.voters}
}

func (n *Node) writeTombstone(shard model.ShardID) {
	n.log.appendRecord(appendReport(n.log.beginRecord(recordTombstone, shard), n.tombstones[shard]), nil)
}

// reportRequest is a request that is being answered.
type reportRequest struct {
	node  *Node
	from  model.NodeID
	shard model.ShardID
	nonce uint64
}

func (n *Node) handleReportRequest(from model.NodeID, shard model.ShardID, nonce uint64) {
	request := reportRequest{n, from, shard, nonce}
	if sent := request.sendReport(false); sent.isLeader && !sent.hasVoter(from) {
		n.replicasByShard[shard].ConfirmLeadership(request)
	}
}

// Complete implements Read.
func (q reportRequest) Complete(_ uint64, err error) {
	if err == nil {
		q.sendReport(true)
	}
}

func (q reportRequest) sendReport(isConfirmed bool) report {
	answer := q.node.buildReport(q.shard)
	if r := q.node.replicasByShard[q.shard]; r != nil && r.leadership != nil {
		match := r.getProgress(q.from).Match
		answer.isLeader, answer.match = true, entryID{match, r.log.getTerm(match)}
		answer.isConfirmed = isConfirmed && !answer.hasVoter(q.from)
	}
	p := q.node.addMessage(q.from, messageReport, q.shard, q.nonce)
	p.batch = appendReport(p.batch, answer)
	return answer
}
