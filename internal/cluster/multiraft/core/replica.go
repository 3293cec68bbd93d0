package core

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"gitfleet/internal/model"
)

// Replica is a node's member of one Raft group. Calls to it count as calls to its Node.
type Replica struct {
	node        *Node
	shard       model.ShardID
	application Application
	log         *replicaLog
	// raft is nil while the replica waits for reports, installs a snapshot or is closed.
	// All of its lasting state is in log, so it can be replaced at any time.
	raft *raft.RawNode
	// isChanged means membership in node.changedReplicas; isStepped that raft may have output.
	isChanged, isStepped bool
	isClosed             bool
	// needsEmptyAppends lets the next output include appends without entries.
	needsEmptyAppends bool
	// isOutputDeferred is set if raft has only received deferred appends since its last output.
	isOutputDeferred bool
	heldResponses    []heldResponse
	// catchUpEntryCount is the used part of maxCatchUpEntries.
	catchUpEntryCount uint64
	// isHolding means membership in holdingReplicas.
	isHolding bool
	// hasLaneTask means membership in lane.replicas. lane is set while the replica's tasks run in it.
	hasLaneTask bool
	lane        *lane

	// dispatched is the last entry handed to the application, applied the last one it reported.
	dispatched     Position
	applied        uint64
	applyResponses []*raftpb.Message

	// reportedTerm is log.term while raft runs, otherwise 0. It changes before a vote in a later term is sent.
	reportedTerm atomic.Uint64
	// publishedCommit is log.commit while the replica leads.
	publishedCommit     atomic.Uint64
	publishedLeadership atomic.Pointer[publishedLeadership]

	leader model.NodeID
	// claimSequence is the sequence number of the batch with the leader's last claim.
	claimSequence    uint64
	leadership       *leadership
	transferDeadline uint64
	election         electionState
	rejoin           *rejoin
	checkpoint       checkpointState
	snapshot         snapshotState
	sleep            sleepState
}

// Status describes a replica. Callers do not modify its slices.
type Status struct {
	// Leader is the presumed leader, or 0.
	Leader        model.NodeID
	Term, Applied uint64
	// Voters and Learners are a committed membership, in ascending order.
	Voters, Learners []model.NodeID
	// IsVoter is false if the replica is no voter, or knows of a change that ends that role.
	IsVoter bool
	// Recovering is set from the replica's start until its log is known to be as up to date as
	// it may have been before, and while it receives a snapshot.
	Recovering bool
	// CaughtUp is set only on the leader. It lists the other members that respond, are healthy and
	// hold the entries that were committed one heartbeat ago.
	CaughtUp []model.NodeID
}

// GetStatus returns the replica's current status.
func (r *Replica) GetStatus() Status {
	current := r.GetRole()
	if r.creditSupports(); r.leadership != nil {
		r.visitFollowers(func(f *follower, progress tracker.Progress) {
			if r.isKeepingUp(f, progress) && !f.peer.isUnhealthy {
				current.CaughtUp = append(current.CaughtUp, f.peer.id)
			}
		})
	}
	return current
}

// GetRole is GetStatus without CaughtUp, which takes most of its time.
func (r *Replica) GetRole() Status {
	r.processReady()
	current := Status{Leader: r.leader, Term: r.log.term, Applied: r.applied, Voters: r.dispatched.Voters,
		Learners: r.dispatched.Learners, Recovering: r.rejoin != nil || r.snapshot.isRunning}
	current.IsVoter = r.isVoter() && !r.isExcludedByLaterEpoch() && slices.Contains(r.getLatestVoters(), r.node.config.Self)
	return current
}

// GetCommitted returns a recently committed entry. The caller does not modify its slices.
func (r *Replica) GetCommitted() Position { return r.dispatched }

func (r *Replica) isVoter() bool { return slices.Contains(r.dispatched.Voters, r.node.config.Self) }

// loadState continues from a state machine that is durably at position.
func (r *Replica) loadState(position Position) {
	r.checkpoint.durableIndex, r.applied = position.Index, position.Index
	if position.Index == 0 && r.log.base.index == 0 && len(r.log.entries) > 0 {
		position = Position{Index: bootstrapIndex, Term: r.log.getTerm(bootstrapIndex), Voters: r.log.getMembership(bootstrapIndex).voters}
		r.application.StartApply([]CommittedEntry{{Index: bootstrapIndex, Location: r.log.getLocation(bootstrapIndex)}})
	}
	r.log.alignWithState(position)
	r.dispatched = position
}

// DiscardState makes the replica continue as if its disk were empty, because cause has made its
// log or state machine unusable. A snapshot from the leader replaces both.
func (r *Replica) DiscardState(cause error) {
	if r.isClosed || r.snapshot.isInstalling || r.dispatched.Index == 0 {
		return
	}
	r.node.config.Logger.Error("discarding damaged replica", "shard", r.shard, "error", cause)
	r.stopRaft()
	r.failCheckpointWaiters(cause)
	r.snapshot.minimumIndex = r.dispatched.Index
	r.log.writeReset(entryID{})
	r.loadState(Position{})
	r.startRejoin()
}

func (r *Replica) close() {
	r.processReady()
	r.stopRaft()
	r.isClosed, r.rejoin = true, nil
	r.failCheckpointWaiters(r.newClosedError())
}

// stopRaft drops Raft's volatile state and unsent output, as a crash would.
func (r *Replica) stopRaft() {
	r.wake()
	r.raft, r.heldResponses, r.applyResponses = nil, nil, nil
	r.publishTerm(0)
	r.setLeader(0)
}

// restartRaft continues as a follower without a leader, unless the replica has to stay silent.
func (r *Replica) restartRaft() {
	r.stopRaft()
	if !r.isClosed && !r.snapshot.isInstalling && !r.isAwaitingReports() {
		r.raft = newRawNode(r)
		r.publishTerm(r.log.term)
		r.markStepped()
		r.scheduleFirstCampaign()
	}
}

// restartInTerm moves to term and grants no vote in it.
func (r *Replica) restartInTerm(term uint64) {
	r.log.term, r.log.vote = term, uint64(r.node.config.Self)
	r.log.writeState()
	r.restartRaft()
}

func (r *Replica) markChanged() {
	if !r.isChanged && r.lane == nil {
		r.wake()
		r.isChanged = true
		r.node.changedReplicas = append(r.node.changedReplicas, r)
	}
}

func (r *Replica) markStepped() {
	r.isStepped, r.isOutputDeferred, r.catchUpEntryCount = true, false, 0
	r.markChanged()
}

func (r *Replica) stepRaft(message *raftpb.Message) {
	_ = r.raft.Step(message) // It fails only for messages to ignore, such as a former member's.
	r.markStepped()
}

// acceptTraffic reports whether the replica takes part in Raft. One that waits for reports
// remembers from as a node to ask.
func (r *Replica) acceptTraffic(from model.NodeID) bool {
	if r.isAwaitingReports() && !slices.Contains(r.rejoin.contacts, from) {
		r.rejoin.contacts = append(r.rejoin.contacts, from)
	}
	return r.raft != nil
}

func (r *Replica) receiveRaftMessage(message *raftpb.Message) {
	if from := model.NodeID(message.GetFrom()); r.acceptTraffic(from) && r.acceptEpoch(from, message.GetTerm()) {
		r.handleRaftMessage(message)
	}
}

func (r *Replica) handleRaftMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(message.Entries) > 0 && r.log.shared.isBacklogged() || r.discardDroppedHistory(message) {
			return
		}
	case raftpb.MsgAppResp:
		f := r.markFollowerHeard(model.NodeID(message.GetFrom()), message.GetTerm())
		if f != nil && !r.isConsistentResponse(message) {
			return
		}
		if f != nil {
			r.observeAcknowledgment(f, message)
		}
		if r.isDepartingAcknowledgment(message) {
			return
		}
		r.needsEmptyAppends = r.needsEmptyAppends || message.GetReject()
	case raftpb.MsgHeartbeatResp:
		r.needsEmptyAppends = true
	default:
		if r.processReady(); r.raft == nil || !r.acceptElectionMessage(message) {
			return
		}
		r.enterTermBeforePreVote(message)
	}
	isOutputDeferred := message.GetType() == raftpb.MsgApp && isDeferred(message) && (!r.isStepped || r.isOutputDeferred)
	r.stepRaft(message)
	r.isOutputDeferred = isOutputDeferred
}

// isConsistentResponse reports whether an acknowledged entry is the leader's own. A follower
// acknowledges its commit index unchecked, and a pulled snapshot can have moved that index into
// a history which this leader, deposed without knowing it, does not share.
func (r *Replica) isConsistentResponse(response *raftpb.Message) bool {
	return response.GetReject() || response.GetIndex() <= r.log.commit ||
		r.log.hasEntry(entryID{response.GetIndex(), response.GetLogTerm()})
}
