package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// A group of five voters can resume without the report of one. Whatever a stale disk has promised to that voter
// counts only together with a third voter, and the others are all reporters. Two rules keep them from being that third:
//
//   - A replica grants a pre-vote only from the preceding term. So no election is more than one term above a majority,
//     and the lost promises are at most one term above the highest report.
//   - The replica then asks each reporter to store that next term, and to report again. Earlier terms can commit no more,
//     and the replica grants no vote in that one.
//
// The timeout only decides when to try this, because it deposes a leader. See journal/design/five-voters.md.

// minVotersToOmitReport exceeds 4, because a removed voter that does not know it would be a second one without a report.
const minVotersToOmitReport = 5

// canOmitReport reports whether the replica should rejoin without the reports of missing. A leader would demote those voters instead.
func (r *Replica) canOmitReport(missing []model.NodeID, newest report) bool {
	if len(missing) != 1 || len(newest.voters) < minVotersToOmitReport || !slices.Contains(newest.voters, r.node.config.Self) || r.rejoin.isForced {
		return false
	}
	emptyCount := encodeBool(r.log.getLast().index == 0)
	for node, received := range r.rejoin.reports {
		emptyCount += encodeBool(received.last.index == 0 && slices.Contains(newest.voters, node))
		// A pending change may have been committed.
		hasSmallQuorum := received.latestIndex > newest.committed.index && len(received.latestVoters) < minVotersToOmitReport-1
		if hasSmallQuorum || r.hasReported(node) && (received.isTombstone || received.isLeader && r.rejoin.request.minTerm == 0) {
			return false
		}
	}
	// Two empty disks and the omitted one may have been a majority.
	own := r.log.getMembership(r.log.getLast().index)
	return emptyCount < 2 && (len(own.voters) >= minVotersToOmitReport-1 || own.index <= newest.committed.index)
}

// rejoinWithoutReport first requests the next term, and admits the replica once every other voter of required has stored it.
func (r *Replica) rejoinWithoutReport(omitted model.NodeID, required []model.NodeID, newest report) {
	isPresent := func(node model.NodeID) bool { return node != omitted && node != r.node.config.Self }
	switch minTerm := r.rejoin.request.minTerm; {
	case minTerm == 0:
		if r.isAwaitingReports() && r.node.now-r.rejoin.startTick >= lossTimeoutTicks {
			r.renewRequest(r.getHighestReportedTerm() + 1)
		}
	case !slices.ContainsFunc(required, func(node model.NodeID) bool { return isPresent(node) && r.rejoin.reports[node].term < minTerm }):
		if r.isAwaitingReports() {
			r.node.config.Logger.Info("resuming without the report of one voter", "shard", r.shard, "peer", omitted)
		}
		delete(r.rejoin.reports, omitted) // No candidate may reach the log of its earlier report.
		r.allowParticipation(r.computeFloor(newest.voters))
	}
}

// storeMinTerm reports whether the replica may answer a request with minTerm now. It takes a later epoch only from reports,
// and then answers with its lower term.
func (r *Replica) storeMinTerm(minTerm uint64) bool {
	if r.log.term < minTerm && model.GetRecoveryEpoch(r.log.term) == model.GetRecoveryEpoch(minTerm) {
		r.restartInTerm(minTerm)
	}
	return minTerm == 0 || r.log.isTermDurable()
}

// enterTermBeforePreVote moves a replica without a leader to the term of the sender of request. routeResponse waits until that is durable.
func (r *Replica) enterTermBeforePreVote(request *raftpb.Message) {
	if request.GetType() == raftpb.MsgPreVote && r.leader == 0 && r.log.term+1 < request.GetTerm() {
		r.restartInTerm(request.GetTerm() - 1)
	}
}
