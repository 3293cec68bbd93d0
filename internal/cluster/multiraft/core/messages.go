package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// A message starts with its kind and shard. The comments list the fields that follow.
const (
	// messageRaft: see appendRaftMessage.
	messageRaft = iota + 1
	// messageHeartbeat: whether the sender expects heartbeats, whether it can lead. It follows all
	// claims and supports that the sender's awake replicas have for the receiver, in the same batch. Its shard field
	// holds flags and a digest.
	messageHeartbeat
	// messageClaim: term, commit index. The sender leads the group.
	messageClaim
	// messageSupport: term, lowest acceptable snapshot index. The sender follows the receiver.
	messageSupport
	// messageReadRequest and messageReadResponse: term, round.
	messageReadRequest
	messageReadResponse
	// messageReportRequest and messageReport: see appendReportRequest and appendReport.
	messageReportRequest
	messageReport
	// messageSnapshotOffer: term, index and term of the sender's checkpoint.
	messageSnapshotOffer
	// messageLivenessQuery and messageLivenessReport, from cluster version 4: a node id. The report says that the sender hears that node.
	messageLivenessQuery
	messageLivenessReport
	// messageReportRequestInTerm, from cluster version 5: reportRequest.minTerm, and the fields of messageReportRequest.
	messageReportRequestInTerm
)

// dispatchMessage decodes and handles the next message of a batch.
func (n *Node) dispatchMessage(from *peer, d *decoder) {
	kind, shardField := d.readInteger(), d.readInteger()
	shard := model.ShardID(shardField)
	if kind == messageRaft {
		n.dispatchRaftMessage(from, shard, d)
		return
	}
	n.drainLane(shard)
	r := n.replicasByShard[shard]
	if r != nil {
		r.processReady()
	}
	isDeliverable := func() bool { return d.err == nil && r != nil && r.acceptTraffic(from.id) }
	switch kind {
	case messageHeartbeat:
		n.drainLanes()
		n.handleHeartbeat(from, shardField, d.readBool(), d.readBool())
	case messageClaim:
		if term, commit := d.readInteger(), d.readInteger(); isDeliverable() && r.acceptEpoch(from.id, term) {
			r.handleClaim(from, term, commit)
		}
	case messageSupport:
		if term, minimumSnapshotIndex := d.readInteger(), d.readInteger(); isDeliverable() {
			r.handleSupport(from, term, minimumSnapshotIndex)
		}
	case messageReadRequest:
		if term, round := d.readInteger(), d.readInteger(); isDeliverable() {
			r.handleReadRequest(from.id, term, round)
		}
	case messageReadResponse:
		from.unansweredReadCount = 0
		if term, round := d.readInteger(), d.readInteger(); isDeliverable() {
			r.handleReadResponse(from.id, term, round)
		}
	case messageReportRequest:
		if request := d.readReportRequest(0); d.err == nil {
			n.handleReportRequest(from.id, shard, request)
		}
	case messageReportRequestInTerm:
		if request := d.readReportRequest(d.readInteger()); d.err == nil {
			n.handleReportRequest(from.id, shard, request)
		}
	case messageReport:
		if received := d.readReport(); d.err == nil && r != nil {
			r.handleReport(from.id, received)
		}
	case messageSnapshotOffer:
		if offer := (snapshotOffer{from.id, d.readInteger(), d.readEntryID()}); isDeliverable() && r.acceptEpoch(from.id, offer.term) {
			r.handleSnapshotOffer(offer)
		}
	case messageLivenessQuery:
		if p := n.peersByID[model.NodeID(d.readInteger())]; p != nil && !p.isUnhealthy && n.now-p.lastHeardTick <= 2*HeartbeatTicks {
			n.addMessage(from.id, messageLivenessReport, shard, uint64(p.id))
		}
	case messageLivenessReport:
		if p := n.peersByID[model.NodeID(d.readInteger())]; p != nil {
			n.handleLivenessReport(from.id, p)
		}
	default:
		d.setMalformed()
	}
}

func (n *Node) dispatchRaftMessage(from *peer, shard model.ShardID, d *decoder) {
	switch message := d.readRaftMessage(from.id, n.config.Self); {
	case d.err != nil:
	case n.isQueueing:
		n.queueTask(laneTask{shard: shard, message: message})
	case n.replicasByShard[shard] != nil:
		n.replicasByShard[shard].receiveRaftMessage(message)
	}
}

func (n *Node) sendRaftMessage(shard model.ShardID, m *raftpb.Message) {
	p := n.openBatchForRaft(model.NodeID(m.GetTo()), isDeferred(m))
	p.batch = appendRaftMessage(p.batch, shard, m)
	n.sendFullBatch(p)
}

func (n *Node) openBatchForRaft(to model.NodeID, isDeferred bool) *peer {
	p := n.getPeer(to)
	isUrgent := p.isUrgent || !isDeferred
	n.openBatch(p)
	p.isUrgent = isUrgent
	return p
}

func (n *Node) sendFullBatch(p *peer) {
	if uint64(len(p.batch)) >= n.config.MaxMessageBytes {
		n.sendBatch(p)
	}
}

// appendRaftMessage encodes the fields that peers exchange. Entry indexes follow from m.Index.
func appendRaftMessage(buffer []byte, shard model.ShardID, m *raftpb.Message) []byte {
	buffer = appendIntegers(buffer, messageRaft, uint64(shard), uint64(m.GetType()), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
	buffer = appendIntegers(appendBytes(buffer, m.Context), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = appendBytes(appendIntegers(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

func (d *decoder) readRaftMessage(from, to model.NodeID) *raftpb.Message {
	m := newRaftMessage(raftpb.MessageType(d.readInteger()), from, to, d.readInteger())
	*m.LogTerm, *m.Index, *m.Commit, *m.RejectHint = d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()
	*m.Reject, m.Context = d.readBool(), d.readBytes()
	m.Entries = make([]*raftpb.Entry, d.readCount())
	for offset := range m.Entries {
		id := entryID{index: *m.Index + 1 + uint64(offset), term: d.readInteger()}
		m.Entries[offset] = newEntry(id, raftpb.EntryType(d.readInteger()), d.readBytes())
	}
	return m
}

// newRaftMessage allocates a message together with the values that its fields point to.
func newRaftMessage(messageType raftpb.MessageType, from, to model.NodeID, term uint64) *raftpb.Message {
	block := &struct {
		message                                            raftpb.Message
		from, to, term, logTerm, index, commit, rejectHint uint64
		messageType                                        raftpb.MessageType
		isRejected                                         bool
	}{messageType: messageType, from: uint64(from), to: uint64(to), term: term}
	m := &block.message
	m.Type, m.From, m.To, m.Term = &block.messageType, &block.from, &block.to, &block.term
	m.LogTerm, m.Index, m.Commit = &block.logTerm, &block.index, &block.commit
	m.RejectHint, m.Reject = &block.rejectHint, &block.isRejected
	return m
}
