package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// heldResponse is a vote or acknowledgment that is sent once the log is durable up to offset.
type heldResponse struct {
	offset  uint64
	message *raftpb.Message
}

// processReady carries out Raft's output. Afterwards the replica's fields match Raft's state.
func (r *Replica) processReady() {
	for r.isStepped && r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		if err := r.log.readError; err != nil {
			r.runOutsideLane(func() { r.DiscardState(err) })
			break
		}
		r.isStepped = false
		previousTerm, requiredOffset, isOutputDeferred := r.log.term, r.log.shared.requiredOffset, r.isOutputDeferred
		var responses []*raftpb.Message
		var applyRequest *raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				r.writeLog(ready.Entries, ready.HardState)
				responses = message.Responses
			case raftpb.MsgStorageApply:
				applyRequest = message
			default:
				r.sendRequest(message)
			}
		}
		r.needsEmptyAppends = false
		if isOutputDeferred {
			r.log.shared.requiredOffset = requiredOffset
		}
		if applyRequest != nil {
			r.dispatchEntries(applyRequest)
		}
		if ready.SoftState != nil || r.log.term != previousTerm {
			r.observeRole()
		}
		for _, response := range responses {
			if isOutputDeferred && !response.GetReject() {
				response.Context = deferralMarker
			}
			r.routeResponse(response)
		}
		if r.leadership != nil {
			r.deferCommittedAppends()
		}
	}
	r.isStepped = false
}

// writeLog appends to the shared log. A change of only the commit index writes nothing.
func (r *Replica) writeLog(entries []*raftpb.Entry, state *raftpb.HardState) {
	commit := max(r.log.commit, state.GetCommit())
	if state != nil && (state.GetTerm() != r.log.term || state.GetVote() != r.log.vote) {
		r.log.term, r.log.vote = state.GetTerm(), state.GetVote()
		r.publishTerm(r.log.term)
		r.log.writeState()
	}
	for _, entry := range entries {
		r.log.writeEntry(entry, commit)
		output := r.getOutput()
		output.tickEntryCount, output.lastEntryTick = output.tickEntryCount+1, r.node.now
	}
	r.log.commit = commit
	r.publishedCommit.Store(commit)
}

// sendRequest sends a message that does not depend on the local disk.
func (r *Replica) sendRequest(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgSnap:
		r.runOutsideLane(func() {
			if r.leadership != nil && r.leadership.term == message.GetTerm() {
				r.offerSnapshot(model.NodeID(message.GetTo()), message.GetSnapshot().GetMetadata().GetIndex())
			}
		})
	case message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && !r.needsEmptyAppends:
		// It carries only the commit index, which the next append or claim delivers.
	case message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote:
		message.Commit = new(r.log.commit) // See electionState.fence.
		fallthrough
	default:
		r.sendOrHold(message)
	}
}

// routeResponse delivers a response as soon as the state that it vouches for is durable.
func (r *Replica) routeResponse(response *raftpb.Message) {
	switch response.GetType() {
	case raftpb.MsgStorageAppendResp:
		// The entries are readable, though not durable. Acknowledgments wait for the sync, but an
		// entry that a quorum of other replicas holds is applied without waiting for this disk.
		r.stepRaft(response)
		return
	case raftpb.MsgPreVoteResp:
		if r.observeOwnVote(response); r.log.isTermDurable() { // A pre-vote promises only the term.
			r.deliverResponse(response)
			return
		}
	case raftpb.MsgVoteResp:
		r.observeOwnVote(response)
	case raftpb.MsgAppResp:
		if !response.GetReject() {
			response.LogTerm = new(r.log.getTerm(response.GetIndex())) // See isConsistentResponse.
		}
	}
	if r.log.isDurable() {
		r.deliverResponse(response)
		return
	}
	if !isDeferred(response) {
		r.log.shared.requiredOffset = max(r.log.shared.requiredOffset, r.log.writtenOffset)
	}
	if len(r.heldResponses) == 0 {
		r.waitForSync()
	}
	if len(r.heldResponses) < 2*maxInflightMessages || response.GetTo() == response.GetFrom() {
		r.heldResponses = append(r.heldResponses, heldResponse{r.log.writtenOffset, response})
	}
}

func (r *Replica) waitForSync() {
	output := r.getOutput()
	output.syncingReplicas = append(output.syncingReplicas, r)
}

// releaseResponses follows the removal of the replica from syncingReplicas.
func (r *Replica) releaseResponses() {
	count := 0
	for ; count < len(r.heldResponses) && r.heldResponses[count].offset <= r.log.shared.syncedOffset; count++ {
		if response := r.heldResponses[count].message; !r.isSuperseded(response, count+1) {
			r.deliverResponse(response)
		}
	}
	if r.heldResponses = slices.Delete(r.heldResponses, 0, count); len(r.heldResponses) > 0 {
		r.waitForSync()
	}
}

// isSuperseded reports whether heldResponses[nextIndex] is releasable and acknowledges more.
func (r *Replica) isSuperseded(response *raftpb.Message, nextIndex int) bool {
	if nextIndex == len(r.heldResponses) || r.heldResponses[nextIndex].offset > r.log.shared.syncedOffset {
		return false
	}
	next := r.heldResponses[nextIndex].message
	isAcknowledgment := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }
	return isAcknowledgment(response) && isAcknowledgment(next) && next.GetTo() == response.GetTo() &&
		next.GetTerm() == response.GetTerm() && next.GetIndex() >= response.GetIndex() && (isDeferred(response) || !isDeferred(next))
}

func (r *Replica) deliverResponse(response *raftpb.Message) {
	if model.NodeID(response.GetTo()) != r.node.config.Self {
		r.sendRaftMessage(response)
	} else if response.GetType() != raftpb.MsgAppResp || !r.isDepartingAcknowledgment(response) {
		r.stepRaft(response)
	}
}

// dispatchEntries hands committed entries to the application.
func (r *Replica) dispatchEntries(request *raftpb.Message) {
	committed := make([]CommittedEntry, len(request.Entries))
	for offset, entry := range request.Entries {
		id := entryID{entry.GetIndex(), entry.GetTerm()}
		committed[offset] = CommittedEntry{Index: id.index, Location: r.log.getLocation(id.index), Proposal: r.takeProposal(id)}
		r.dispatched.Index, r.dispatched.Term = id.index, id.term
		if entry.GetType() != raftpb.EntryNormal {
			r.applyMembershipChange(entry)
		} else if len(entry.Data) > 0 {
			committed[offset].Data = entry.Data
		}
	}
	r.log.evictEntries(r.dispatched.Index)
	r.applyResponses = append(r.applyResponses, request.Responses...)
	r.application.StartApply(committed)
}

// ReportApplied tells the replica that the application has applied the entries up to index.
func (r *Replica) ReportApplied(index uint64) {
	if r.node.isQueueing {
		r.queueCall(func() { r.ReportApplied(index) })
		return
	}
	if r.processReady(); index > r.dispatched.Index {
		return // The state was discarded in the meantime.
	}
	wasServing := r.getServingTerm() != 0
	r.applied = index
	r.applyResponses = slices.DeleteFunc(r.applyResponses, func(response *raftpb.Message) bool {
		isApplied := response.Entries[len(response.Entries)-1].GetIndex() <= index
		if isApplied {
			r.stepRaft(response)
		}
		return isApplied
	})
	if r.getServingTerm() != 0 {
		if !wasServing {
			r.application.SetLeader(r.leader, r.getServingTerm())
		}
		r.completeReads()
	}
}
