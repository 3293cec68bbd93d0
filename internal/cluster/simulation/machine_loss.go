package simulation

import (
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

const (
	// demotionDuration covers an election and a demotion with the slowest clocks and disks.
	demotionDuration = 6 * time.Second
	// voterChangeTimeout is how long a stopping node waits for changes of voters.
	voterChangeTimeout = 8 * time.Second
	// exemptionInterval stands for the interval at which a removal that accepts data loss is repeated.
	exemptionInterval = 300 * time.Millisecond
)

// loseMachine ends a process, which does not start again until restoreMachine. If a disk is
// damaged, it is that of the lost machine.
func (s *simulation) loseMachine() *node {
	n := drawElement(s, s.nodes...)
	if !s.isDamageRepaired() {
		n = s.faults.damagedNode
	}
	s.recordEvent("lose_machine", n)
	s.crashNode(n)
	n.isLost = true
	return n
}

func (s *simulation) restoreMachine(n *node) {
	n.isLost = false
	s.startProcess(n)
}

func (s *simulation) drawSurvivors(lost *node) []*node {
	isAll := s.random.IntN(2) == 0
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == lost || !isAll && s.random.IntN(2) == 0 })
}

// checkRestartsAfterLoss loses a machine of a healthy cluster and restarts others, cleanly at once
// or abruptly a few seconds later. Every shard must then serve without an operator.
func (s *simulation) checkRestartsAfterLoss() {
	s.waitUntilFaultsExpire()
	lost := s.loseMachine()
	if s.random.IntN(2) == 0 {
		s.runWithPushes(demotionDuration)
		for _, n := range s.drawSurvivors(lost) {
			s.crashNode(n)
		}
	} else {
		for _, n := range s.drawSurvivors(lost) {
			s.stopProcess(n, voterChangeTimeout)
		}
		s.runWithPushes(voterChangeTimeout)
	}
	s.waitForWrites("restarts after the loss of a machine", func() {})
	s.restoreMachine(lost)
}

// checkRemovalAfterLoss ends the faults with the loss of a machine, whatever state the groups are
// in, and restarts others at the same moment. A removal that accepts data loss must restore every
// shard, and lose nothing.
func (s *simulation) checkRemovalAfterLoss() {
	lost := s.loseMachine()
	for _, n := range s.drawSurvivors(lost) {
		s.crashNode(n)
	}
	s.stopFaults()
	s.setRemoved(lost, true)
	s.waitForWrites("the removal of a lost machine", func() { s.exemptVoter(lost) })
	s.setRemoved(lost, false)
	s.restoreMachine(lost)
}

// removeUnreachableNode is an operator's mistake: a node whose data is given up is only cut off or
// paused, and returns. Meanwhile its disk counts as the one that is lost.
func (s *simulation) removeUnreachableNode(n *node) {
	if !s.beginDiskFault(n) {
		return
	}
	s.recordEvent("remove_node", n)
	deadline := s.now + time.Second + s.drawFaultDuration()
	s.faults.removedUntil = max(s.faults.removedUntil, deadline)
	if p := n.process; p != nil && s.drawFault(0.5) {
		p.pausedUntil = max(p.pausedUntil, deadline)
	} else {
		for _, other := range s.nodes {
			if s.drawFault(0.8) {
				s.network.droppedUntil[link{n, other}], s.network.droppedUntil[link{other, n}] = deadline, deadline
			}
		}
	}
	for _, other := range s.drawSurvivors(n) {
		s.crashNode(other)
	}
	for delay := exemptionInterval; s.now+delay < deadline; delay += exemptionInterval {
		s.schedule(delay, func() { s.exemptVoter(n) })
	}
}

// removeBesideStaleDisk leaves the latest writes of a shard on one node, which is cut off and removed
// without accepting data loss. Of the other replicas, one has missed those writes and one is rolled back.
func (s *simulation) removeBesideStaleDisk(*node) {
	replicas := drawElement(s, s.placement.Shards...).Replicas
	order := s.random.Perm(len(replicas))
	lagging, stale, removed := s.nodesByID[replicas[order[0]]], s.nodesByID[replicas[order[1]]], s.nodesByID[replicas[order[2]]]
	lagDuration := s.drawFaultDuration()
	s.disconnectNode(lagging, lagDuration)
	s.schedule(lagDuration, func() {
		if !s.faults.isEnabled {
			return
		}
		s.recordEvent("remove_beside_stale_disk", removed)
		s.rollBackDisk(stale)
		s.disconnectNode(removed, 2*time.Second+s.drawFaultDuration())
		s.setRemoved(removed, true)
	})
}

func (s *simulation) disconnectNode(n *node, duration time.Duration) {
	deadline := s.now + duration
	s.faults.lastDeadline = max(s.faults.lastDeadline, deadline)
	for _, other := range s.nodes {
		for _, l := range []link{{n, other}, {other, n}} {
			s.network.droppedUntil[l] = max(s.network.droppedUntil[l], deadline)
		}
	}
}

func (s *simulation) setRemoved(n *node, isRemoved bool) {
	record := *s.placement.GetNode(n.id)
	record.Removed = isRemoved
	s.updatePlacement([]plan.Node{record}, nil)
}

// isRemovalOver reports whether, after the last mistaken removal, every group has had a leader that
// all its replicas follow. Until then a survivor may have the only usable copy.
func (s *simulation) isRemovalOver() bool {
	if s.faults.removedUntil != 0 && s.now > s.faults.removedUntil && !slices.ContainsFunc(s.placement.Shards, s.lacksCommonLeader) {
		s.faults.removedUntil = 0
	}
	return s.faults.removedUntil == 0
}

func (s *simulation) lacksCommonLeader(shard plan.Shard) bool {
	var servingTerm, highestTerm uint64
	for _, n := range s.nodes {
		if n.process == nil {
			return true
		}
		if r := n.getReplica(shard.ID); r != nil {
			servingTerm, highestTerm = max(servingTerm, r.servingTerm), max(highestTerm, r.raft.GetStatus().Term)
		}
	}
	return servingTerm == 0 || servingTerm < highestTerm
}

// exemptVoter tells the running nodes that removed is gone from the shards that the map lists it in.
func (s *simulation) exemptVoter(removed *node) {
	for _, shard := range s.placement.Shards {
		for _, n := range s.nodes {
			if r := n.getReplica(shard.ID); r != nil && n != removed && shard.HasHolder(removed.id) && s.now >= r.pausedUntil {
				r.runTask(func() { r.raft.ExemptVoter(removed.id) })
			}
		}
	}
}

// plantExemptions plants ExemptSilentVoter and ExemptRemovedVoter: a timeout or a plain removal
// replaces the operator's consent to data loss.
func (p *process) plantExemptions() {
	for _, peer := range p.nodes {
		isExempted := p.Bug == ExemptSilentVoter || p.Bug == ExemptRemovedVoter && p.placement.GetNode(peer.id).Removed
		for _, r := range p.replicas {
			if isExempted && r != nil {
				r.raft.ExemptVoter(peer.id)
			}
		}
	}
}

func (s *simulation) runWithPushes(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(500 * time.Millisecond) {
		s.pushEffects()
	}
}

// waitForWrites calls onPoll until every shard has committed a new entry.
func (s *simulation) waitForWrites(cause string, onPoll func()) {
	var isCommitted [dataShardCount + 1]bool
	s.runUntil("P10", "a write to every shard after "+cause, func() bool {
		onPoll()
		for shard := range isCommitted {
			s.submitCommand(model.ShardID(shard), &catalog.Command{}, func(catalog.Outcome) { isCommitted[shard] = true })
		}
		return !slices.Contains(isCommitted[:], false)
	})
}
