package simulation

import (
	"bytes"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// node is what outlives a process.
type node struct {
	id        model.NodeID
	name      string
	disk      *disk
	placement *plan.Map
	// process is nil while the node is down.
	process *process
	// isLost keeps the node down.
	isLost bool
	// tickInterval deviates from core.TickInterval, because clocks run at different rates.
	tickInterval, meanSyncLatency time.Duration
	// Until diskFailsUntil no sync completes and every checkpoint fails.
	diskFailsUntil time.Duration
	// wallError is the wall clock minus the true time, in milliseconds.
	wallError int64
}

func (n *node) String() string { return n.name }

// process drives a core.Node and implements its core.Environment.
type process struct {
	*simulation
	node         *node
	core         *core.Node
	replicas     [dataShardCount + 1]*replica
	isSyncing    bool
	hasHoldTimer bool
	pausedUntil  time.Duration
	clock        clockState
	forgers      map[model.NodeID]*reportForger
}

func (s *simulation) startProcess(n *node) {
	if n.process != nil || n.isLost {
		return
	}
	s.recordEvent("start", n)
	replay := core.NewReplay()
	for _, record := range n.disk.records {
		if record.data == nil {
			continue
		}
		if err := replay.AddRecord(record.location, record.data); err != nil {
			reportViolation("%v cannot replay offset %d: %v", n, record.location.Offset, err)
		}
	}
	p := &process{simulation: s, node: n}
	if n.process = p; s.Bug == TrustStaleDisk {
		p.forgeReports()
	}
	config := core.Config{Self: n.id, Seed: s.random.Uint64(), Environment: p, Logger: p.newLogger(),
		Log: n.disk, Replay: replay, EndOffset: n.disk.endOffset,
		CheckpointBytes: drawElement[uint64](s, 1<<10, 8<<10, 1<<20), MaxMessageBytes: drawElement[uint64](s, 256, 4<<10, 256<<10),
		BusyEntryCount: 1}
	config.LaneCount, config.RunLanes = int(config.Seed%3), p.runLanes
	p.core = core.NewNode(config)
	p.runTask(func() {
		for _, shard := range replay.ListShards() {
			p.openReplica(shard, nil)
		}
	})
	p.scheduleTick(0)
	p.scheduleReconciliation()
}

func (p *process) newLogger() *slog.Logger {
	if p.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(p.Trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime})).With("node", p.node.name)
}

// runTask runs task and flushes the core. A paused process runs it later, an ended one never.
func (p *process) runTask(task func()) {
	p.runQueueableTask(func() {
		p.core.RunQueuedTasks()
		task()
	})
}

// runQueueableTask is runTask for the calls that may follow core.Node.BeginQueueing.
func (p *process) runQueueableTask(task func()) {
	switch {
	case p.node.process != p:
	case p.now < p.pausedUntil:
		p.schedule(p.pausedUntil-p.now, func() { p.runQueueableTask(task) })
	default:
		// Leaving the flush to a later task lets the core see several inputs in one batch.
		if task(); p.drawFault(0.2) {
			p.scheduleTask(p.drawDelay(time.Millisecond), func() {})
			return
		}
		p.core.Flush()
		p.startSync()
		p.startHoldTimer()
	}
}

// runLanes runs them in reverse, so that their records are not in the order in which their output is merged.
func (p *process) runLanes(laneCount, _ int, runLane func(index int)) {
	for index := laneCount - 1; index >= 0; index-- {
		p.counters["lane"]++
		runLane(index)
	}
}

func (p *process) scheduleTask(delay time.Duration, task func()) {
	p.schedule(delay, func() { p.runTask(task) })
}

func (p *process) scheduleTick(skippedCount int) {
	p.scheduleTask(time.Duration(1+skippedCount)*p.node.tickInterval, func() {
		awakeCount := p.core.CountAwakeReplicas()
		if p.core.Tick(); p.faults.isEnabled && p.core.CountAwakeReplicas() < awakeCount {
			p.counters["sleep"]++
		}
		p.scheduleTick(p.core.SkipIdleTicks())
	})
}

func (p *process) startSync() {
	disk := p.node.disk
	if p.Bug == AcknowledgeBeforeSync && p.core.HasUnsyncedRecords() {
		p.runTask(func() { p.core.ReportSynced(disk.endOffset) })
	}
	if p.isSyncing || disk.syncedOffset >= p.core.GetRequiredOffset() {
		return
	}
	p.isSyncing = true
	offset := disk.endOffset
	p.scheduleTask(max(p.drawDelay(p.node.meanSyncLatency), p.node.diskFailsUntil-p.now), func() {
		if p.isSyncing, disk.syncedOffset = false, offset; p.Bug != AcknowledgeBeforeSync {
			p.core.BeginQueueing()
			p.core.ReportSynced(offset)
		}
	})
}

func (p *process) startHoldTimer() {
	if p.hasHoldTimer || !p.core.HasHeldAppends() {
		return
	}
	p.hasHoldTimer = true
	p.scheduleTask(core.HoldInterval, func() {
		p.hasHoldTimer = false
		p.core.ReleaseOverdueAppends()
	})
}

func (p *process) receiveBatch(from model.NodeID, batch []byte) {
	p.core.BeginQueueing()
	if err := p.core.Receive(from, batch); err != nil {
		reportViolation("%v cannot decode a batch from %v: %v", p.node, p.nodesByID[from], err)
	}
}

func (p *process) Send(to model.NodeID, batch []byte) {
	if forger := p.forgers[to]; forger != nil {
		forger.answerBatch(bytes.Clone(batch))
	} else {
		p.sendBatch(link{p.node, p.nodesByID[to]}, batch)
	}
}

// SendDeferred needs no delay of its own, because the simulated network delays batches at random.
func (p *process) SendDeferred(to model.NodeID, batch []byte) { p.Send(to, batch) }

func (p *process) GetReplicas(shard model.ShardID) []model.NodeID {
	return p.node.placement.Shards[shard].ListHolders()
}

// ReportLiveness is unused: faults mark nodes as dead directly, whether they are or not.
func (p *process) ReportLiveness(model.NodeID, bool) {}

func (p *process) ReportDemotion(shard model.ShardID, node model.NodeID) {
	p.recordEvent("demote", p.nodesByID[node], "shard", shard, "leader", p.node)
	p.scheduleFault()
}

// reportForger plants TrustStaleDisk. It impersonates a peer just after a start and answers
// like a node that knows nothing, so the process concludes that its disk is current.
type reportForger struct {
	*process
	peer     model.NodeID
	peerCore *core.Node
}

func (p *process) forgeReports() {
	p.forgers = map[model.NodeID]*reportForger{}
	for _, peer := range p.nodes {
		forger := &reportForger{process: p, peer: peer.id}
		forger.peerCore = core.NewNode(core.Config{Self: peer.id, Seed: p.random.Uint64(), Environment: forger, Replay: core.NewReplay()})
		p.forgers[peer.id] = forger
	}
	p.scheduleTask(3*p.node.tickInterval/2, func() { p.forgers = nil })
}

func (f *reportForger) answerBatch(batch []byte) {
	if err := f.peerCore.Receive(f.node.id, batch); err != nil {
		panic(err)
	}
	f.peerCore.Flush()
}

func (f *reportForger) Send(_ model.NodeID, batch []byte) {
	batch = bytes.Clone(batch)
	f.scheduleTask(0, func() { f.receiveBatch(f.peer, batch) })
}

// CanDial implements core.Environment.
func (p *process) CanDial(to model.NodeID) bool {
	return p.network.droppedUntil[link{p.node, p.nodesByID[to]}] <= p.now
}
