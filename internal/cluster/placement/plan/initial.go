package plan

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
)

// copysetsPerNode is the number of distinct replica sets that a node starts in. Each gives
// it two peers, which leaves room below maxPeerCount for later moves.
const copysetsPerNode = 9

// NewMap returns version 1 of the map of a cluster with the system shard and dataShardCount
// data shards. nodes must be live, distinct and not empty.
func NewMap(clusterID string, nodes []Node, dataShardCount int) *Map {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	shards := make([]Shard, dataShardCount+1)
	l := newLayout(nodes, len(shards))
	copysetCount := min(len(shards), len(nodes)*copysetsPerNode/ReplicationFactor)
	if len(nodes) <= maxPeerCount+1 {
		copysetCount = len(shards)
	}
	// Consecutive copysets cover the nodes evenly, so cycling through them balances replicas.
	for index := range shards {
		replicas := slices.Clone(l.replicas[index%copysetCount])
		if index < copysetCount {
			replicas = l.chooseCopyset(index)
		}
		slices.SortStableFunc(replicas, func(a, b *member) int { return cmp.Compare(a.leaderCount, b.leaderCount) })
		l.setReplicas(model.ShardID(index), replicas)
	}
	l.balanceLeaders(func(model.ShardID) bool { return true })
	for index := range shards {
		id := model.ShardID(index)
		shards[index] = Shard{ID: id, Replicas: l.getReplicaIDs(id)}
	}
	empty := &Map{ClusterID: clusterID}
	return empty.Apply(empty.NewUpdate(nodes, shards))
}

// chooseCopyset picks the least loaded nodes in distinct zones, preferring new peer pairs.
func (l *layout) chooseCopyset(seed int) []*member {
	var replicas []*member
	for len(replicas) < min(ReplicationFactor, len(l.members)) {
		chosen := l.findLowestCost(replicas, seed*ReplicationFactor+len(replicas), (*Node).IsEligible, func(candidate *member) int {
			cost := candidate.countZoneConflicts(replicas, nil)*zoneConflictCost + candidate.replicaCount<<20
			for _, peer := range replicas {
				cost += int(peer.sharedCounts[candidate.index])
			}
			return cost
		})
		replicas = append(replicas, chosen)
	}
	return replicas
}
