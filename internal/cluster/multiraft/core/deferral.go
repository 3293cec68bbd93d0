package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// An entry commits without its slowest follower. A busy leader therefore holds that follower's append
// until the entry has committed, and then marks it as deferred. The append, its sync and its acknowledgment
// each wait for one that something else needs, or for the next tick. To Raft this is only a slow network
// and a slow disk. See journal/design/raft-batching.md.

// HoldInterval is the time between two calls of Node.ReleaseOverdueAppends.
const HoldInterval = 8 * time.Millisecond

const (
	// maxDeferredEntries unacknowledged entries of up to maxDeferredBytes stay far below Raft's windows.
	maxDeferredEntries = 8
	maxDeferredBytes   = 16 << 10
	// After appendsPerSelection deferred appends, the leader finds the slowest follower again.
	appendsPerSelection = 64
)

// deferralMarker is the Context of a deferred append or acknowledgment. It is sent from cluster version 3.
var deferralMarker = []byte{1}

// deferral is a leader's state for its slowest follower.
type deferral struct {
	follower *follower
	// remainingCount is the number of further appends to follower that may be held.
	remainingCount int
	// heldAppends are addressed to follower, in log order.
	heldAppends []heldAppend
}

type heldAppend struct {
	message *raftpb.Message
	// interval is the value of Node.holdInterval when the hold began.
	interval uint64
}

func isDeferred(message *raftpb.Message) bool {
	return len(message.Context) > 0 && (message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp)
}

func getLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.Entries))
}

// observeAcknowledgment selects f for deferral if an entry has committed before f acknowledged it.
func (r *Replica) observeAcknowledgment(f *follower, response *raftpb.Message) {
	d := &r.leadership.deferral
	if response.GetReject() {
		r.stopDeferral()
		return
	}
	isLate := f.acknowledgedIndex < response.GetIndex() && response.GetIndex() <= r.log.commit && !isDeferred(response)
	f.acknowledgedIndex = max(f.acknowledgedIndex, response.GetIndex())
	if isLate && f.isVoter && d.remainingCount == 0 && len(d.heldAppends) == 0 {
		d.follower, d.remainingCount = f, appendsPerSelection
	}
}

// sendOrHold sends a request of Raft, after any that it has held for the same node.
func (r *Replica) sendOrHold(message *raftpb.Message) {
	if l := r.leadership; l != nil && l.deferral.follower != nil && l.deferral.follower.peer.id == model.NodeID(message.GetTo()) {
		if r.canHold(message) {
			r.holdAppend(message)
			return
		}
		r.releaseHeldAppends()
	}
	r.sendRaftMessage(message)
}

func (r *Replica) canHold(message *raftpb.Message) bool {
	l, deferred := r.leadership, r.leadership.deferral.follower
	if !r.node.isBusy || l.deferral.remainingCount == 0 || l.transferee != 0 || message.GetTerm() != l.term || len(message.Entries) == 0 {
		return false
	}
	isUrgent := func(entry *raftpb.Entry) bool {
		return entry.GetType() != raftpb.EntryNormal || len(entry.Data) > maxDeferredBytes
	}
	return getLastIndex(message) <= deferred.acknowledgedIndex+maxDeferredEntries && !slices.ContainsFunc(message.Entries, isUrgent) &&
		r.hasQuorum(func(f *follower) bool { return f != deferred && r.isResponsive(f) && !f.peer.isUnhealthy })
}

func (r *Replica) holdAppend(message *raftpb.Message) {
	d := &r.leadership.deferral
	if output := r.getOutput(); !r.isHolding {
		r.isHolding, output.holdingReplicas = true, append(output.holdingReplicas, r)
	}
	d.heldAppends = append(d.heldAppends, heldAppend{message, r.node.holdInterval})
	d.remainingCount--
}

// deferCommittedAppends sends the held appends that no proposal waits for.
func (r *Replica) deferCommittedAppends() {
	count := 0
	for _, held := range r.leadership.deferral.heldAppends {
		lastIndex := getLastIndex(held.message)
		if lastIndex > r.log.commit {
			break
		}
		held.message.Commit, held.message.Context = &lastIndex, deferralMarker
		count++
	}
	r.sendHeldAppends(count)
}

func (r *Replica) releaseHeldAppends() { r.sendHeldAppends(len(r.leadership.deferral.heldAppends)) }

func (r *Replica) stopDeferral() {
	r.releaseHeldAppends()
	r.leadership.deferral.remainingCount = 0
}

// sendHeldAppends sends the oldest count held appends.
func (r *Replica) sendHeldAppends(count int) {
	d := &r.leadership.deferral
	for _, held := range d.heldAppends[:count] {
		r.sendRaftMessage(held.message)
	}
	d.heldAppends = slices.Delete(d.heldAppends, 0, count)
}

// HasHeldAppends reports whether the driver has to call ReleaseOverdueAppends.
func (n *Node) HasHeldAppends() bool {
	n.holdingReplicas = slices.DeleteFunc(n.holdingReplicas, func(r *Replica) bool {
		r.isHolding = r.hasHeldAppends()
		return !r.isHolding
	})
	return len(n.holdingReplicas) > 0
}

func (r *Replica) hasHeldAppends() bool {
	return r.leadership != nil && len(r.leadership.deferral.heldAppends) > 0
}

// ReleaseOverdueAppends sends the appends that were already held at its previous call. Their entries are
// waiting for a slow disk or peer, which the deferred follower can replace in the quorum.
func (n *Node) ReleaseOverdueAppends() {
	n.advanceReplicas()
	for _, r := range n.holdingReplicas {
		if r.hasHeldAppends() && r.leadership.deferral.heldAppends[0].interval != n.holdInterval {
			r.stopDeferral()
		}
	}
	n.holdInterval++
}

// tickDeferral ends the wait of deferred records, and decides whether the node shares enough syncs to defer more.
func (n *Node) tickDeferral() {
	n.log.requiredOffset = n.log.endOffset
	n.isBusy = n.config.BusyEntryCount > 0 && n.tickEntryCount >= n.config.BusyEntryCount
	n.tickEntryCount = 0
}
