package simulation

import (
	"slices"
	"time"

	"gitfleet/internal/model"
)

// orderInterval is the time between two orders of a forced recovery to one shard.
const orderInterval = 5 * time.Second

// checkForcedRecovery loses two machines, the second after the demotion of the first, so that every committed entry is
// on another. It restarts some of the rest. A forced recovery must restore every shard, and lose nothing.
// The banned disks reach no other node, so the two machines return on empty ones.
func (s *simulation) checkForcedRecovery() {
	s.waitUntilFaultsExpire()
	first := s.loseMachine()
	s.runWithPushes(demotionDuration)
	second := drawElement(s, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == first })...)
	s.crashNode(second)
	second.isLost = true
	for _, n := range s.drawSurvivors(first) {
		s.crashNode(n)
	}
	var orderTime time.Duration
	s.waitForWrites("a forced recovery", func() {
		if s.now >= orderTime {
			orderTime = s.now + orderInterval
			s.forceLeaderlessShards()
		}
	})
	for _, n := range []*node{first, second} {
		n.disk = newDisk()
		s.restoreMachine(n)
	}
}

// forceLeaderlessShards does nothing while a node that is not lost is down.
func (s *simulation) forceLeaderlessShards() {
	if slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process == nil && !n.isLost }) {
		return
	}
	for _, shard := range s.placement.Shards {
		survivors := slices.DeleteFunc(slices.Clone(shard.ListHolders()), func(id model.NodeID) bool { return s.nodesByID[id].getReplica(shard.ID) == nil })
		if slices.ContainsFunc(survivors, func(id model.NodeID) bool { return s.nodesByID[id].getReplica(shard.ID).servingTerm != 0 }) {
			continue
		}
		s.recordEvent("force_recover")
		for _, id := range survivors {
			r := s.nodesByID[id].getReplica(shard.ID)
			r.runTask(func() { r.raft.ForceRecover(survivors...) })
		}
	}
}
