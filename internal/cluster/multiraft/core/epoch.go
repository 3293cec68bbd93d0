package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// beginEpoch moves a replica that proceeds without some voters to a term that they cannot have
// reached. An index and term thus still name one entry, and the next leader can tell from its term
// that committed entries may have been dropped.
func (r *Replica) beginEpoch() {
	increment := model.RecoveryEpoch(1 + r.node.random.Uint64N(model.MaxEpochIncrement))
	r.log.term = (model.GetRecoveryEpoch(r.getHighestReportedTerm()) + increment).GetFirstTerm()
}

// Recreate starts an empty history of a lost group in a new epoch. It is called on one of voters,
// directly after OpenReplica without a state. The others catch up from that one.
func (r *Replica) Recreate(voters []model.NodeID) {
	r.beginEpoch()
	r.writeBootstrapEntry(r.log.term, voters)
	r.loadState(Position{})
	r.startRecovery()
}

// admitEpoch reports whether Raft may see a message of term. A later epoch can mean that a forced recovery has dropped a majority
// of this replica's voters, which would then elect a leader above that epoch. So the replica first asks for reports.
// The voters that elect the first leader of an epoch are exempt, because they would otherwise await the lost ones again.
func (r *Replica) admitEpoch(from model.NodeID, term uint64, isVoteRequest bool) bool {
	epoch := model.GetRecoveryEpoch(r.log.term)
	if model.GetRecoveryEpoch(term) <= epoch {
		return true
	}
	if isFirstElection := isVoteRequest || epoch > model.GetRecoveryEpoch(r.log.getLast().term); isFirstElection && slices.Contains(r.dispatched.Voters, from) {
		return true
	}
	r.processReady()
	previous := r.recovery
	r.startRecovery()
	if previous != nil {
		r.recovery.isForced, r.recovery.exempted = previous.isForced, previous.exempted
	}
	r.recovery.isDiskCurrent = previous == nil || previous.isDiskCurrent
	r.recovery.contacts, r.recovery.laterEpochPeer = []model.NodeID{from}, from
	r.requestReports(false)
	return false
}

// canJoinFirstElection reports whether a replica that admitEpoch has stopped may proceed without the missing reports.
// Its disk has lost nothing, and the later epoch is that of a voter which has neither rewritten the membership nor seen a leader of it.
func (r *Replica) canJoinFirstElection(newest report) bool {
	peer := r.recovery.laterEpochPeer
	if !r.recovery.isDiskCurrent || !r.hasReported(peer) || !slices.Contains(newest.voters, peer) {
		return false
	}
	for _, received := range r.recovery.reports {
		if model.GetRecoveryEpoch(received.last.term) > model.GetRecoveryEpoch(r.log.getLast().term) {
			return false
		}
	}
	return true
}

// discardDroppedHistory reports whether request proves that a forced recovery has dropped entries
// which this replica holds as committed. The replica then starts again from a snapshot.
func (r *Replica) discardDroppedHistory(request *raftpb.Message) bool {
	committed := entryID{r.log.commit, r.log.getTerm(r.log.commit)}
	if request.GetTerm() < r.log.term || model.GetRecoveryEpoch(request.GetTerm()) == model.GetRecoveryEpoch(committed.term) {
		return false
	}
	// Terms never decrease in a log, so no entry up to the committed one has a later term.
	isDropped := request.GetIndex() <= committed.index && request.GetLogTerm() > committed.term
	for _, entry := range request.Entries {
		isDropped = isDropped || entry.GetIndex() <= committed.index && entry.GetTerm() > committed.term
	}
	if isDropped {
		r.DiscardState(fmt.Errorf("a forced recovery dropped the committed entry %d of term %d", committed.index, committed.term))
		r.snapshot.minimumIndex = 0 // The new history may be shorter.
	}
	return isDropped
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote
}

// isAwaitingLaterEpoch reports whether a non-voter that may hold a recovered history still has time to report.
// A term above the epoch of every reported commit shows that such a history may exist.
func (r *Replica) isAwaitingLaterEpoch(newest report) bool {
	isMissing := func(node model.NodeID) bool { return node != 0 && !r.hasReported(node) }
	hasUnexplainedEpoch := model.GetRecoveryEpoch(r.getHighestReportedTerm()) > model.GetRecoveryEpoch(newest.committed.term)
	return r.node.now-r.recovery.startTick < peerTimeoutTicks && (isMissing(r.recovery.laterEpochPeer) ||
		hasUnexplainedEpoch && slices.ContainsFunc(r.log.getMembership(r.log.getLast().index).learners, isMissing))
}
