package plan

import "slices"

// Names hash evenly, so a count of shards stands for a share of the data. The budget is such a share: with many
// small shards, a fixed count of moves would wait for membership changes instead of copying.
const (
	// A node with more replicas than replicasPerMove multiplies its limit.
	replicasPerMove = 256
	// So does one that is more than surplusPerMove above the tolerated count, up to the limit of a node with every shard.
	// Otherwise a node that empties into a much larger cluster would get slower and slower.
	surplusPerMove = 8
	// One of shardsPerClusterMove shards may move at once, and at least the unmultiplied limits of minBusyNodeCount nodes.
	shardsPerClusterMove = 32
	minBusyNodeCount     = 4
	// maxBalanceReceiverCount bounds the nodes that are filled at once. Each costs its senders handshakes and heartbeats.
	maxBalanceReceiverCount = 24
)

// moveBudget bounds the running moves of each node, and those of the cluster.
type moveBudget struct{ maxMovesPerNode, maxClusterMoves, clusterMoveCount int }

func (p *planner) setMoveLimits(maxMovesPerNode int) {
	maxReplicaCount := 0
	for _, m := range p.members {
		maxReplicaCount = max(maxReplicaCount, m.replicaCount)
	}
	p.maxMovesPerNode = maxMovesPerNode * computeMoveFactor(maxReplicaCount, len(p.members), len(p.shards))
	p.maxClusterMoves = max(len(p.shards)/shardsPerClusterMove, minBusyNodeCount*maxMovesPerNode, p.maxMovesPerNode)
}

func computeMoveFactor(maxReplicaCount, nodeCount, shardCount int) int {
	surplus := maxReplicaCount - int((1+balanceTolerance)*float64(ReplicationFactor*shardCount/max(nodeCount, 1)))
	return max(maxReplicaCount/replicasPerMove, min(surplus/surplusPerMove, shardCount/replicasPerMove), 1)
}

func (p *planner) hasClusterBudget() bool { return p.clusterMoveCount < p.maxClusterMoves }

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
	} else {
		p.clusterMoveCount += delta
	}
	for _, holder := range holders {
		if holder.Liveness == Live {
			holder.moveCount += delta
		}
	}
}

func (p *planner) isBusy(m *member) bool { return m.moveCount >= p.maxMovesPerNode }

func (p *planner) canSend(shard *Shard) bool {
	return p.hasClusterBudget() && !slices.ContainsFunc(p.replicas[shard.ID], p.isBusy)
}
