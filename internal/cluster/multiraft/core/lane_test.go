package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func (n *testNode) beginQueueing() {
	n.node.lanes = make([]lane, 1)
	n.node.config.RunLanes = func(_, _ int, runLane func(int)) { runLane(0) }
	n.node.BeginQueueing()
}

// deliverAppend gives receiver an append of n in term, with one entry after previous.
func (n *testNode) deliverAppend(receiver *testNode, term uint64, previous entryID) {
	request := newRaftMessage(raftpb.MsgApp, n.id, receiver.id, term)
	*request.Index, *request.LogTerm = previous.index, previous.term
	request.Entries = []*raftpb.Entry{newEntry(entryID{previous.index + 1, term}, raftpb.EntryNormal, []byte("value"))}
	n.node.sendRaftMessage(testShard, request)
	n.node.Flush()
	require.NoError(n.group.t, receiver.node.Receive(n.id, n.group.queue[len(n.group.queue)-1].data))
	n.group.queue = nil
}

func TestLane_keepsTheOrderOfMessagesAroundAChangeOfTerm(t *testing.T) {
	_, leader, follower, successor := startThreeVoters(t)
	term, last := follower.log.term, follower.log.getLast()
	follower.beginQueueing()
	leader.deliverAppend(follower, term, last)
	successor.deliverAppend(follower, term+1, entryID{last.index + 1, term})
	leader.deliverAppend(follower, term, entryID{last.index + 1, term})
	require.Equal(t, last, follower.log.getLast(), "the appends are queued")
	follower.node.Flush()
	require.Equal(t, entryID{last.index + 2, term + 1}, follower.log.getLast())
	require.Equal(t, successor.id, follower.leader)
}

func TestLane_acknowledgesAnAppendOnlyAfterItsSync(t *testing.T) {
	g, leader, follower, _ := startThreeVoters(t)
	follower.beginQueueing()
	leader.deliverAppend(follower, follower.log.term, follower.log.getLast())
	follower.node.Flush()
	require.Empty(t, g.queue)
	require.Equal(t, follower.disk.endOffset, follower.node.GetRequiredOffset())
	follower.beginQueueing()
	follower.node.ReportSynced(follower.disk.endOffset)
	follower.node.Flush()
	require.Len(t, g.queue, 1)
}
