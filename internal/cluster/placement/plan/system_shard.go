package plan

import (
	"slices"

	"gitfleet/internal/model"
)

// SystemVoterCount is the number of voters of the system shard in a cluster of that size or more, from cluster version 5.
// Every repair needs that shard, so it has to survive the loss of two nodes.
const SystemVoterCount = 5

// resizeSystemShard gives the system shard SystemVoterCount replicas if that many nodes can hold one. It drops a replica beyond
// ReplicationFactor that has to leave if no node can replace it, so that a drain or a removal ends and a full disk is emptied.
// Where the zones are too uneven for that many, it keeps fewer, so that the loss of a zone still leaves a majority.
func (p *planner) resizeSystemShard() {
	shard := &p.shards[model.SystemShard]
	eligible := slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return !m.IsEligible() || m.Space != Sufficient })
	isUneven := hasUnevenZones(eligible)
	for _, replica := range p.replicas[shard.ID] {
		replicas := p.replicas[shard.ID]
		if len(replicas) <= ReplicationFactor {
			break
		}
		hasSpareNode := slices.ContainsFunc(eligible, func(m *member) bool { return !slices.Contains(replicas, m) })
		cannotBeReplaced := (p.needsRepair(shard, replica) || replica.Draining || replica.Space == Full) && !hasSpareNode
		overloadsZone := isUneven && p.isStable(shard) && 2*replica.countZoneConflicts(replicas, nil) >= len(replicas)
		if (cannotBeReplaced || overloadsZone) && (shard.IsMoving() || p.canSend(shard)) {
			p.addToMoveCounts(shard, -1)
			shard.Replicas, shard.Joining = subtractNodes(shard.Replicas, replica.ID), subtractNodes(shard.Joining, replica.ID)
			shard.Leaving = append(slices.Clone(shard.Leaving), replica.ID)
			p.setReplicas(shard.ID, p.getMembers(shard.Replicas))
			p.addToMoveCounts(shard, +1)
		}
	}
	if len(eligible) >= SystemVoterCount && !isUneven && p.isStable(shard) {
		for range SystemVoterCount - len(shard.Replicas) {
			p.replaceReplica(shard, nil)
		}
	}
}

// offloadSystemLeader prefers a voter that leads far fewer shards, without waiting for the end of the moves as balanceLeaders
// does. The first nodes of a growing cluster serve every join and send every shard, and would otherwise also receive every report.
func (p *planner) offloadSystemLeader() {
	const minLeaderSurplus = 256
	replicas := p.replicas[model.SystemShard]
	if best := findBestLeader(replicas); replicas[0].leaderCount-replicas[best].leaderCount >= minLeaderSurplus && p.isStable(&p.shards[model.SystemShard]) {
		p.setPreferredLeader(model.SystemShard, best)
	}
}

// hasUnevenZones reports whether ReplicationFactor voters among members can survive the loss of any zone, but SystemVoterCount cannot.
func hasUnevenZones(members []*member) bool {
	countsByZone, voterCount := map[int]int{}, 0
	for _, m := range members {
		if countsByZone[m.zone]++; countsByZone[m.zone] <= SystemVoterCount/2 {
			voterCount++
		}
	}
	return len(countsByZone) >= ReplicationFactor && voterCount < SystemVoterCount
}

// AddSystemVoters gives the system shard of a result of NewMap the voters that its ClusterVersion allows.
func (m *Map) AddSystemVoters() {
	if changed := PlanMoves(m, 2*SystemVoterCount, nil); len(changed) > 0 && changed[0].ID == model.SystemShard {
		m.Shards[model.SystemShard].Replicas = changed[0].Replicas
	}
}
