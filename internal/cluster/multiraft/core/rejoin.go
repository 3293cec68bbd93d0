package core

import (
	"fmt"
	"maps"
	"slices"

	"gitfleet/internal/model"
)

// recovery implements the stale-disk rule. A starting replica cannot know whether its disk has
// lost votes or acknowledged entries, so it takes no part in Raft until every other voter has
// reported. Whatever it promised, it promised to one of them. It then
//
//   - adopts the highest reported term and grants no vote in it,
//   - moves one term further if the leader counts on entries that it lacks, and
//   - votes only for logs, its own included, that reach the floor: the best reported log.
//
// Recovery ends when its own log reaches the floor. A replica that is not a voter has no promise
// that still counts, so the word of a confirmed leader is enough for it; that lets a learner join
// while a voter is down. omitted_report.go has the rule for five voters.
type rejoin struct {
	// request has been sent since startTick. It is replaced whenever newer voters become known.
	request   reportRequest
	startTick uint64
	// reports holds each node's latest report, which may answer an earlier request.
	reports map[model.NodeID]report
	// contacts have sent traffic for the group and may know its membership.
	contacts []model.NodeID
	// laterEpochPeer is 0, or the node whose message began this recovery. Its report is awaited for peerTimeoutTicks.
	laterEpochPeer model.NodeID
	// isRecreated is set if Recreate began this recovery.
	isRecreated bool
	// isAdmitted is set once the reports suffice. From then on floor is valid.
	isAdmitted bool
	floor      entryID
	// isForced exempts the voters that have not reported within peerTimeoutTicks, once all of survivors have.
	isForced  bool
	survivors []model.NodeID
	// exempted holds the nodes of ExemptVoter.
	exempted []model.NodeID
	// rewriteOffset is the end of the records of replaceLastPeer or removeMissingVoters.
	rewriteOffset uint64
}

func (r *Replica) startRejoin() {
	r.stopRaft()
	r.rejoin = &rejoin{reports: map[model.NodeID]report{}}
	r.renewRequest(0)
}

func (r *Replica) renewRequest(minTerm uint64) {
	newest, _ := r.findVoters()
	r.rejoin.request = reportRequest{r.node.random.Uint64() | 1, newest.committed, newest.voters, minTerm}
	r.rejoin.startTick = r.node.now
	r.requestReports(true)
}

func (r *Replica) hasReported(node model.NodeID) bool {
	return node == r.node.config.Self || r.rejoin.reports[node].nonce == r.rejoin.request.nonce
}

func (r *Replica) isAwaitingReports() bool { return r.rejoin != nil && !r.rejoin.isAdmitted }

// canVoteFor reports whether a log that ends at last holds whatever this replica may have lost.
func (r *Replica) canVoteFor(last entryID) bool {
	return r.rejoin == nil || !last.isBefore(r.rejoin.floor)
}

func (r *Replica) tickRejoin() {
	if r.isAwaitingReports() && !r.isRewriting() {
		r.evaluateReports()
		r.applyStoredCommits()
	}
	switch {
	case r.rejoin == nil:
	case r.rejoin.isAdmitted && r.canVoteFor(r.log.getLast()):
		r.rejoin = nil
	case r.leader == 0:
		// Reports are refreshed after admission too: the floor may be an entry that its only
		// holder has since lost, in which case no candidate could reach it.
		isStarting := r.node.now-r.rejoin.startTick < peerTimeoutTicks
		if isDue := r.node.now%HeartbeatTicks == 0; isDue || isStarting {
			r.requestReports(isDue)
		}
	}
}

// applyStoredCommits lets a replica that keeps waiting for reports apply what its own log marks as committed.
// Forks in other shards can then read the immutable layers that they inherit from it. The Raft node gets no
// message and no tick, so its only output is those entries.
func (r *Replica) applyStoredCommits() {
	if !r.isAwaitingReports() || r.node.now-r.rejoin.startTick < peerTimeoutTicks || r.snapshot.isInstalling ||
		!r.log.isDurable() || r.applied < r.dispatched.Index || r.dispatched.Index >= r.log.commit {
		return
	}
	r.raft = newRawNode(r)
	r.markStepped()
	r.processReady()
	r.stopRaft()
}

func (r *Replica) requestReports(isRefresh bool) {
	if r.isRewriting() {
		return
	}
	_, required := r.findVoters()
	nodes := slices.Concat(required, r.getLatestVoters(), r.rejoin.contacts, r.rejoin.survivors, r.dispatched.Learners, r.node.config.Environment.GetReplicas(r.shard))
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != r.node.config.Self && (isRefresh || !r.hasReported(node)) {
			r.sendReportRequest(node)
		}
	}
}

func (r *Replica) getLatestVoters() []model.NodeID {
	return r.log.getMembership(r.log.getLast().index).voters
}

// findVoters returns the report with the highest commit index. required holds its voters and
// those of the best log, because its last change may have been committed as well.
func (r *Replica) findVoters() (newest report, required []model.NodeID) {
	newest = r.node.buildReport(r.shard)
	best := newest
	for _, node := range slices.Sorted(maps.Keys(r.rejoin.reports)) {
		candidate := r.rejoin.reports[node]
		if newest.committed.isBefore(candidate.committed) {
			newest = candidate
		}
		if best.last.isBefore(candidate.last) {
			best = candidate
		}
	}
	if best.latestIndex <= newest.committed.index {
		return newest, newest.voters
	}
	return newest, slices.Compact(slices.Sorted(slices.Values(slices.Concat(newest.voters, best.latestVoters))))
}

func (r *Replica) handleReport(from model.NodeID, received report) {
	if r.rejoin == nil || r.rejoin.request.nonce != received.nonce || r.isRewriting() {
		return
	}
	r.rejoin.reports[from] = received
	r.storeLaterEpochCommit(received)
	if received.isConfirmed {
		r.allowParticipation(received.last)
	} else {
		r.evaluateReports()
	}
}

// computeFloor returns the best reported log of the committed voters. A log whose holder cannot
// campaign would block every election, so two kinds are left out where they cannot hold a
// committed entry alone: that of a learner with a pending promotion (see isQuorumChanging), and
// destroyed ones, unless they and this replica are a majority.
func (r *Replica) computeFloor(voters []model.NodeID) (floor entryID) {
	isDestroyed := func(node model.NodeID) bool { return r.rejoin.reports[node].isTombstone }
	holders := slices.DeleteFunc(slices.Clone(voters), isDestroyed)
	if destroyedCount := len(voters) - len(holders); destroyedCount+1 > len(voters)/2 {
		holders = voters
	}
	for _, node := range holders {
		if last := r.rejoin.reports[node].last; floor.isBefore(last) {
			floor = last
		}
	}
	return floor
}

// evaluateReports admits the replica if every required voter has reported.
func (r *Replica) evaluateReports() {
	newest, required := r.findVoters()
	if r.rejoin.request.committed = newest.committed; !slices.Equal(newest.voters, r.rejoin.request.voters) {
		r.renewRequest(0)
	}
	floor, missing := r.computeFloor(newest.voters), slices.DeleteFunc(slices.Clone(required), r.hasReported)
	hasLostCommit := r.rejoin.isForced && r.isCommitMissingFromVoters(newest, floor)
	switch {
	case len(required) == 0:
	case r.isAwaitingLaterEpoch(newest):
	case len(missing) == 0 && !hasLostCommit:
		r.allowParticipation(floor)
	case r.canJoinEpoch(newest):
		r.allowParticipation(floor)
	case slices.ContainsFunc(r.rejoin.survivors, func(node model.NodeID) bool { return !r.hasReported(node) }):
	case r.rejoin.isForced && r.node.now-r.rejoin.startTick >= peerTimeoutTicks:
		r.proceedByForce(missing, newest, floor, hasLostCommit)
	case len(missing) == 1 && slices.Contains(r.rejoin.exempted, missing[0]) && r.node.now-r.rejoin.startTick >= peerTimeoutTicks:
		r.proceedWithout(missing[0], newest, floor)
	case r.canOmitReport(missing, newest):
		r.rejoinWithoutReport(missing[0], required, newest)
	}
}

// isCommitMissingFromVoters reports whether a committed entry is in no reported log of a voter. Only a learner,
// which cannot campaign, then has it.
func (r *Replica) isCommitMissingFromVoters(newest report, floor entryID) bool {
	hasCommit := slices.Contains(newest.voters, r.node.config.Self) && !r.log.getLast().isBefore(newest.committed)
	return !hasCommit && floor.isBefore(newest.committed)
}

func (r *Replica) setFloor(floor entryID) {
	if committed := r.node.tombstones[r.shard].committed; r.isExcludedByLaterEpoch() && floor.isBefore(committed) {
		floor = committed
	}
	r.rejoin.floor = floor
}

// allowParticipation sets the floor and, the first time, lets the replica take part in Raft.
func (r *Replica) allowParticipation(floor entryID) {
	if r.setFloor(floor); r.rejoin.isAdmitted {
		return
	}
	r.rejoin.isAdmitted = true
	term := r.getHighestReportedTerm()
	var leader model.NodeID
	for node, received := range r.rejoin.reports {
		if received.isLeader && received.term == term {
			leader = node
		}
	}
	if match := r.rejoin.reports[leader].match; match.index > r.log.commit && !r.log.hasEntry(match) {
		// match.term is 0 if the leader has truncated that entry. A loss is then possible, but only a shorter log proves it.
		if match.term != 0 || match.index > r.log.getLast().index {
			r.node.config.Logger.Warn("disk has lost acknowledged entries", "shard", r.shard,
				"acknowledged_index", match.index, "last_index", r.log.getLast().index)
		}
		term++
	}
	r.restartInTerm(term)
	if leader != 0 && r.raft != nil {
		r.handleClaim(r.node.getPeer(leader), r.rejoin.reports[leader].term, 0)
	}
}

func (r *Replica) getHighestReportedTerm() uint64 {
	term := r.node.buildReport(r.shard).term
	for _, received := range r.rejoin.reports {
		term = max(term, received.term)
	}
	return term
}

// ForceRecover makes a replica without a leader proceed with survivors, all of which must report, and without the other
// voters. Entries that only those hold are lost, so their disks must be banned. It is called on every surviving replica.
func (r *Replica) ForceRecover(survivors ...model.NodeID) {
	// A leader can keep its quorum and commit nothing, because a pending demotion needs a lost voter.
	for _, voter := range r.dispatched.Voters {
		if r.leadership != nil && !slices.Contains(survivors, voter) {
			r.ExemptVoter(voter)
		}
	}
	if r.processReady(); r.leader == 0 && !r.isClosed && (!r.isAwaitingReports() || !r.rejoin.isForced) {
		r.startRejoin()
		r.rejoin.isForced = true
	}
	if r.rejoin != nil && r.rejoin.isForced {
		r.rejoin.survivors = survivors
	}
}

// proceedByForce continues a forced recovery without the reports of missing.
func (r *Replica) proceedByForce(missing []model.NodeID, newest report, floor entryID, hasLostCommit bool) {
	switch {
	case !r.isAwaitingReports():
	case r.shouldRemoveMissingVoters(missing, hasLostCommit):
		r.beginEpoch()
		r.removeMissingVoters(missing)
		return // The reports of the remaining voters admit the replica once the change is durable.
	case !slices.Contains(newest.voters, r.node.config.Self):
		// A learner begins no epoch: no election would wait for it, so its term could depose the new leader.
	case hasMajorityWithout(newest.voters, missing):
		r.beginEpoch()
	default:
		// Another survivor rewrites the membership. An epoch of this one could reach the nodes of missing without that change.
		r.rejoin.isForced = false
		return
	}
	r.allowParticipation(floor)
}

func hasMajorityWithout(voters, missing []model.NodeID) bool {
	survivors := slices.DeleteFunc(slices.Clone(voters), func(node model.NodeID) bool { return slices.Contains(missing, node) })
	return len(survivors) > len(voters)/2
}

// shouldRemoveMissingVoters reports whether this replica has to rewrite the membership: the surviving voters are not a majority,
// or hasLostCommit is set. Only the survivor with the best log does so; the others learn it from that one.
func (r *Replica) shouldRemoveMissingVoters(missing []model.NodeID, hasLostCommit bool) bool {
	self, last := r.node.config.Self, r.log.getLast()
	current := r.log.getMembership(last.index)
	hasMajority := hasMajorityWithout(current.voters, missing) && hasMajorityWithout(r.log.getMembership(r.log.commit).voters, missing)
	if last.index == 0 || r.snapshot.isInstalling || !hasLostCommit && hasMajority {
		return false
	}
	for _, node := range slices.Concat(current.voters, current.learners, r.rejoin.survivors) {
		if other := r.rejoin.reports[node].last; last.isBefore(other) || other == last && node < self {
			return false
		}
	}
	return true
}

// removeMissingVoters commits a membership in which this replica is a voter and the nodes of missing are not members.
func (r *Replica) removeMissingVoters(missing []model.NodeID) {
	self, current := r.node.config.Self, r.log.getMembership(r.log.getLast().index)
	// The voters of this log are not among the required ones if a lost epoch has replaced them.
	missing = slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(slices.Concat(missing, current.voters), r.hasReported))))
	r.node.config.Logger.Warn("removing voters by force", "shard", r.shard, "voters", fmt.Sprint(missing))
	r.log.term = r.getHighestReportedTerm() + 1
	current = current.applyChange(Promote, self)
	r.writeCommittedChange(r.log.term, Promote, self, current)
	for _, node := range missing {
		current = current.applyChange(RemoveReplica, node)
		r.writeCommittedChange(r.log.term, RemoveReplica, node, current)
	}
	r.rejoin.rewriteOffset = r.log.writtenOffset
}
