package core

import (
	"math"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// This file implements ReadIndex (section 6.4 of the Raft dissertation) outside the library,
// whose rounds go to every follower and can trigger appends.

// maxReadLag is how many more unanswered batches than another voter make reads avoid a peer.
// If that peer has failed, the reads in those batches wait for ExtendReadRound.
const maxReadLag = 3

// Read receives the outcome of ConfirmLeadership, exactly once.
type Read interface {
	Complete(term uint64, err error)
}

// pendingRead completes once a quorum has answered round or a later one and index is applied.
type pendingRead struct {
	round, index uint64
	read         Read
}

// ConfirmLeadership completes read once a quorum has confirmed, after this call, that the replica
// leads, and every entry committed before this call is applied.
func (r *Replica) ConfirmLeadership(read Read) {
	r.processReady()
	switch l := r.leadership; {
	case l == nil:
		read.Complete(0, NewNotLeaderError(r.shard, r.leader))
	case len(l.reads) >= maxPendingReads:
		read.Complete(0, status.Errorf(status.Overloaded, "shard %d has %d unconfirmed reads", r.shard, len(l.reads)))
	default:
		l.reads = append(l.reads, pendingRead{l.readRound + 1, max(r.log.commit, l.firstIndex), read})
		r.markChanged()
	}
}

// GetTermReport returns what the replica would answer to a read round now. Unlike the other
// methods, it is safe for concurrent use.
func (r *Replica) GetTermReport() model.TermReport {
	return model.TermReport{Node: r.node.config.Self, Term: r.reportedTerm.Load()}
}

// GetTermVersion returns a number that changes whenever a result of GetTermReport or FindReadIndex may have changed
// on this node, except for the index. It does so before that change has an effect, and starts at a random value.
// It is safe for concurrent use.
func (n *Node) GetTermVersion() uint64 { return n.termVersion.Load() }

func (r *Replica) publishTerm(term uint64) {
	r.reportedTerm.Store(term)
	r.node.termVersion.Add(1)
}

func (r *Replica) publishLeadership(published *publishedLeadership) {
	r.publishedLeadership.Store(published)
	r.node.termVersion.Add(1)
}

// publishedLeadership is the immutable part of a leader's state that other goroutines see. It is replaced
// before a change of the membership has any effect, and removed before a vote in a later term is sent.
type publishedLeadership struct {
	term, firstIndex uint64
	voters           []model.NodeID
}

// FindReadIndex reports whether the replica leads, and is a quorum with the one that gave termReport. A read
// that began before both is then current once index is applied. It is safe for concurrent use.
func (r *Replica) FindReadIndex(termReport model.TermReport) (index uint64, isConfirmed bool) {
	published := r.publishedLeadership.Load()
	if published == nil || published.term != termReport.Term {
		return 0, false
	}
	voteCount := 1
	if termReport.Node != r.node.config.Self && slices.Contains(published.voters, termReport.Node) {
		voteCount++
	}
	return max(r.publishedCommit.Load(), published.firstIndex), voteCount > len(published.voters)/2
}

// GetReadCondition returns the term reports for which FindReadIndex succeeds now, or zero if the replica does not lead
// or needs no follower or several. It is safe for concurrent use.
func (r *Replica) GetReadCondition() (condition model.ReadCondition) {
	published := r.publishedLeadership.Load()
	if published == nil || len(published.voters)/2 != 1 || !slices.Contains(published.voters, r.node.config.Self) {
		return condition
	}
	followers := condition.Followers[:0]
	for _, voter := range published.voters {
		if voter != r.node.config.Self {
			followers = append(followers, voter)
		}
	}
	condition.Term = published.term
	return condition
}

// ConfirmWithTermReport is ConfirmLeadership for a read that began before termReport was taken.
// It needs no round if the reporting replica and this one are a quorum.
func (r *Replica) ConfirmWithTermReport(termReport model.TermReport, read Read) {
	if r.node.isQueueing {
		r.queueCall(func() { r.ConfirmWithTermReport(termReport, read) })
		return
	}
	r.processReady()
	if index, isConfirmed := r.FindReadIndex(termReport); isConfirmed && r.applied >= index {
		read.Complete(termReport.Term, nil)
	} else {
		r.ConfirmLeadership(read)
	}
}

// startReadRound asks just enough voters to confirm the reads that arrived since the last round.
func (r *Replica) startReadRound() {
	l := r.leadership
	if l == nil || len(l.reads) == 0 || l.reads[len(l.reads)-1].round <= l.readRound {
		return
	}
	l.readRound++
	for range len(r.dispatched.Voters) / 2 {
		f := r.chooseReadFollower()
		if f == nil {
			r.repeatReadRound()
			break
		}
		r.sendReadRequest(f)
	}
	r.completeReads()
}

// chooseReadFollower returns a responsive voter that has not been asked in this round, or nil.
// It prefers one whose node gets a batch anyway, and then the next node id in cyclic order, so
// that the rounds of different groups share batches.
func (r *Replica) chooseReadFollower() (chosen *follower) {
	self, minUnansweredCount := r.node.config.Self, math.MaxInt
	for _, f := range r.leadership.followers {
		if r.canConfirmRound(f) {
			minUnansweredCount = min(minUnansweredCount, f.peer.unansweredReadCount)
		}
	}
	for _, f := range r.leadership.followers {
		switch {
		case !r.canConfirmRound(f) || f.peer.unansweredReadCount-minUnansweredCount >= maxReadLag:
		case len(f.peer.batch) > 0:
			return f
		case chosen == nil || f.peer.id-self < chosen.peer.id-self:
			chosen = f
		}
	}
	return chosen
}

func (r *Replica) canConfirmRound(f *follower) bool {
	return f.isVoter && f.requestedRound != r.leadership.readRound && r.isResponsive(f)
}

// ExtendReadRound sends the current round to the voters that have not been asked, if a read still waits.
func (r *Replica) ExtendReadRound() {
	if r.processReady(); r.leadership == nil || len(r.leadership.reads) == 0 {
		return
	}
	r.startReadRound()
	for _, f := range r.leadership.followers {
		if f.isVoter && f.requestedRound < r.leadership.readRound {
			r.sendReadRequest(f)
		}
	}
}

// repeatReadRound sends the current round to every voter that has not answered it.
func (r *Replica) repeatReadRound() {
	if l := r.leadership; len(l.reads) > 0 {
		for _, f := range l.followers {
			if f.isVoter && f.confirmedRound < l.readRound {
				r.sendReadRequest(f)
			}
		}
	}
}

func (r *Replica) sendReadRequest(f *follower) {
	f.requestedRound = r.leadership.readRound
	p := r.node.addMessage(f.peer.id, messageReadRequest, r.shard, r.leadership.term, f.requestedRound)
	if p.lastReadSequence != p.sentSequence {
		p.lastReadSequence = p.sentSequence
		p.unansweredReadCount++
	}
}

// handleReadRequest confirms that this replica has not voted in a term after term.
func (r *Replica) handleReadRequest(from model.NodeID, term, round uint64) {
	if term >= r.log.term {
		r.node.addMessage(from, messageReadResponse, r.shard, term, round)
	}
}

func (r *Replica) handleReadResponse(from model.NodeID, term, round uint64) {
	if f := r.markFollowerHeard(from, term); f != nil {
		f.confirmedRound = max(f.confirmedRound, round)
		r.completeReads()
	}
}

func (r *Replica) completeReads() {
	l, count := r.leadership, 0
	for _, pending := range l.reads {
		if pending.index > r.applied || !r.hasQuorum(func(f *follower) bool { return f.confirmedRound >= pending.round }) {
			break
		}
		pending.read.Complete(l.term, nil)
		count++
	}
	l.reads = slices.Delete(l.reads, 0, count)
}
