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
	moveBudget
	shards        []Shard
	waitingShards map[model.ShardID]bool
}

// PlanMoves returns the shard records that should change next; none if m is balanced or if
// further changes must wait for running moves. In order of priority it restores three
// replicas, resizes the system shard, empties full and draining nodes, separates zones, returns shards to their former nodes, and balances
// replicas and preferred leaders. It stays within the moveBudget of maxMovesPerNode, in which waitingShards do not count.
func PlanMoves(m *Map, maxMovesPerNode int, waitingShards map[model.ShardID]bool) []Shard {
	return planChanges(m, maxMovesPerNode, waitingShards, true)
}

// PlanUrgentMoves is PlanMoves without separating zones and balancing, whose result further nodes would change.
func PlanUrgentMoves(m *Map, maxMovesPerNode int, waitingShards map[model.ShardID]bool) []Shard {
	return planChanges(m, maxMovesPerNode, waitingShards, false)
}

func planChanges(m *Map, maxMovesPerNode int, waitingShards map[model.ShardID]bool, includesBalancing bool) []Shard {
	p := &planner{
		layout: newLayout(m.Nodes, len(m.Shards)), shards: slices.Clone(m.Shards), waitingShards: waitingShards,
	}
	for i := range p.shards {
		p.setReplicas(p.shards[i].ID, p.getMembers(p.shards[i].Replicas))
		p.addToMoveCounts(&p.shards[i], +1)
	}
	p.setMoveLimits(maxMovesPerNode)
	for _, shard := range p.listShardsToRepair() {
		p.repairShard(shard)
	}
	p.resizeSystemShard()
	p.offloadSystemLeader()
	p.planEachShard(p.leaveFullDisks, p.drainShard)
	if includesBalancing {
		p.planEachShard(p.separateZones)
	}
	p.planEachShard(p.returnShard, p.moveLeaderOffMaintenance)
	if includesBalancing {
		p.balanceReplicas()
	}
	if includesBalancing && !slices.ContainsFunc(p.members, func(m *member) bool { return m.moveCount > 0 }) {
		// Moves change leader counts, and each transfer costs the shard its active actors.
		p.balanceLeaders(func(shard model.ShardID) bool { return p.isStable(&p.shards[shard]) })
	}
	var changed []Shard
	for i, shard := range p.shards {
		if shard.Replicas = p.getReplicaIDs(shard.ID); !slices.Equal(shard.Replicas, m.Shards[i].Replicas) || shard.Former != m.Shards[i].Former {
			changed = append(changed, shard)
		}
	}
	return changed
}

// planEachShard completes each of steps for all shards before it starts the next.
func (p *planner) planEachShard(steps ...func(*Shard)) {
	for _, planShard := range steps {
		for i := range p.shards {
			planShard(&p.shards[i])
		}
	}
}

// listShardsToRepair returns the shards that lack a replica, those with the fewest live copies first.
func (p *planner) listShardsToRepair() (shards []*Shard) {
	copyCounts := map[*Shard]int{}
	for i := range p.shards {
		shard := &p.shards[i]
		if len(shard.Replicas) < ReplicationFactor || slices.ContainsFunc(p.replicas[i], func(m *member) bool { return p.needsRepair(shard, m) }) {
			shards, copyCounts[shard] = append(shards, shard), p.countLiveCopies(shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b *Shard) int { return cmp.Compare(copyCounts[a], copyCounts[b]) })
	return shards
}

// countLiveCopies omits a damaged node, which may lack recent writes and is not evicted without two other copies.
func (p *planner) countLiveCopies(shard *Shard) int {
	return countLive(slices.DeleteFunc(p.getMembers(subtractNodes(shard.ListHolders(), shard.Joining...)), func(m *member) bool { return m.Damaged }))
}

// needsRepair reports whether replica must be replaced. A deferral protects only a finished copy of a shard with two live ones.
func (p *planner) needsRepair(shard *Shard, replica *member) bool {
	return replica.IsLost() || replica.IsRepairDeferred() && (slices.Contains(shard.Joining, replica.ID) || p.countLiveCopies(shard) < 2)
}

// repairShard replaces dead replicas, also during a move, and adds missing ones.
func (p *planner) repairShard(shard *Shard) {
	for _, replica := range p.replicas[shard.ID] {
		if p.needsRepair(shard, replica) {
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
			if destination := p.findDestination(shard, replica); destination != nil && destination.getReceivingSpace() == Sufficient {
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
	if destination != nil && destination.getReceivingSpace() == Sufficient &&
		destination.countZoneConflicts(replicas, source) < source.countZoneConflicts(replicas, source) {
		p.startMove(shard, source, destination)
	}
}

// returnShard moves shard back to its former node if that improves the balance, and otherwise lets that node remove its files.
func (p *planner) returnShard(shard *Shard) {
	former := p.byID[shard.Former]
	switch replicas := p.replicas[shard.ID]; {
	case former == nil:
	case shard.IsMoving(): // A change of the record would repeat the end of the move.
		former.awaitsReturns = former.awaitsReturns || !p.waitingShards[shard.ID] && !slices.Contains(replicas, former)
	case former.Draining || former.Removed || slices.Contains(replicas, former):
		shard.Former = 0
	case former.Liveness != Live || !p.isStable(shard):
	default:
		sources := slices.DeleteFunc(slices.Clone(replicas), func(source *member) bool {
			return source.replicaCount < former.replicaCount+2 || former.countZoneConflicts(replicas, source) > source.countZoneConflicts(replicas, source)
		})
		getCost := func(source *member) int {
			cost := former.getPeerCost(replicas, source) - source.replicaCount*replicaCost
			if source == replicas[0] { // The former node would have to lead while it still receives other shards.
				cost += 2 * replicaCost
			}
			return cost
		}
		switch {
		case len(sources) == 0 || former.getReceivingSpace() != Sufficient:
			shard.Former = 0
		case p.isBusy(former) || !p.canSend(shard):
			former.awaitsReturns = true
		default:
			p.startMove(shard, slices.MinFunc(sources, func(a, b *member) int { return cmp.Compare(getCost(a), getCost(b)) }), former)
		}
	}
}

// moveLeaderOffMaintenance prefers another leader if a node in maintenance leads shard, or may do so because the preferred one is down.
func (p *planner) moveLeaderOffMaintenance(shard *Shard) {
	replicas := p.replicas[shard.ID]
	canLead := func(m *member) bool {
		return m.Liveness == Live && !m.InMaintenance && !slices.Contains(shard.Joining, m.ID)
	}
	if !slices.ContainsFunc(replicas, func(m *member) bool { return m.InMaintenance }) || canLead(replicas[0]) {
		return
	}
	best := 0
	for index, replica := range replicas {
		if canLead(replica) && (best == 0 || replica.leaderCount < replicas[best].leaderCount) {
			best = index
		}
	}
	p.setPreferredLeader(shard.ID, best)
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
		if destination.Draining && p.replicas[shard.ID][0] == destination { // The operator may stop it at any time.
			p.setPreferredLeader(shard.ID, len(shard.Replicas)-1)
		}
	}
}

// findDestination returns the best node to replace source, or nil if there is none or it is
// busy. Choosing a worse node would cause a second move later. A draining node
// receives only a replica without which shard would have fewer than ReplicationFactor copies.
func (p *planner) findDestination(shard *Shard, source *member) *member {
	replicas := p.replicas[shard.ID]
	getCost := func(candidate *member) int {
		cost := int(candidate.getReceivingSpace())*spaceCost + candidate.countZoneConflicts(replicas, source)*zoneConflictCost +
			candidate.getPeerCost(replicas, source) + candidate.replicaCount*replicaCost
		if p.isBusy(candidate) {
			cost++
		}
		return cost
	}
	best := p.findLowestCost(replicas, int(shard.ID), (*Node).IsEligible, getCost)
	if best == nil && len(replicas) <= ReplicationFactor && source != nil && p.needsRepair(shard, source) {
		best = p.findLowestCost(replicas, int(shard.ID), func(n *Node) bool { return n.Liveness == Live && !n.Removed && n.Space != Full }, getCost)
	}
	if best == nil || p.isBusy(best) {
		return nil
	}
	return best
}

// balanceReplicas moves replicas to the least loaded nodes while some node is outside
// balanceTolerance. Every move lowers the sum of squared replica counts, so it terminates.
func (p *planner) balanceReplicas() {
	eligible := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return !m.IsEligible() || m.getReceivingSpace() != Sufficient })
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
	// Unlike a repair, balancing also counts the moves that wait. They may wait because their nodes are overloaded.
	movingCount, receivers := 0, map[*member]bool{}
	for i := range p.shards {
		if shard := &p.shards[i]; shard.IsMoving() {
			movingCount++
			for _, receiver := range shard.Joining {
				receivers[p.byID[receiver]] = true
			}
		}
	}
	isFilling := slices.ContainsFunc(eligible, func(m *member) bool { return m.replicaCount < lower })
	for destinations := slices.Clone(eligible); movingCount < p.maxClusterMoves; {
		if isFilling && len(receivers) >= maxBalanceReceiverCount {
			destinations = slices.DeleteFunc(destinations, func(m *member) bool { return !receivers[m] || m.replicaCount >= int(mean) })
		}
		if len(destinations) == 0 {
			return
		}
		destination := slices.MinFunc(destinations, compareLoad)
		minSourceCount := destination.replicaCount + 2
		if destination.replicaCount >= lower {
			minSourceCount = max(minSourceCount, upper+1)
		} else if destination.replicaCount < lower/2 {
			// New nodes do not take replicas from each other while they fill.
			minSourceCount = max(minSourceCount, lower)
		}
		if p.isBusy(destination) || destination.awaitsReturns || !p.moveBestReplica(destination, minSourceCount, shardsByMember) {
			destinations = slices.DeleteFunc(destinations, func(m *member) bool { return m == destination })
		} else {
			movingCount, receivers[destination] = movingCount+1, true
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
		if source.replicaCount < minSourceCount || p.isBusy(source) || sourceCost+2*missingPeerCost >= bestCost {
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
		if source.Liveness == Dead && !slices.Contains(shard.Joining, source.ID) {
			shard.Former = source.ID
		}
		// A joining source may already have been promoted, so it too is listed as leaving.
		replicas[slices.Index(replicas, source)] = destination
		shard.Joining = subtractNodes(shard.Joining, source.ID)
		shard.Leaving = append(shard.Leaving, source.ID)
	}
	p.setReplicas(shard.ID, replicas)
	shard.Replicas = p.getReplicaIDs(shard.ID)
	p.addToMoveCounts(shard, +1)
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
