package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// Nearly all inputs of a busy node are proposals, appends, acknowledgments and completions for steady replicas, whose
// term, role and membership stay the same. Between BeginQueueing and RunQueuedTasks, such calls only add a task to the
// lane of their shard. The lanes then run side by side.
//
// A lane changes only itself and its steady replicas, and appends to the Log. It may read the Node, which nothing changes
// meanwhile. Afterwards its output is merged into the Node, and then the tasks run that it had to leave. So the inputs,
// records and messages of each replica keep their order. See journal/design/raft-executor.md.

// output is the state of a Node that steady replicas change. Each lane has its own.
type output struct {
	log sharedLog
	// syncingReplicas have responses that wait for ReportSynced.
	syncingReplicas []*Replica
	// holdingReplicas includes those that have held appends.
	holdingReplicas []*Replica
	// tickEntryCount entries have been written in the current tick.
	tickEntryCount int
	lastEntryTick  uint64
}

type lane struct {
	output
	tasks []laneTask
	// replicas have had a task in this run. changedReplicas still need markChanged.
	replicas, changedReplicas []*Replica
	// encoded holds messages, in order.
	encoded  []byte
	messages []laneMessage
	// serialTasks change more than a lane may.
	serialTasks []func()
}

// laneTask is a message of a peer, or a call of replica.
type laneTask struct {
	shard   model.ShardID
	message *raftpb.Message
	replica *Replica
	call    func()
}

type laneMessage struct {
	to         model.NodeID
	size       int
	isDeferred bool
}

// BeginQueueing lets Receive, ReportSynced, and a Replica's Propose, ConfirmWithTermReport and ReportApplied postpone their
// work until RunQueuedTasks or Flush, one of which must precede any other call. It has no effect if Config.LaneCount is 0.
func (n *Node) BeginQueueing() { n.isQueueing = len(n.lanes) > 0 }

// RunQueuedTasks completes the calls since BeginQueueing.
func (n *Node) RunQueuedTasks() {
	n.isQueueing = false
	n.drainLanes()
}

func (n *Node) getLane(shard model.ShardID) *lane { return &n.lanes[int(shard)%len(n.lanes)] }

func (n *Node) queueTask(task laneTask) {
	l := n.getLane(task.shard)
	if l.tasks = append(l.tasks, task); len(l.tasks) == 1 {
		n.pendingLanes = append(n.pendingLanes, l)
	}
}

func (r *Replica) queueCall(call func()) {
	r.node.queueTask(laneTask{shard: r.shard, replica: r, call: call})
}

// drainLane precedes an input for shard that is not queued.
func (n *Node) drainLane(shard model.ShardID) {
	if len(n.pendingLanes) > 0 && len(n.getLane(shard).tasks) > 0 {
		index := slices.Index(n.pendingLanes, n.getLane(shard))
		n.runLanes(n.pendingLanes[index : index+1])
		n.pendingLanes = slices.Delete(n.pendingLanes, index, index+1)
	}
}

func (n *Node) drainLanes() {
	if len(n.pendingLanes) > 0 {
		n.runLanes(n.pendingLanes)
		n.pendingLanes = n.pendingLanes[:0]
	}
}

func (n *Node) runLanes(lanes []*lane) {
	wasQueueing, taskCount := n.isQueueing, 0
	for _, l := range lanes {
		taskCount += len(l.tasks)
	}
	n.isQueueing, n.isRunningLanes = false, true
	n.config.RunLanes(len(lanes), taskCount, func(index int) { lanes[index].runTasks(n) })
	n.isRunningLanes = false
	for _, l := range lanes {
		n.mergeLane(l)
	}
	for _, l := range lanes {
		for _, task := range l.serialTasks {
			task()
		}
		l.serialTasks = nil
	}
	n.isQueueing = wasQueueing
}

// forbidLanes precedes the changes that a steady replica never makes, so that the simulation finds a data race without threads.
func (n *Node) forbidLanes() {
	if n.isRunningLanes {
		panic("a lane changes the state of its node")
	}
}

// isSteady reports whether a call or a steady message leaves the replica's term, role and membership as they are.
func (r *Replica) isSteady() bool {
	return r.raft != nil && !r.isStepped && r.leader != 0 && r.rejoin == nil && !r.snapshot.isRunning &&
		r.log.getTerm(r.log.commit) == r.log.term && r.log.getMembership(r.log.getLast().index).index <= r.applied &&
		(r.leadership == nil || r.leadership.transferee == 0 && r.getServingTerm() != 0 && !slices.ContainsFunc(r.leadership.reads, isReportRead))
}

// isReportRead reports whether the completion of pending sends a message.
func isReportRead(pending pendingRead) bool {
	_, isReport := pending.read.(reportSender)
	return isReport
}

func (r *Replica) isSteadyMessage(message *raftpb.Message) bool {
	if message.GetTerm() != r.log.term {
		return false
	}
	isMembershipChange := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
	return message.GetType() == raftpb.MsgAppResp && r.leadership != nil ||
		message.GetType() == raftpb.MsgApp && model.NodeID(message.GetFrom()) == r.leader && !slices.ContainsFunc(message.Entries, isMembershipChange)
}

func (l *lane) runTasks(n *Node) {
	header := l.log.header
	l.log = n.log
	l.log.header = header
	for _, task := range l.tasks {
		if task.replica == nil {
			task.replica = n.replicasByShard[task.shard]
		}
		switch {
		case task.replica == nil:
		case l.admitTask(task):
			task.run()
		default:
			l.serialTasks = append(l.serialTasks, task.run)
		}
	}
	for _, r := range l.replicas {
		l.releaseReplica(r)
		r.hasLaneTask = false
	}
	clear(l.tasks)
	l.tasks, l.replicas = l.tasks[:0], l.replicas[:0]
}

func (t laneTask) run() {
	if t.message != nil {
		t.replica.receiveRaftMessage(t.message)
	} else {
		t.call()
	}
}

// admitTask reports whether task can run in the lane. If it cannot, neither can a later one of its replica.
func (l *lane) admitTask(task laneTask) bool {
	r := task.replica
	if !r.hasLaneTask {
		if r.hasLaneTask, l.replicas = true, append(l.replicas, r); r.isSteady() {
			r.lane, r.log.shared = l, &l.log
			r.creditSupports()
		}
	}
	if task.message != nil && !r.isSteadyMessage(task.message) {
		l.releaseReplica(r)
	}
	return r.lane != nil
}

func (l *lane) releaseReplica(r *Replica) {
	if r.lane == nil {
		return
	}
	r.processReady()
	r.lane, r.log.shared = nil, &r.node.log
	// A steady replica has changed nothing that its node has recorded about its sleep.
	if r.sleep.isAsleep || r.leadership != nil && len(r.leadership.reads) > 0 {
		l.changedReplicas = append(l.changedReplicas, r)
	}
}

func (n *Node) mergeLane(l *lane) {
	n.log.endOffset, n.log.requiredOffset = max(n.log.endOffset, l.log.endOffset), max(n.log.requiredOffset, l.log.requiredOffset)
	n.syncingReplicas, n.holdingReplicas = append(n.syncingReplicas, l.syncingReplicas...), append(n.holdingReplicas, l.holdingReplicas...)
	n.tickEntryCount, n.lastEntryTick = n.tickEntryCount+l.tickEntryCount, max(n.lastEntryTick, l.lastEntryTick)
	for _, r := range l.changedReplicas {
		r.markChanged()
	}
	rest := l.encoded
	for _, message := range l.messages {
		p := n.openBatchForRaft(message.to, message.isDeferred)
		p.batch, rest = append(p.batch, rest[:message.size]...), rest[message.size:]
		n.sendFullBatch(p)
	}
	if l.encoded = l.encoded[:0]; uint64(cap(l.encoded)) > n.config.MaxMessageBytes {
		l.encoded = nil
	}
	l.syncingReplicas, l.holdingReplicas, l.changedReplicas = l.syncingReplicas[:0], l.holdingReplicas[:0], l.changedReplicas[:0]
	l.messages, l.tickEntryCount = l.messages[:0], 0
}

func (r *Replica) getOutput() *output {
	if r.lane != nil {
		return &r.lane.output
	}
	return &r.node.output
}

// runOutsideLane runs task now, or after the lanes if the replica is in one.
func (r *Replica) runOutsideLane(task func()) {
	if r.lane == nil {
		task()
	} else {
		r.lane.serialTasks = append(r.lane.serialTasks, task)
	}
}

func (r *Replica) sendRaftMessage(message *raftpb.Message) {
	l := r.lane
	if l == nil {
		r.node.sendRaftMessage(r.shard, message)
		return
	}
	start := len(l.encoded)
	l.encoded = appendRaftMessage(l.encoded, r.shard, message)
	l.messages = append(l.messages, laneMessage{model.NodeID(message.GetTo()), len(l.encoded) - start, isDeferred(message)})
}
