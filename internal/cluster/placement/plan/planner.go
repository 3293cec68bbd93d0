package plan

import (
	"cmp"
	"math"
	"slices"

	"gitfleet/internal/model"
)

// balanceTolerance is the relative distance from the mean replica count that causes no move.
const balanceTolerance = 0.05

type planner struct {
	*layout
	shards          []Shard
	maxMovesPerNode int
	waitingShards   map[model.ShardID]bool
}

// PlanMoves returns the shard records that should change next; none if m is balanced or if
// further changes must wait for running moves. In order of priority it restores three
// replicas, empties full and draining nodes, separates zones, and balances replicas and preferred
// leaders. It starts no move that involves a node with maxMovesPerNode moving shards, among which
// waitingShards do not count.
func PlanMoves(m *Map, maxMovesPerNode int, waitingShards map[model.ShardID]bool) []Shard {
	p := &planner{newLayout(m.Nodes, len(m.Shards)), slices.Clone(m.Shards), maxMovesPerNode, waitingShards}
	for i := range p.shards {
		p.setReplicas(p.shards[i].ID, p.getMembers(p.shards[i].Replicas))
		p.addToMoveCounts(&p.shards[i], +1)
	}
	for _, planShard := range []func(*Shard){p.repairShard, p.leaveFullDisks, p.drainShard, p.separateZones} {
		for i := range p.shards {
			planShard(&p.shards[i])
		}
	}
	p.balanceReplicas()
	if !slices.ContainsFunc(p.members, func(m *member) bool { return m.moveCount > 0 }) {
		// Moves change leader counts, and each transfer costs the shard its active actors.
		p.balanceLeaders(func(shard model.ShardID) bool { return p.isStable(&p.shards[shard]) })
	}
	var changed []Shard
	for i, shard := range p.shards {
		if shard.Replicas = p.getReplicaIDs(shard.ID); !slices.Equal(shard.Replicas, m.Shards[i].Replicas) {
			changed = append(changed, shard)
		}
	}
	return changed
}

// repairShard replaces dead replicas, also during a move, and adds missing ones.
func (p *planner) repairShard(shard *Shard) {
	for _, replica := range p.replicas[shard.ID] {
		if replica.Liveness == Dead || replica.Removed {
			p.replaceReplica(shard, replica)
		}
	}
	for range ReplicationFactor - len(shard.Replicas) {
		p.replaceReplica(shard, nil)
	}
}

// leaveFullDisks replaces replicas that cannot store new packs, including the receiver of a move.
func (p *planner) leaveFullDisks(shard *Shard) {
	for _, replica := range p.replicas[shard.ID] {
		if replica.Space == Full && (slices.Contains(shard.Joining, replica.ID) || !shard.IsMoving() && p.canSend(shard)) {
			if destination := p.findDestination(shard, replica); destination != nil && destination.Space == Sufficient {
				p.startMove(shard, replica, destination)
			}
		}
	}
}

func (p *planner) drainShard(shard *Shard) {
	for _, replica := range p.replicas[shard.ID] {
		if replica.Draining && !shard.IsMoving() {
			p.replaceReplica(shard, replica)
		}
	}
}

func (p *planner) separateZones(shard *Shard) {
	replicas := p.replicas[shard.ID]
	var source *member
	for _, replica := range replicas {
		if replica.countZoneConflicts(replicas, replica) > 0 && (source == nil || replica.replicaCount > source.replicaCount) {
			source = replica
		}
	}
	if source == nil || !p.isStable(shard) || !p.canSend(shard) {
		return
	}
	destination := p.findDestination(shard, source)
	if destination != nil && destination.Space == Sufficient &&
		destination.countZoneConflicts(replicas, source) < source.countZoneConflicts(replicas, source) {
		p.startMove(shard, source, destination)
	}
}

// replaceReplica starts a move away from source, or adds a replica if source is nil, provided
// that the sender and the best destination have capacity.
func (p *planner) replaceReplica(shard *Shard, source *member) {
	// A running move already counts against its sender, and may be waiting for source.
	if !shard.IsMoving() && !p.canSend(shard) {
		return
	}
	if destination := p.findDestination(shard, source); destination != nil {
		p.startMove(shard, source, destination)
	}
}

// findDestination returns the best node to replace source, or nil if there is none or it is
// busy. Choosing a worse node would cause a second move later.
func (p *planner) findDestination(shard *Shard, source *member) *member {
	replicas := p.replicas[shard.ID]
	best := p.findLowestCost(replicas, int(shard.ID), func(candidate *member) int {
		cost := int(candidate.Space)*spaceCost + candidate.countZoneConflicts(replicas, source)*zoneConflictCost +
			candidate.getPeerCost(replicas, source) + candidate.replicaCount*replicaCost
		if p.isBusy(candidate) {
			cost++
		}
		return cost
	})
	if best == nil || p.isBusy(best) {
		return nil
	}
	return best
}

// balanceReplicas moves replicas to the least loaded nodes while some node is outside
// balanceTolerance. Every move lowers the sum of squared replica counts, so it terminates.
func (p *planner) balanceReplicas() {
	eligible := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return !m.IsEligible() || m.Space != Sufficient })
	total := 0
	for _, m := range eligible {
		total += m.replicaCount
	}
	mean := float64(total) / float64(max(len(eligible), 1))
	lower, upper := int(mean*(1-balanceTolerance)), int(math.Ceil(mean*(1+balanceTolerance)))
	compareLoad := func(a, b *member) int { return cmp.Compare(a.replicaCount, b.replicaCount) }
	shardsByMember := make([][]*Shard, len(p.members))
	for i, replicas := range p.replicas {
		for _, replica := range replicas {
			shardsByMember[replica.index] = append(shardsByMember[replica.index], &p.shards[i])
		}
	}
	for destinations := slices.Clone(eligible); len(destinations) > 0; {
		destination := slices.MinFunc(destinations, compareLoad)
		minSourceCount := destination.replicaCount + 2
		if destination.replicaCount >= lower {
			minSourceCount = max(minSourceCount, upper+1)
		} else if destination.replicaCount < lower/2 {
			// New nodes do not take replicas from each other while they fill.
			minSourceCount = max(minSourceCount, lower)
		}
		if p.isBusy(destination) || !p.moveBestReplica(destination, minSourceCount, shardsByMember) {
			destinations = slices.DeleteFunc(destinations, func(m *member) bool { return m == destination })
		}
	}
}

// moveBestReplica starts the cheapest move to destination from a node with minSourceCount
// replicas or more, and reports whether there was one.
func (p *planner) moveBestReplica(destination *member, minSourceCount int, shardsByMember [][]*Shard) bool {
	var bestShard *Shard
	var bestSource *member
	bestCost := math.MaxInt
	for _, source := range p.members {
		sourceCost := -source.replicaCount * replicaCost
		if source.replicaCount < minSourceCount || sourceCost+2*missingPeerCost >= bestCost {
			continue
		}
		for _, shard := range shardsByMember[source.index] {
			replicas := p.replicas[shard.ID]
			cost := sourceCost + destination.getPeerCost(replicas, source)
			if cost < bestCost && p.isStable(shard) && !slices.Contains(replicas, destination) && p.canSend(shard) &&
				destination.countZoneConflicts(replicas, source) <= source.countZoneConflicts(replicas, source) {
				bestShard, bestSource, bestCost = shard, source, cost
			}
		}
	}
	if bestShard != nil {
		p.startMove(bestShard, bestSource, destination)
	}
	return bestShard != nil
}

// startMove gives destination the position of source in shard, or appends it if source is nil.
func (p *planner) startMove(shard *Shard, source, destination *member) {
	p.addToMoveCounts(shard, -1)
	replicas := slices.Clone(p.replicas[shard.ID])
	shard.Joining = append(slices.Clone(shard.Joining), destination.ID)
	shard.Leaving = subtractNodes(shard.Leaving, destination.ID)
	if source == nil {
		replicas = append(replicas, destination)
	} else {
		// A joining source may already have been promoted, so it too is listed as leaving.
		replicas[slices.Index(replicas, source)] = destination
		shard.Joining = subtractNodes(shard.Joining, source.ID)
		shard.Leaving = append(shard.Leaving, source.ID)
	}
	p.setReplicas(shard.ID, replicas)
	shard.Replicas = p.getReplicaIDs(shard.ID)
	p.addToMoveCounts(shard, +1)
}

// addToMoveCounts charges a move to its receivers and to every holder that may send it. A move
// that copies nothing must not block others: its shard waits for a leader or a replica, or its
// receivers are down or full.
func (p *planner) addToMoveCounts(shard *Shard, delta int) {
	if !shard.IsMoving() || p.waitingShards[shard.ID] {
		return
	}
	holders := p.getMembers(shard.ListHolders())
	senders, receivers := holders[:len(holders)-len(shard.Joining)], holders[len(holders)-len(shard.Joining):]
	if 2*countLive(senders) <= min(len(senders), ReplicationFactor) {
		return
	}
	if len(receivers) > 0 && !slices.ContainsFunc(receivers, func(m *member) bool { return m.Liveness == Live && m.Space != Full }) {
		holders = receivers
	}
	for _, holder := range holders {
		if holder.Liveness == Live {
			holder.moveCount += delta
		}
	}
}

func (p *planner) isBusy(m *member) bool { return m.moveCount >= p.maxMovesPerNode }

func (p *planner) canSend(shard *Shard) bool {
	return !slices.ContainsFunc(p.replicas[shard.ID], p.isBusy)
}

// isStable reports whether shard may be moved for balance alone.
func (p *planner) isStable(shard *Shard) bool {
	return !shard.IsMoving() && countLive(p.replicas[shard.ID]) == len(shard.Replicas)
}

func countLive(members []*member) int {
	count := 0
	for _, m := range members {
		if m.Liveness == Live {
			count++
		}
	}
	return count
}
