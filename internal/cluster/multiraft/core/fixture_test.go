package core

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	testShard model.ShardID = 1
	// longTicks exceeds every timeout of elections, demotions and recovery.
	longTicks = 100
)

// testGroup is one Raft group under the control of a script. Nothing happens between its calls,
// and time passes only in runTicks.
type testGroup struct {
	t         *testing.T
	nodes     []*testNode
	bootCount uint64
	queue     []testBatch
	// blockedLinks holds the senders and receivers whose batches are lost.
	blockedLinks map[[2]model.NodeID]bool
}

type testBatch struct {
	from, to model.NodeID
	data     []byte
}

type testRecord struct {
	location wal.Location
	data     []byte
}

// testState is a state machine that lists the data of its entries.
type testState struct {
	position Position
	values   []string
}

// testDisk is what survives a restart.
type testDisk struct {
	records    []testRecord
	endOffset  uint64
	checkpoint testState
}

// testNode is a Node with its Log, Environment and Application.
type testNode struct {
	*Replica
	group *testGroup
	id    model.NodeID
	disk  testDisk
	// shrinkOffset is where the log ended at the last call of Shrink.
	shrinkOffset       uint64
	deferredBatchCount int
	failsDials         bool

	values  []string
	fetched testState
	// tasks holds the calls of Application that have not run yet.
	tasks []func()

	isSyncPaused, isApplyPaused              bool
	checkpointError, installError, readError error
}

// startGroup returns a group of voterCount voters in which the first one leads.
func startGroup(t *testing.T, voterCount int) *testGroup {
	g := &testGroup{t: t, blockedLinks: map[[2]model.NodeID]bool{}}
	for index := range voterCount {
		g.nodes = append(g.nodes, &testNode{group: g, id: model.NodeID(index + 1)})
	}
	for _, n := range g.nodes {
		n.startProcess(n.GetReplicas(testShard))
	}
	g.runUntil(func() bool { return g.nodes[0].getServingTerm() != 0 })
	g.runTicks(2 * HeartbeatTicks)
	return g
}

func startThreeVoters(t *testing.T) (g *testGroup, leader, second, third *testNode) {
	g = startGroup(t, 3)
	return g, g.nodes[0], g.nodes[1], g.nodes[2]
}

// addLearner returns a new node that has caught up from the first one.
func (g *testGroup) addLearner() *testNode {
	learner := &testNode{group: g, id: model.NodeID(len(g.nodes) + 1)}
	g.nodes = append(g.nodes, learner)
	learner.startProcess(nil)
	g.nodes[0].changeRole(AddLearner, learner).requireSuccess()
	g.runUntil(func() bool {
		return slices.Contains(g.nodes[0].GetStatus().CaughtUp, learner.id) && learner.rejoin == nil
	})
	return learner
}

// runUntilIdle runs the tasks, syncs and deliveries that are not paused or blocked.
func (g *testGroup) runUntilIdle() {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, n := range g.nodes {
			hasProgress = n.runStep() || hasProgress
		}
		batches := g.queue
		g.queue = nil
		for _, batch := range batches {
			if !g.blockedLinks[[2]model.NodeID{batch.from, batch.to}] {
				require.NoError(g.t, g.nodes[batch.to-1].node.Receive(batch.from, batch.data))
				hasProgress = true
			}
		}
	}
}

// runTicks advances the clocks of nodes, or of all nodes if none is given.
func (g *testGroup) runTicks(count int, nodes ...*testNode) {
	if len(nodes) == 0 {
		nodes = g.nodes
	}
	for range count {
		for _, n := range nodes {
			n.node.Tick()
		}
		g.runUntilIdle()
	}
}

func (g *testGroup) runUntil(condition func() bool, nodes ...*testNode) {
	g.t.Helper()
	for count := 0; !condition(); count++ {
		require.Less(g.t, count, 10*longTicks, "the condition was not met")
		g.runTicks(1, nodes...)
	}
}

// electLeader makes candidate the leader with the vote of voter. No time passes for other nodes.
func (g *testGroup) electLeader(candidate, voter *testNode) {
	g.t.Helper()
	g.runUntil(func() bool { return candidate.getServingTerm() != 0 }, candidate, voter)
}

// blockLinks loses the batches between n and others, in both directions.
func (g *testGroup) blockLinks(n *testNode, others ...*testNode) {
	for _, other := range others {
		g.blockedLinks[[2]model.NodeID{n.id, other.id}] = true
		g.blockedLinks[[2]model.NodeID{other.id, n.id}] = true
	}
}

func (g *testGroup) unblockLinks() { clear(g.blockedLinks) }

func (n *testNode) runStep() (hasProgress bool) {
	n.node.Flush()
	if len(n.tasks) > 0 && !n.isApplyPaused {
		task := n.tasks[0]
		n.tasks = n.tasks[1:]
		task()
		return true
	}
	if n.node.log.syncedOffset < n.node.GetRequiredOffset() && !n.isSyncPaused {
		n.node.ReportSynced(n.node.GetEndOffset())
		return true
	}
	return false
}

func (n *testNode) startProcess(bootstrapVoters []model.NodeID) {
	replay := NewReplay()
	for _, record := range n.disk.records {
		require.NoError(n.group.t, replay.AddRecord(record.location, record.data))
	}
	n.group.bootCount++
	node := NewNode(Config{
		Self: n.id, Seed: n.group.bootCount, Environment: n, Logger: slog.New(slog.DiscardHandler),
		Log: n, Replay: replay, EndOffset: n.disk.endOffset, CheckpointBytes: 1 << 20, MaxMessageBytes: 1 << 16,
	})
	n.values, n.tasks = slices.Clone(n.disk.checkpoint.values), nil
	n.Replica = node.OpenReplica(testShard, n, n.disk.checkpoint.position, bootstrapVoters)
}

// copyDisk returns what a power loss would leave now.
func (n *testNode) copyDisk() testDisk {
	disk := n.disk
	disk.endOffset = n.node.log.syncedOffset
	disk.records = slices.DeleteFunc(slices.Clone(disk.records), func(record testRecord) bool { return record.location.GetEnd() > disk.endOffset })
	return disk
}

func (n *testNode) restartWithDisk(disk testDisk) {
	n.disk = disk
	n.startProcess(nil)
}

func (n *testNode) proposeValue(value string) *testOutcome {
	outcome := &testOutcome{t: n.group.t}
	n.Propose(n.log.term, []byte(value), outcome)
	n.group.runUntilIdle()
	return outcome
}

func (n *testNode) changeRole(change MembershipChange, member *testNode) *testOutcome {
	outcome := &testOutcome{t: n.group.t}
	n.ChangeMembership(change, member.id, outcome)
	n.group.runUntilIdle()
	return outcome
}

func (n *testNode) startRead(termReport model.TermReport) *testOutcome {
	outcome := &testOutcome{t: n.group.t}
	n.ConfirmWithTermReport(termReport, testRead{outcome})
	n.group.runUntilIdle()
	return outcome
}

func (n *testNode) runCheckpoint() *testOutcome {
	outcome := &testOutcome{t: n.group.t}
	n.RequestCheckpoint(func(err error) { outcome.Complete(nil, err) })
	n.group.runUntilIdle()
	return outcome
}

// sendMessage delivers a message that the script has composed in the name of n.
func (n *testNode) sendMessage(to *testNode, kind uint64, fields ...uint64) {
	n.node.addMessage(to.id, kind, testShard, fields...)
	n.group.runUntilIdle()
}

// requestVote reports whether voter votes in term for n, whose log is said to end at last.
func (n *testNode) requestVote(voter *testNode, term uint64, last entryID) bool {
	request := newRaftMessage(raftpb.MsgVote, n.id, voter.id, term)
	*request.Index, *request.LogTerm = last.index, last.term
	request.Context = []byte("CampaignTransfer") // The voter then ignores that it hears a leader.
	n.node.sendRaftMessage(testShard, request)
	n.group.runUntilIdle()
	return voter.log.term == term && voter.log.vote == uint64(n.id)
}

func (n *testNode) Append(header, data []byte) wal.Location {
	record := testRecord{wal.Location{Offset: n.disk.endOffset, Size: uint32(len(header) + len(data))}, slices.Concat(header, data)}
	n.disk.records, n.disk.endOffset = append(n.disk.records, record), record.location.GetEnd()
	return record.location
}

func (n *testNode) Read(location wal.Location) ([]byte, error) {
	index := slices.IndexFunc(n.disk.records, func(record testRecord) bool { return record.location == location })
	if index < 0 {
		return nil, wal.ErrTruncated
	}
	return n.disk.records[index].data, n.readError
}

func (n *testNode) Truncate(offset uint64) uint64 {
	n.disk.records = slices.DeleteFunc(n.disk.records, func(record testRecord) bool { return record.location.GetEnd() <= offset })
	return offset
}

func (n *testNode) Shrink() { n.shrinkOffset = n.disk.endOffset }

func (n *testNode) Send(to model.NodeID, batch []byte) {
	n.group.queue = append(n.group.queue, testBatch{n.id, to, slices.Clone(batch)})
}

func (n *testNode) SendDeferred(to model.NodeID, batch []byte) {
	n.deferredBatchCount++
	n.Send(to, batch)
}

func (n *testNode) GetReplicas(model.ShardID) (ids []model.NodeID) {
	for _, member := range n.group.nodes {
		ids = append(ids, member.id)
	}
	return ids
}

func (n *testNode) ReportLiveness(model.NodeID, bool)          {}
func (n *testNode) ReportDemotion(model.ShardID, model.NodeID) {}
func (n *testNode) SetLeader(model.NodeID, uint64)             {}

func (n *testNode) StartApply(entries []CommittedEntry) {
	n.tasks = append(n.tasks, func() {
		for _, entry := range entries {
			if entry.Data != nil {
				n.values = append(n.values, string(entry.Data))
			}
			if entry.Proposal != nil {
				entry.Proposal.Complete(nil, nil)
			}
		}
		n.ReportApplied(entries[len(entries)-1].Index)
	})
}

func (n *testNode) StartCheckpoint(position Position) {
	n.tasks = append(n.tasks, func() {
		if n.checkpointError == nil {
			n.disk.checkpoint = testState{position, slices.Clone(n.values)}
		}
		n.ReportCheckpoint(n.checkpointError)
	})
}

func (n *testNode) StartFetch(from model.NodeID) {
	n.tasks = append(n.tasks, func() {
		n.fetched = n.group.nodes[from-1].disk.checkpoint
		n.ReportFetch(n.fetched.position, nil)
	})
}

func (n *testNode) StartInstall() {
	n.tasks = append(n.tasks, func() {
		n.values = nil
		if n.installError == nil {
			n.disk.checkpoint, n.values = n.fetched, slices.Clone(n.fetched.values)
		}
		n.ReportInstall(n.installError)
	})
}

// testOutcome implements Proposal.
type testOutcome struct {
	t          *testing.T
	isComplete bool
	err        error
}

func (o *testOutcome) Complete(_ any, err error) {
	require.False(o.t, o.isComplete, "the request was completed twice")
	o.isComplete, o.err = true, err
}

func (o *testOutcome) requirePending(reason string) {
	o.t.Helper()
	require.False(o.t, o.isComplete, "%s, but the request completed with error %v", reason, o.err)
}

func (o *testOutcome) requireCode(expected status.Code) {
	o.t.Helper()
	require.True(o.t, o.isComplete, "the request is pending")
	require.Equal(o.t, expected, status.GetCode(o.err), "%v", o.err)
}

func (o *testOutcome) requireSuccess() {
	o.t.Helper()
	o.requireCode("")
}

// testRead implements Read.
type testRead struct{ outcome *testOutcome }

func (r testRead) Complete(_ uint64, err error) { r.outcome.Complete(nil, err) }

func (n *testNode) CanDial(model.NodeID) bool { return !n.failsDials }
