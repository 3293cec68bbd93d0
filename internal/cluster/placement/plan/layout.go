package plan

import (
	"slices"

	"gitfleet/internal/model"
)

// Replica peers are the nodes with which a node shares a shard. With few, the leaders and
// repair traffic of a failed node concentrate; with many, heartbeats and connections grow,
// and so does the chance that two failed nodes share a shard.
const (
	minPeerCount = 16
	maxPeerCount = 32
)

// The costs of placing a replica on a node, in descending order of priority.
const (
	spaceCost        = 1 << 44
	zoneConflictCost = 1 << 40
	excessPeerCost   = 16 * replicaCost
	newPeerCost      = 2 * replicaCost
	replicaCost      = 4
	missingPeerCost  = -1
)

// member is a node with the totals that the planner balances.
type member struct {
	*Node
	index, zone                                     int
	replicaCount, leaderCount, peerCount, moveCount int
	// awaitsReturns is set if the node will get back a shard whose files it has kept.
	awaitsReturns bool
	// sharedCounts[i] is the number of shards shared with the member at index i.
	sharedCounts []int32
}

// getReceivingSpace counts a node in maintenance as Limited, so that it receives a replica only as a last resort.
func (m *member) getReceivingSpace() Space {
	if m.InMaintenance {
		return max(m.Space, Limited)
	}
	return m.Space
}

// layout is the planner's mutable view of the target replicas.
type layout struct {
	members []*member
	byID    map[model.NodeID]*member
	// replicas is indexed by shard id; the preferred leader is first.
	replicas [][]*member
}

func newLayout(nodes []Node, shardCount int) *layout {
	l := &layout{byID: make(map[model.NodeID]*member, len(nodes)), replicas: make([][]*member, shardCount)}
	zones := map[string]int{}
	for i := range nodes {
		zone, found := zones[nodes[i].Zone]
		if !found || nodes[i].Zone == "" {
			// A node without a zone is a failure domain of its own.
			zone, zones[nodes[i].Zone] = i, i
		}
		added := &member{Node: &nodes[i], index: i, zone: zone, sharedCounts: make([]int32, len(nodes))}
		l.members = append(l.members, added)
		l.byID[added.ID] = added
	}
	return l
}

func (l *layout) getMembers(nodes []model.NodeID) []*member {
	members := make([]*member, len(nodes))
	for i, node := range nodes {
		members[i] = l.byID[node]
	}
	return members
}

func (l *layout) getReplicaIDs(shard model.ShardID) []model.NodeID {
	nodes := make([]model.NodeID, len(l.replicas[shard]))
	for i, replica := range l.replicas[shard] {
		nodes[i] = replica.ID
	}
	return nodes
}

func (l *layout) setReplicas(shard model.ShardID, replicas []*member) {
	addToTotals(l.replicas[shard], -1)
	l.replicas[shard] = replicas
	addToTotals(replicas, +1)
}

func (l *layout) setPreferredLeader(shard model.ShardID, index int) {
	reordered := slices.Clone(l.replicas[shard])
	reordered[0], reordered[index] = reordered[index], reordered[0]
	l.setReplicas(shard, reordered)
}

func addToTotals(replicas []*member, delta int) {
	for i, replica := range replicas {
		replica.replicaCount += delta
		if i == 0 {
			replica.leaderCount += delta
		}
		for _, peer := range replicas {
			if peer == replica {
				continue
			}
			previous := replica.sharedCounts[peer.index]
			replica.sharedCounts[peer.index] += int32(delta)
			if previous == 0 || replica.sharedCounts[peer.index] == 0 {
				replica.peerCount += delta
			}
		}
	}
}

// findLowestCost returns the member that isCandidate accepts outside replicas with the lowest cost, or nil.
// The scan starts at an index derived from seed, which spreads ties over the cluster.
func (l *layout) findLowestCost(replicas []*member, seed int, isCandidate func(*Node) bool, getCost func(*member) int) *member {
	var best *member
	bestCost := 0
	start := int(uint64(seed) * 0x9e3779b97f4a7c15 >> 40)
	for i := range l.members {
		candidate := l.members[(start+i)%len(l.members)]
		if !isCandidate(candidate.Node) || slices.Contains(replicas, candidate) {
			continue
		}
		if cost := getCost(candidate); best == nil || cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// countZoneConflicts counts the replicas, other than replaced, in the zone of m.
func (m *member) countZoneConflicts(replicas []*member, replaced *member) int {
	count := 0
	for _, replica := range replicas {
		if replica != replaced && replica.zone == m.zone {
			count++
		}
	}
	return count
}

// getPeerCost rates the peer pairs that arise if m replaces replaced (or nil) in replicas.
func (m *member) getPeerCost(replicas []*member, replaced *member) int {
	cost, peerCount := 0, m.peerCount
	for _, peer := range replicas {
		if peer == replaced || m.sharedCounts[peer.index] > 0 {
			continue
		}
		losesPeer := replaced != nil && peer.sharedCounts[replaced.index] == 1
		switch {
		case peerCount >= maxPeerCount || peer.peerCount >= maxPeerCount && !losesPeer:
			cost += excessPeerCost
		case peerCount < minPeerCount:
			cost += missingPeerCost
		default:
			cost += newPeerCost
		}
		peerCount++
	}
	return cost
}

// findBestLeader returns the index of the replica that leads the fewest shards and may lead another, or 0.
func findBestLeader(replicas []*member) (best int) {
	for i, replica := range replicas {
		if replica.IsEligible() && !replica.InMaintenance && replica.leaderCount < replicas[best].leaderCount {
			best = i
		}
	}
	return best
}

// balanceLeaders moves preferred leadership to replicas that lead at least two shards fewer,
// in the shards that canChange accepts, until no such replica remains.
func (l *layout) balanceLeaders(canChange func(model.ShardID) bool) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index, replicas := range l.replicas {
			best := findBestLeader(replicas)
			if shard := model.ShardID(index); replicas[0].leaderCount-replicas[best].leaderCount >= 2 && canChange(shard) {
				l.setPreferredLeader(shard, best)
				hasChanged = true
			}
		}
	}
}
