package core

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

// recordingEnvironment keeps the last batch that was sent.
type recordingEnvironment struct {
	Environment
	batch []byte
}

func (e *recordingEnvironment) Send(_ model.NodeID, batch []byte) { e.batch = bytes.Clone(batch) }

func newEmptyNode(self model.NodeID, seed uint64) *Node {
	return NewNode(Config{Self: self, Seed: seed, Environment: &recordingEnvironment{}, Replay: NewReplay(), MaxMessageBytes: 1 << 20})
}

func takeBatch(from *Node, to model.NodeID) []byte {
	from.openBatch(from.getPeer(to))
	from.Flush()
	return from.config.Environment.(*recordingEnvironment).batch
}

func TestRaftMessage_roundTripsAndRejectsTruncation(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		drawInteger := func() uint64 { return rapid.Uint64().Draw(t, "integer") }
		sent := newRaftMessage(raftpb.MsgApp, 1, 2, drawInteger())
		*sent.Index, *sent.LogTerm, *sent.Commit, *sent.RejectHint = drawInteger(), drawInteger(), drawInteger(), drawInteger()
		data := rapid.SliceOfN(rapid.Byte(), 1, 200)
		*sent.Reject, sent.Context = rapid.Bool().Draw(t, "reject"), data.Draw(t, "context")
		for offset, entryData := range rapid.SliceOf(data).Draw(t, "entries") {
			sent.Entries = append(sent.Entries, newEntry(entryID{*sent.Index + 1 + uint64(offset), drawInteger()}, raftpb.EntryType(offset%2), entryData))
		}
		node := newEmptyNode(1, 1)
		p := node.getPeer(2)
		node.openBatch(p)
		headerSize := len(p.batch)
		node.sendRaftMessage(7, sent)

		whole := decoder{data: p.batch[headerSize:]}
		whole.readRecordPrefix()
		truncated := decoder{data: whole.data[:rapid.IntRange(0, len(whole.data)-1).Draw(t, "size")]}
		require.True(t, proto.Equal(sent, whole.readRaftMessage(1, 2)))
		require.NoError(t, whole.err)
		truncated.readRaftMessage(1, 2)
		require.ErrorIs(t, truncated.err, errMalformed)
	})
}

func TestNode_Receive_acceptsOnlyNewBatchesOfTheCurrentProcess(t *testing.T) {
	receiver := newEmptyNode(1, 1)
	isAccepted := func(batch []byte) bool {
		receiver.getPeer(2).lastHeardTick = 0
		require.NoError(t, receiver.Receive(2, batch))
		return receiver.isLive(2)
	}
	connect := func(sender *Node) {
		require.False(t, isAccepted(takeBatch(sender, 1)))
		require.NoError(t, sender.Receive(1, takeBatch(receiver, 2)))
	}
	sender := newEmptyNode(2, 1)
	connect(sender)
	earlier, later, delayed := takeBatch(sender, 1), takeBatch(sender, 1), takeBatch(sender, 1)
	require.True(t, isAccepted(later))
	require.False(t, isAccepted(later))
	require.False(t, isAccepted(earlier))

	successor := newEmptyNode(2, 2)
	connect(successor)
	require.True(t, isAccepted(takeBatch(successor, 1)))
	require.False(t, isAccepted(delayed))
	connect(successor)
	require.True(t, isAccepted(takeBatch(successor, 1)))

	require.ErrorIs(t, receiver.Receive(2, append(takeBatch(successor, 1), 99, 0)), errMalformed)
	require.ErrorContains(t, receiver.Receive(2, []byte{wireVersion + 1}), "wire version 2")
}
