package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

type pendingProposal struct {
	index    uint64
	proposal Proposal
}

// NewNotLeaderError returns a status.NotLeader error that names leader, which may be 0.
func NewNotLeaderError(shard model.ShardID, leader model.NodeID) error {
	return &status.Error{Code: status.NotLeader, Leader: uint64(leader),
		Message: fmt.Sprintf("node is not the serving leader of shard %d", shard)}
}

func (r *Replica) newClosedError() error {
	return status.Errorf(status.Unavailable, "replica of shard %d is closed", r.shard)
}

// Propose appends a copy of data if the replica is the serving leader in term. The proposal fails
// with NotLeader or Overloaded if nothing was appended, and with OutcomeUnknown if the leadership
// ends before the entry is committed. Otherwise the Application completes it.
func (r *Replica) Propose(term uint64, data []byte, proposal Proposal) {
	if r.node.isQueueing {
		r.queueCall(func() { r.Propose(term, data, proposal) })
	} else if err := r.proposeEntry(term, &raftpb.Entry{Data: data}, proposal); err != nil {
		proposal.Complete(nil, err)
	}
}

func (r *Replica) proposeEntry(term uint64, entry *raftpb.Entry, proposal Proposal) error {
	// Consecutive proposals share one Ready; only a change of term forces an early one.
	if r.isStepped && r.raft != nil && r.raft.BasicStatus().GetTerm() != term {
		r.processReady()
	}
	switch {
	case term == 0 || r.getServingTerm() != term || r.isQuorumChanging():
		return NewNotLeaderError(r.shard, r.leader)
	case r.leadership.transferee != 0:
		return NewNotLeaderError(r.shard, r.leadership.transferee)
	case r.log.shared.isBacklogged():
		return status.Errorf(status.Overloaded, "more than %d bytes of the log are waiting for the disk", maxUnsyncedBytes)
	}
	message := newRaftMessage(raftpb.MsgProp, r.leader, r.leader, 0)
	message.Entries = []*raftpb.Entry{entry}
	if err := r.raft.Step(message); err != nil {
		return status.Errorf(status.Overloaded, "shard %d has more than %d bytes of unapplied entries", r.shard, maxUncommittedBytes)
	}
	r.markStepped()
	r.leadership.lastIndex++
	r.leadership.proposals = append(r.leadership.proposals, pendingProposal{r.leadership.lastIndex, proposal})
	return nil
}

// takeProposal returns the proposal that waits for the committed entry id, or nil.
func (r *Replica) takeProposal(id entryID) Proposal {
	l := r.leadership
	if l == nil || l.term != id.term || len(l.proposals) == 0 || l.proposals[0].index != id.index {
		return nil
	}
	proposal := l.proposals[0].proposal
	l.proposals = slices.Delete(l.proposals, 0, 1)
	return proposal
}
