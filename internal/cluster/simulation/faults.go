package simulation

import (
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

type faultState struct {
	isEnabled bool
	// kinds is the subset of the faults that this history uses.
	kinds        []func(*node)
	meanDuration time.Duration
	// lastDeadline is the end of the last fault with a drawn duration.
	lastDeadline time.Duration
	// triggerRate is the probability of a fault right after an election, step or snapshot.
	triggerRate float64
	// damagedNode has lost durable data that it has not regained yet. The promises cover one such
	// node at a time, in addition to any number of other faults.
	damagedNode *node
	// removedUntil is when damagedNode, if it was removed by mistake, returns; or 0.
	removedUntil time.Duration
	// images holds earlier states of each disk, from after the last damage was repaired.
	images map[*node][]*disk
}

func (s *simulation) startFaults() {
	kinds := []func(*node){s.crashNode, s.crashCluster, s.restartGracefully, s.pauseNode, s.partitionNetwork,
		s.isolateNode, s.failDisk, s.emptyDisk, s.rollBackDisk, s.corruptLog, s.loseCheckpoint,
		s.declareUnhealthy, s.removeUnreachableNode, s.removeBesideStaleDisk, s.restartAllButOne}
	s.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	s.faults = faultState{isEnabled: true, kinds: kinds[:2+s.random.IntN(len(kinds)-1)], images: map[*node][]*disk{},
		meanDuration: drawElement(s, 200*time.Millisecond, time.Second, 3*time.Second), triggerRate: drawElement(s, 0, 0.1, 0.4)}
	s.repeatDuringFaults(drawElement(s, 500*time.Millisecond, time.Second, 3*time.Second), s.injectFault)
	s.repeatDuringFaults(drawElement(s, time.Second, 4*time.Second, faultDuration), s.changeEligibility)
	s.repeatDuringFaults(time.Second, s.copyImages)
}

func (s *simulation) stopFaults() {
	s.recordEvent("heal")
	s.faults.isEnabled = false
	clear(s.network.droppedUntil)
	records := slices.Clone(s.placement.Nodes)
	for index := range records {
		records[index].Liveness, records[index].Draining, records[index].Removed = plan.Live, false, false
		records[index].InMaintenance, records[index].DeferralEnd = false, 0
	}
	s.updatePlacement(records, nil)
	for _, n := range s.nodes {
		s.startProcess(n)
	}
}

func (s *simulation) injectFault() {
	if s.faults.isEnabled {
		drawElement(s, s.faults.kinds...)(drawElement(s, s.nodes...))
	}
}

// scheduleFault aims faults at the short transitions that evenly spread faults would miss.
func (s *simulation) scheduleFault() {
	for s.drawFault(s.faults.triggerRate) {
		s.schedule(s.drawDelay(2*s.network.meanLatency+s.nodes[0].meanSyncLatency), s.injectFault)
	}
}

func (s *simulation) drawFaultDuration() time.Duration {
	duration := min(s.drawDelay(s.faults.meanDuration), faultDuration/2)
	s.faults.lastDeadline = max(s.faults.lastDeadline, s.now+duration)
	return duration
}

// crashNode ends the process and loses some or all of its unsynced records.
func (s *simulation) crashNode(n *node) {
	if n.process == nil {
		return
	}
	s.recordEvent("crash", n)
	n.process = nil
	n.disk.loseRecordsFrom(n.disk.syncedOffset + drawElement(s, 0, s.random.Uint64N(n.disk.endOffset-n.disk.syncedOffset+1)))
	s.schedule(drawElement(s, time.Millisecond, s.drawFaultDuration()), func() { s.startProcess(n) })
}

func (s *simulation) crashCluster(*node) {
	s.recordEvent("crash_cluster")
	for _, n := range s.nodes {
		s.crashNode(n)
		s.schedule(s.drawDelay(100*time.Millisecond), func() { s.startProcess(n) })
	}
}

// restartAllButOne makes five voters resume without the report of n, which keeps what a rolled-back disk has promised to it.
func (s *simulation) restartAllButOne(n *node) {
	s.recordEvent("restart_all_but_one", n)
	s.disconnectNode(n, 2*time.Second+s.drawFaultDuration())
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool { return other == n })
	s.rollBackDisk(drawElement(s, others...))
	for _, other := range others {
		s.crashNode(other)
		s.schedule(s.drawDelay(100*time.Millisecond), func() { s.startProcess(other) })
	}
}

func (s *simulation) restartGracefully(n *node) {
	s.stopProcess(n, drawElement(s, s.drawDelay(200*time.Millisecond), voterChangeTimeout))
}

// stopProcess hands over, waits up to timeout for changes of voters, and restarts the node.
func (s *simulation) stopProcess(n *node, timeout time.Duration) {
	p := n.process
	if p == nil {
		return
	}
	s.recordEvent("hand_over", n)
	deadline := s.now + timeout
	var poll func()
	poll = func() {
		if s.now < deadline && s.Bug != StopBeforeDemotion && p.core.HasPendingVoterChanges() {
			p.scheduleTask(50*time.Millisecond, poll)
			return
		}
		p.core.Close()
		if s.now >= n.diskFailsUntil && timeout == voterChangeTimeout {
			n.disk.syncedOffset = n.disk.endOffset // Host.Close syncs the log.
		}
		s.crashNode(n)
	}
	p.runTask(func() {
		p.core.StartLeadershipTransfer()
		p.scheduleTask(min(timeout, s.drawDelay(200*time.Millisecond)), poll)
	})
}

func (s *simulation) declareUnhealthy(n *node) {
	if p := n.process; p != nil {
		s.recordEvent("unhealthy", n)
		p.runTask(func() {
			p.core.SetHealthy(false)
			p.scheduleTask(s.drawFaultDuration(), func() { p.core.SetHealthy(true) })
		})
	}
}

func (s *simulation) pauseNode(n *node) {
	if p := n.process; p != nil {
		p.pausedUntil = max(p.pausedUntil, s.now+s.drawFaultDuration())
		s.recordEvent("pause", n, "until", p.pausedUntil)
	}
}

// interruptLinks loses or holds back the traffic of the selected links for a while.
func (s *simulation) interruptLinks(isSelected func(link) bool) {
	name, deadlines, deadline := "drop_link", s.network.droppedUntil, s.now+s.drawFaultDuration()
	canRelay := s.drawFault(0.5)
	if s.drawFault(0.3) {
		name, deadlines = "hold_link", s.network.heldUntil
	}
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			if l := (link{from, to}); from != to && isSelected(l) {
				deadlines[l] = max(deadlines[l], deadline)
				if delete(s.network.relaysFrom, l); canRelay {
					s.enableRelay(l)
				}
				s.recordEvent(name, from, to, "until", deadline)
			}
		}
	}
}

func (s *simulation) partitionNetwork(*node) {
	s.interruptLinks(func(link) bool { return s.drawFault(0.3) })
}

func (s *simulation) isolateNode(n *node) {
	direction := s.random.IntN(4)
	s.interruptLinks(func(l link) bool { return l.from == n && direction != 0 || l.to == n && direction != 1 })
}

// failDisk stands for a disk that is full or very slow.
func (s *simulation) failDisk(n *node) {
	n.diskFailsUntil = s.now + s.drawFaultDuration()
	s.recordEvent("fail_disk", n, "until", n.diskFailsUntil)
}

// changeEligibility drains a node, declares it dead or readmits it, which makes replicas move.
func (s *simulation) changeEligibility() {
	record := drawElement(s, s.placement.Nodes...)
	ineligible := slices.DeleteFunc(slices.Clone(s.placement.Nodes), func(n plan.Node) bool { return n.IsEligible() })
	if len(ineligible) > 0 && len(s.nodes)-len(ineligible) <= plan.ReplicationFactor {
		record = drawElement(s, ineligible...)
	}
	switch {
	case !record.IsEligible():
		record.Liveness, record.Draining, record.Removed = plan.Live, false, false
	case s.drawFault(0.5):
		record.Liveness = plan.Dead
	default:
		record.Draining = true
	}
	// A third of the changes begin a maintenance, which moves leaders and defers the repair of a dead node.
	if record.InMaintenance, record.DeferralEnd = s.placement.Version%3 == 0, 0; record.InMaintenance {
		record.DeferralEnd = 1
	}
	s.updatePlacement([]plan.Node{record}, nil)
}

// isDamageRepaired reports whether the damaged node, if any, has recovered every replica that it
// should have and holds no corrupt record.
func (s *simulation) isDamageRepaired() bool {
	n := s.faults.damagedNode
	if n == nil {
		return true
	}
	if n.process == nil || !s.isRemovalOver() || n.disk.syncedOffset < n.disk.endOffset ||
		slices.ContainsFunc(n.disk.records, func(record logRecord) bool { return record.data == nil }) {
		return false
	}
	for _, shard := range s.placement.Shards {
		if r := n.getReplica(shard.ID); r != nil && r.raft.GetStatus().Recovering || r == nil && s.isPresumedMember(n, shard.ID) {
			return false
		}
	}
	s.faults.damagedNode = nil
	return true
}

// isPresumedMember reports whether any node may still count n as a member of shard.
func (s *simulation) isPresumedMember(n *node, shard model.ShardID) bool {
	return slices.ContainsFunc(s.nodes, func(other *node) bool {
		r := other.getReplica(shard)
		return other.process == nil || r != nil && r.getGroup().HasMember(n.id)
	})
}

func (s *simulation) copyImages() {
	if s.isDamageRepaired() {
		for _, n := range s.nodes {
			s.faults.images[n] = append(s.faults.images[n], n.disk.copyImage())
		}
	}
}

// beginDiskFault reports whether n may lose durable data now, and if so records that it does.
func (s *simulation) beginDiskFault(n *node) bool {
	if s.faults.damagedNode != n && !s.isDamageRepaired() {
		return false
	}
	s.faults.damagedNode, s.faults.images = n, map[*node][]*disk{n: s.faults.images[n]}
	return true
}

func (s *simulation) emptyDisk(n *node) {
	if s.beginDiskFault(n) {
		s.crashNode(n)
		s.recordEvent("empty_disk", n)
		n.disk = newDisk()
	}
}

func (s *simulation) rollBackDisk(n *node) {
	if len(s.faults.images[n]) > 0 && s.beginDiskFault(n) {
		s.crashNode(n)
		s.recordEvent("roll_back_disk", n)
		n.disk = drawElement(s, s.faults.images[n]...).copyImage()
	}
}

// corruptLog damages some durable records, whether or not the process is running.
func (s *simulation) corruptLog(n *node) {
	if count, _ := n.disk.findRecord(n.disk.syncedOffset); count > 0 && s.beginDiskFault(n) {
		s.recordEvent("corrupt_log", n)
		first := s.random.IntN(count)
		for index := range min(count-first, 1+s.random.IntN(20)) {
			n.disk.records[first+index].data = nil
		}
	}
}

func (s *simulation) loseCheckpoint(n *node) {
	if s.beginDiskFault(n) {
		s.crashNode(n)
		shard := model.ShardID(s.random.IntN(dataShardCount + 1))
		s.recordEvent("lose_checkpoint", n, "shard", shard)
		delete(n.disk.checkpoints, shard)
	}
}
