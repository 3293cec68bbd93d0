package placement

import (
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// A node whose disk refuses some writes gives up its leaderships at once. If that lasts and the cluster can do without
// the node, the placement leader evicts it: the node declares itself faulty, and is replaced like a dead one.

// minDamageDuration exceeds the time for which one error counts as a failure.
const minDamageDuration = 10 * time.Second

// SetDiskFailing declares whether a directory of this node refuses writes. Calls must not overlap.
func (s *Service) SetDiskFailing(isFailing bool) {
	if isFailing == (s.diskFailingSince.Load() != nil) {
		return
	}
	var since *time.Time
	if isFailing {
		since = new(time.Now())
	}
	s.diskFailingSince.Store(since)
	s.Receiver.nodeSignal.Notify()
}

func (s *Service) isDiskDamaged() bool {
	since := s.diskFailingSince.Load()
	return since != nil && time.Since(*since) >= minDamageDuration
}

// IsEvicted reports whether this node should leave service because of its disk.
func (s *Service) IsEvicted() bool {
	node := s.getMap().GetNode(s.self)
	return node != nil && node.Evicted && s.diskFailingSince.Load() != nil
}

// shouldEvict decides plan.Node.Evicted for a node that has reported. changed has the records that this update changes so far.
// One node is evicted at a time, and none whose shards lack two other usable copies, so a shared fault costs no majority.
func shouldEvict(current *plan.Map, changed []plan.Node, node *plan.Node, reports map[model.NodeID]*report) bool {
	if !reports[node.ID].IsDamaged {
		return false
	}
	isUsable := func(id model.NodeID) bool {
		return current.GetNode(id).Liveness == plan.Live && reports[id] != nil && !reports[id].IsDamaged
	}
	receiverCount := 0
	for _, other := range current.Nodes {
		// An eviction outlasts the reports that a new leader still lacks.
		if other.ID != node.ID && other.IsEligible() && (node.Evicted || other.Space != plan.Full && isUsable(other.ID)) {
			receiverCount++
		}
	}
	if node.Evicted || receiverCount < plan.ReplicationFactor {
		return receiverCount >= plan.ReplicationFactor
	}
	replicaCounts := current.CountReplicas()
	isBeingEvicted := func(other plan.Node) bool { return other.Evicted && replicaCounts[other.ID] > 0 }
	return !slices.ContainsFunc(slices.Concat(current.Nodes, changed), isBeingEvicted) && !slices.ContainsFunc(current.Shards, func(shard plan.Shard) bool {
		copies := slices.DeleteFunc(slices.Clone(shard.ListHolders()), func(id model.NodeID) bool { return !isUsable(id) || slices.Contains(shard.Joining, id) })
		return shard.HasHolder(node.ID) && len(copies) < 2
	})
}
