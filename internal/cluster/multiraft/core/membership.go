package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// MembershipChange changes the role of one node.
type MembershipChange = raftpb.ConfChangeType

// The membership changes.
const (
	AddLearner    MembershipChange = raftpb.ConfChangeAddLearnerNode
	Promote       MembershipChange = raftpb.ConfChangeAddNode
	RemoveReplica MembershipChange = raftpb.ConfChangeRemoveNode
)

// membership is in effect from index on. Its slices are sorted and immutable.
type membership struct {
	index            uint64
	voters, learners []model.NodeID
}

func (m membership) applyChange(change MembershipChange, node model.NodeID) membership {
	update := func(nodes []model.NodeID, isIncluded bool) []model.NodeID {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(other model.NodeID) bool { return other == node })
		if isIncluded {
			nodes = append(nodes, node)
			slices.Sort(nodes)
		}
		return nodes
	}
	return membership{voters: update(m.voters, change == Promote), learners: update(m.learners, change == AddLearner)}
}

// encodeMembershipChange returns the data of a membership entry. It includes the whole result,
// so the membership at any index is known without applying the log.
func encodeMembershipChange(change MembershipChange, node model.NodeID, result membership) []byte {
	data, err := proto.Marshal(&raftpb.ConfChange{Type: &change, NodeId: new(uint64(node)),
		Context: appendNodes(appendNodes(nil, result.voters), result.learners)})
	if err != nil {
		panic(fmt.Sprintf("encode %v of node %v: %v", change, node, err))
	}
	return data
}

func decodeMembershipChange(data []byte) (*raftpb.ConfChange, membership, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, membership{}, err
	}
	d := decoder{data: change.Context}
	result := membership{voters: d.readNodes(), learners: d.readNodes()}
	return change, result, d.err
}

func (r *Replica) writeBootstrapEntry(term uint64, voters []model.NodeID) {
	r.writeCommittedChange(term, Promote, voters[0], membership{voters: slices.Sorted(slices.Values(voters))})
}

// writeCommittedChange appends a membership entry and commits it without asking any peer.
func (r *Replica) writeCommittedChange(term uint64, change MembershipChange, node model.NodeID, result membership) {
	id := entryID{r.log.getLast().index + 1, term}
	r.log.writeEntry(newEntry(id, raftpb.EntryConfChange, encodeMembershipChange(change, node, result)), id.index)
}

// ChangeMembership proposes change like Propose. It succeeds at once if node already has the
// requested role, and fails with Unavailable if the change has to be repeated later.
func (r *Replica) ChangeMembership(change MembershipChange, node model.NodeID, proposal Proposal) {
	r.wake()
	r.processReady()
	if isNeeded, err := r.checkMembershipChange(change, node); !isNeeded {
		proposal.Complete(nil, err)
		return
	}
	r.proposeMembershipChange(change, node, proposal)
	r.processReady()
}

func (r *Replica) proposeMembershipChange(change MembershipChange, node model.NodeID, proposal Proposal) {
	result := r.log.getMembership(r.dispatched.Index).applyChange(change, node)
	entry := newEntry(entryID{}, raftpb.EntryConfChange, encodeMembershipChange(change, node, result))
	if err := r.proposeEntry(r.log.term, entry, proposal); err != nil {
		proposal.Complete(nil, err)
	}
}

// checkMembershipIsStable fails unless the replica is the serving leader and has applied every change.
func (r *Replica) checkMembershipIsStable() error {
	if r.getServingTerm() == 0 {
		return NewNotLeaderError(r.shard, r.leader)
	}
	if index := r.log.getMembership(r.log.getLast().index).index; index > r.applied {
		return status.Errorf(status.Unavailable, "shard %d has not applied the membership change at index %d", r.shard, index)
	}
	return nil
}

func (r *Replica) checkMembershipChange(change MembershipChange, node model.NodeID) (isNeeded bool, err error) {
	if err := r.checkMembershipIsStable(); err != nil {
		return false, err
	}
	if node == r.leader {
		if change == RemoveReplica {
			err = status.Errorf(status.Invalid, "node %v leads shard %d and must transfer leadership before its removal", node, r.shard)
		}
		return false, err
	}
	switch f := r.findFollower(node); {
	case change == AddLearner:
		return f == nil, nil
	case change == RemoveReplica:
		return f != nil, nil
	case f == nil || !f.isVoter && !r.isKeepingUp(f, r.getProgress(node)):
		return false, status.Errorf(status.Unavailable, "node %v is not a caught-up learner of shard %d", node, r.shard)
	default:
		return !f.isVoter, nil
	}
}

// isQuorumChanging reports whether a change of voters to or from fewer than three is pending.
// No entry may follow it yet: the leader and the changing node would be a quorum, and that node
// does not count as a voter when the leader returns with a stale disk.
func (r *Replica) isQuorumChanging() bool {
	currentCount, latestCount := len(r.dispatched.Voters), len(r.log.getMembership(r.log.getLast().index).voters)
	return currentCount != latestCount && min(currentCount, latestCount) < 3
}

func (r *Replica) applyMembershipChange(entry *raftpb.Entry) {
	change, result, err := decodeMembershipChange(entry.Data)
	if err != nil {
		panic(fmt.Sprintf("membership entry %d of shard %d: %v", entry.GetIndex(), r.shard, err))
	}
	r.node.forbidLanes()
	r.raft.ApplyConfChange(change)
	r.markStepped()
	r.dispatched.Voters, r.dispatched.Learners = result.voters, result.learners
	// A replica that restarted without this commit index would wait for a removed voter's report.
	r.log.writeState()
	if r.leadership != nil {
		r.updateFollowers()
		r.sendClaims()
	}
}
