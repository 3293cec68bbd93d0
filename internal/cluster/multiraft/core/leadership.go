package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// leadership is the state of a leader in one term.
type leadership struct {
	term uint64
	// firstIndex and lastIndex are the first and last entries proposed in term.
	firstIndex, lastIndex uint64
	// heartbeatCommit and caughtUpIndex are the commit indexes at the last two heartbeats.
	heartbeatCommit, caughtUpIndex uint64
	followers                      []*follower
	proposals                      []pendingProposal
	reads                          []pendingRead
	// readRound is the last round that was started.
	readRound  uint64
	transferee model.NodeID
	// exemptedVoter is set by ExemptVoter, until the next change of the membership.
	exemptedVoter model.NodeID
	deferral      deferral
}

// follower is the leader's view of another voter or learner.
type follower struct {
	peer          *peer
	isVoter       bool
	lastHeardTick uint64
	// requestedRound and confirmedRound are the last read rounds sent and answered.
	requestedRound, confirmedRound uint64
	acknowledgedIndex              uint64
	// supportSequence is the sequence number of the batch with the last support.
	supportSequence uint64
	lag             followerLag
}

func (r *Replica) beginLeadership() {
	lastIndex := r.log.getLast().index
	r.leadership = &leadership{term: r.log.term, firstIndex: lastIndex, lastIndex: lastIndex,
		heartbeatCommit: r.log.commit, caughtUpIndex: r.log.commit}
	r.updateFollowers()
	r.node.config.Logger.Debug("became leader", "shard", r.shard, "term", r.log.term)
}

// endLeadership fails the pending requests. The application learns first that it stopped leading.
func (r *Replica) endLeadership() {
	r.stopDeferral()
	ended := r.leadership
	r.leadership = nil
	r.publishLeadership(nil)
	r.node.RequestHeartbeat()
	r.application.SetLeader(ended.transferee, 0)
	for _, pending := range ended.proposals {
		pending.proposal.Complete(nil, status.Errorf(status.OutcomeUnknown,
			"leadership of shard %d in term %d ended before entry %d was committed", r.shard, ended.term, pending.index))
	}
	for _, pending := range ended.reads {
		pending.read.Complete(0, NewNotLeaderError(r.shard, ended.transferee))
	}
}

// updateFollowers matches the followers to the membership.
func (r *Replica) updateFollowers() {
	var followers []*follower
	for _, node := range slices.Concat(r.dispatched.Voters, r.dispatched.Learners) {
		if node == r.node.config.Self {
			continue
		}
		f := r.findFollower(node)
		if f == nil {
			f = &follower{peer: r.node.getPeer(node), lastHeardTick: r.node.now}
		}
		f.isVoter = slices.Contains(r.dispatched.Voters, node)
		followers = append(followers, f)
	}
	r.leadership.followers, r.leadership.exemptedVoter = followers, 0
	r.publishLeadership(&publishedLeadership{r.leadership.term, r.leadership.firstIndex, r.dispatched.Voters})
}

func (r *Replica) findFollower(node model.NodeID) *follower {
	for _, f := range r.leadership.followers {
		if f.peer.id == node {
			return f
		}
	}
	return nil
}

// markFollowerHeard returns nil unless this replica leads node in term.
func (r *Replica) markFollowerHeard(node model.NodeID, term uint64) *follower {
	if r.leadership == nil || r.leadership.term != term {
		return nil
	}
	f := r.findFollower(node)
	if f != nil {
		f.lastHeardTick = r.node.now
	}
	return f
}

func (r *Replica) visitFollowers(visit func(*follower, tracker.Progress)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := r.findFollower(model.NodeID(id)); f != nil {
			visit(f, progress)
		}
	})
}

// getProgress returns the zero value if node is not a follower.
func (r *Replica) getProgress(node model.NodeID) (found tracker.Progress) {
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		if f.peer.id == node {
			found = progress
		}
	})
	return found
}

// isResponsive reports whether the follower has missed at most one heartbeat.
func (r *Replica) isResponsive(f *follower) bool {
	return r.node.now-f.lastHeardTick <= 2*HeartbeatTicks
}

func (r *Replica) isCaughtUp(f *follower, progress tracker.Progress) bool {
	return r.isResponsive(f) && progress.State == tracker.StateReplicate && progress.Match >= r.leadership.caughtUpIndex
}

func (r *Replica) canBecomeLeader(f *follower, progress tracker.Progress) bool {
	return f.isVoter && !f.peer.rejectsLeadership && r.isCaughtUp(f, progress)
}

// hasQuorum reports whether the leader and the voters that satisfy predicate are a majority.
func (r *Replica) hasQuorum(predicate func(*follower) bool) bool {
	count := 1
	for _, f := range r.leadership.followers {
		if f.isVoter && predicate(f) {
			count++
		}
	}
	return count > len(r.dispatched.Voters)/2
}

// getServingTerm returns the term in which the replica leads and has applied an entry, or 0.
func (r *Replica) getServingTerm() uint64 {
	if r.leadership == nil || r.applied < r.leadership.firstIndex {
		return 0
	}
	return r.leadership.term
}

func (r *Replica) tickLeader() {
	timeoutTicks := max(quorumTimeoutTicks, r.node.config.MinResignationTicks)
	if !r.hasQuorum(func(f *follower) bool { return r.node.now-f.lastHeardTick < timeoutTicks }) {
		r.node.config.Logger.Warn("leader lost its quorum", "shard", r.shard, "term", r.log.term)
		r.restartRaft()
		return
	}
	r.repeatReadRound()
	if r.leadership.transferee != 0 {
		r.attemptTransfer()
	}
	if !r.node.canLead() {
		r.transferToSuccessor()
	}
	r.demoteLostVoter()
}

// TransferLeadership starts a transfer to the voter node. Proposals are refused until it
// completes or times out.
func (r *Replica) TransferLeadership(node model.NodeID) error {
	r.wake()
	if r.processReady(); r.leader == node {
		return nil
	}
	if r.leadership == nil {
		return NewNotLeaderError(r.shard, r.leader)
	}
	if f := r.findFollower(node); f == nil || !r.canBecomeLeader(f, r.getProgress(node)) || f.peer.isLogSlow && !r.node.isLogSlow() {
		return status.Errorf(status.Unavailable, "node %v is not a caught-up voter of shard %d that can lead", node, r.shard)
	}
	r.startTransfer(node)
	return nil
}

// IsTransferring reports whether a transfer that this replica started is still undecided.
func (r *Replica) IsTransferring() bool {
	if r.processReady(); r.leadership != nil {
		return r.leadership.transferee != 0
	}
	return r.leader == 0 && r.node.now < r.transferDeadline && !r.isClosed
}

func (r *Replica) startTransfer(node model.NodeID) {
	if r.leadership.transferee == node {
		return
	}
	r.leadership.transferee, r.transferDeadline = node, r.node.now+transferTimeoutTicks
	r.attemptTransfer()
}

// attemptTransfer restarts the transfer, or ends it at its deadline. Raft asks the transferee only
// once, and that one declines until it has applied the last membership change.
func (r *Replica) attemptTransfer() {
	r.raft.TransferLeader(uint64(r.node.config.Self)) // This aborts the previous attempt.
	if r.node.now >= r.transferDeadline {
		r.leadership.transferee = 0
		return
	}
	r.sendClaims()
	r.raft.TransferLeader(uint64(r.leadership.transferee))
	r.needsEmptyAppends = true
	r.markStepped()
}

func (r *Replica) transferToSuccessor() {
	if successor := r.findSuccessor(); successor != 0 && r.leadership.transferee == 0 {
		r.startTransfer(successor)
	}
}

// findSuccessor returns a caught-up voter, or 0 if there is none or this replica does not lead.
// The choice varies, to spread a node's groups and to get past a voter that declines. A stalled
// log alone is no reason to choose a slow one: each election takes several syncs without service.
func (r *Replica) findSuccessor() model.NodeID {
	if r.leadership == nil {
		return 0
	}
	var candidates []model.NodeID
	acceptsSlowLog := r.node.isTransferringLeaderships() || r.node.isDeclaredUnhealthy
	r.visitFollowers(func(f *follower, progress tracker.Progress) {
		if r.canBecomeLeader(f, progress) && (acceptsSlowLog || !f.peer.isLogSlow) {
			candidates = append(candidates, f.peer.id)
		}
	})
	if len(candidates) == 0 {
		return 0
	}
	return candidates[r.node.random.IntN(len(candidates))]
}
