package core

import (
	"fmt"

	"gitfleet/internal/model"
)

// wireVersion starts every batch.
const wireVersion = 1

// session identifies one side of a node pair. A node increments its generation for a peer
// whenever that peer's boot id changes.
type session struct{ bootID, generation uint64 }

// peer is another node.
//
// A batch starts with wireVersion, the sender's session, the receiver's session as the sender
// knows it, and a sequence number. It is accepted only if it names the receiver's current
// session and is newer than the last accepted one. So batches take effect in order and at most
// once, and nothing that a process sent takes effect after a batch of its successor has.
// The stale-disk rule depends on that.
type peer struct {
	id                             model.NodeID
	remote                         session
	generation                     uint64
	sentSequence, receivedSequence uint64
	// batch is the unsent batch; it is empty or starts with a header.
	batch []byte
	// isUrgent is set if batch has anything but deferred messages.
	isUrgent bool

	// lastHealthyTick is the arrival of the last heartbeat without heartbeatUnhealthy, or while this
	// node was unhealthy too.
	lastHeardTick, lastHealthyTick            uint64
	rejectsLeadership, isUnhealthy, isLogSlow bool
	// hasAnnouncedOmission is set until the heartbeat that the peer omits has been credited.
	hasAnnouncedOmission bool
	// lastHealthyArrivalTick is lastHealthyTick without that credit, so it proves that the peer was running.
	lastHealthyArrivalTick uint64
	// lastLivenessReportTick is the arrival of the last messageLivenessReport that named the peer, from a livenessReporter that this node could not dial.
	lastLivenessReportTick uint64
	livenessReporter       model.NodeID
	// sharedSinceTick is the tick since which the peer shares a group with this node, or 0.
	sharedSinceTick uint64
	isShared        bool
	// lastRequestTick is when the peer last asked for heartbeats.
	lastRequestTick            uint64
	isReported, isReportedLive bool
	// unansweredReadCount counts the batches with read requests since the last read response.
	unansweredReadCount int
	lastReadSequence    uint64
	sleep               peerSleepState
}

func (n *Node) getPeer(id model.NodeID) *peer {
	n.forbidLanes()
	p := n.peersByID[id]
	if p == nil {
		p = &peer{id: id}
		n.peers, n.peersByID[id] = append(n.peers, p), p
	}
	return p
}

func (n *Node) isLive(id model.NodeID) bool {
	return id == n.config.Self || n.now-n.getPeer(id).lastHeardTick < peerTimeoutTicks
}

// openBatch makes sure that the next Flush sends a batch to p.
func (n *Node) openBatch(p *peer) {
	p.isUrgent = true
	if len(p.batch) > 0 {
		return
	}
	p.sentSequence++
	p.batch = appendIntegers(p.batch, wireVersion, n.bootID, p.generation, p.remote.bootID, p.remote.generation, p.sentSequence)
	n.addressedPeers = append(n.addressedPeers, p)
}

// addMessage appends a message to the batch for to. The caller may append further fields.
func (n *Node) addMessage(to model.NodeID, kind uint64, shard model.ShardID, fields ...uint64) *peer {
	p := n.getPeer(to)
	n.openBatch(p)
	p.batch = appendIntegers(appendIntegers(p.batch, kind, uint64(shard)), fields...)
	return p
}

func (n *Node) sendBatch(p *peer) {
	if len(p.batch) == 0 {
		return
	}
	if p.isUrgent {
		n.config.Environment.Send(p.id, p.batch)
	} else {
		n.config.Environment.SendDeferred(p.id, p.batch)
	}
	p.isUrgent = false
	if p.batch = p.batch[:0]; uint64(cap(p.batch)) > inflightWindowFactor*n.config.MaxMessageBytes {
		p.batch = nil
	}
}

// Receive processes a batch that from passed to Environment.Send. It retains batch.
func (n *Node) Receive(from model.NodeID, batch []byte) error {
	d := decoder{data: batch}
	if version := d.readInteger(); version != wireVersion {
		return fmt.Errorf("batch has wire version %d, expected %d", version, wireVersion)
	}
	sender := session{d.readInteger(), d.readInteger()}
	receiver := session{d.readInteger(), d.readInteger()}
	sequence := d.readInteger()
	if p := n.getPeer(from); d.err == nil && n.acceptBatch(p, sender, receiver, sequence) {
		for len(d.data) > 0 {
			n.dispatchMessage(p, &d)
		}
	}
	return d.err
}

func (n *Node) acceptBatch(p *peer, sender, receiver session, sequence uint64) bool {
	if sender.bootID != p.remote.bootID {
		n.drainLanes()
		// Messages for the previous process must not share a header with those for this one.
		n.sendBatch(p)
		if p.remote.bootID != 0 {
			p.generation++
		}
		p.receivedSequence, p.sleep.remoteDigest = 0, 0
	}
	if sequence <= p.receivedSequence {
		return false
	}
	p.remote, p.receivedSequence = sender, sequence
	if receiver != (session{n.bootID, p.generation}) {
		n.openBatch(p) // The header tells the peer the current session.
		return false
	}
	p.lastHeardTick = n.now
	return true
}
