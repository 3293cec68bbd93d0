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

// recreationEpochMargin exceeds the increments of 16 recoveries that the caller of Recreate does not know of.
const recreationEpochMargin = 16 * model.MaxEpochIncrement

// Recreate starts an empty history of a lost group in an epoch above lostEpoch, the highest known one, because a former
// holder's tombstone of a higher epoch would stop the group. It is called on one of voters, directly after OpenReplica
// without a state. The others catch up from that one.
func (r *Replica) Recreate(voters []model.NodeID, lostEpoch model.RecoveryEpoch) {
	r.log.term = (lostEpoch + recreationEpochMargin).GetFirstTerm()
	r.beginEpoch()
	r.writeBootstrapEntry(r.log.term, voters)
	r.loadState(Position{})
	r.startRejoin()
	r.rejoin.isRecreated = true
}

// acceptEpoch reports whether Raft may see a message of term. A later epoch can mean that a forced recovery has dropped a majority
// of this replica's voters, which would then elect a leader above that epoch. So a replica takes an epoch only from reports.
func (r *Replica) acceptEpoch(from model.NodeID, term uint64) bool {
	if model.GetRecoveryEpoch(term) <= model.GetRecoveryEpoch(r.log.term) {
		return true
	}
	if r.processReady(); r.raft == nil {
		return false // The state has been discarded.
	}
	r.restartRejoin()
	r.rejoin.contacts, r.rejoin.laterEpochPeer = []model.NodeID{from}, from
	r.requestReports(false)
	return false
}

func (r *Replica) restartRejoin() {
	previous := r.rejoin
	r.startRejoin()
	if previous != nil {
		r.rejoin.isForced, r.rejoin.exempted, r.rejoin.reports = previous.isForced, previous.exempted, previous.reports
		r.rejoin.survivors = previous.survivors
	}
}

// canJoinEpoch reports whether a replica that acceptEpoch has stopped may proceed without the missing reports.
// It was admitted before, so it only needs to learn from a voter what the later epoch has committed.
func (r *Replica) canJoinEpoch(newest report) bool {
	peer := r.rejoin.laterEpochPeer
	return r.hasReported(peer) && slices.Contains(newest.voters, peer)
}

// storeLaterEpochCommit stores the committed entry and voters of received in the tombstone if they belong to a later epoch.
// The record precedes that of any term of the epoch, and buildReport passes it on. So a replica with a dropped history
// never has such a term without knowing the recovered voters, also after a restart. See journal/bugs/returning-majority.md.
func (r *Replica) storeLaterEpochCommit(received report) {
	if model.GetRecoveryEpoch(received.committed.term) <= model.GetRecoveryEpoch(r.node.buildReport(r.shard).committed.term) {
		return
	}
	tombstone := r.node.tombstones[r.shard]
	tombstone.committed, tombstone.voters = received.committed, received.voters
	tombstone.term = max(tombstone.term, received.committed.term)
	r.node.tombstones[r.shard] = tombstone
	r.node.writeTombstone(r.shard)
	r.setFloor(r.rejoin.floor)
	// Recreate chose its epoch without reports, and the operator has given up every earlier history.
	r.rejoin.isForced = r.rejoin.isForced || r.rejoin.isRecreated
}

// isExcludedByLaterEpoch reports whether the log lacks an entry that a recovery epoch has committed without this replica as a voter.
func (r *Replica) isExcludedByLaterEpoch() bool {
	tombstone := r.node.tombstones[r.shard]
	return tombstone.hasEpochCommitAfter(r.log.getLast()) && !slices.Contains(tombstone.voters, r.node.config.Self)
}

func (r report) hasEpochCommitAfter(id entryID) bool {
	return model.GetRecoveryEpoch(r.committed.term) > 0 && id.isBefore(r.committed)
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

// isAwaitingLaterEpoch reports whether a non-voter that may hold a recovered history still has time to report.
// A term above the epoch of every reported commit shows that such a history may exist.
func (r *Replica) isAwaitingLaterEpoch(newest report) bool {
	isMissing := func(node model.NodeID) bool { return node != 0 && !r.hasReported(node) }
	hasUnexplainedEpoch := model.GetRecoveryEpoch(r.getHighestReportedTerm()) > model.GetRecoveryEpoch(newest.committed.term)
	return r.node.now-r.rejoin.startTick < peerTimeoutTicks && (isMissing(r.rejoin.laterEpochPeer) ||
		hasUnexplainedEpoch && slices.ContainsFunc(r.log.getMembership(r.log.getLast().index).learners, isMissing))
}
