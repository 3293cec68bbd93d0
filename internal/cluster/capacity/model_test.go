package capacity

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

const (
	// A modeled node of speed 1 is saturated by an equal part of saturatedRate times the node count.
	saturatedRate = 2000
	// leaderCostFraction of a request's cost is at its leader. The rest is spread over all nodes.
	leaderCostFraction = 0.45
	maxModeledDelay    = 300 * time.Millisecond
)

// modeledCluster runs the policies of a planned layout. Delays are those of a queue with noise and stalls,
// and a node knows its peers' reports of up to three steps ago.
type modeledCluster struct {
	random *rand.Rand
	nodes  []*modeledNode
	byID   map[model.NodeID]*modeledNode
	shards []*modeledShard
	// hasLoadBalancer moves the clients of a withdrawn node to the others.
	hasLoadBalancer bool
}

type modeledNode struct {
	*policy
	speed, utilization float64
	peers              []*modeledNode
	// history has the latest reports, newest first.
	history [3]report
}

type modeledShard struct {
	plan.Shard
	leader        *modeledNode
	rate          float64
	transferCount int
}

func newModeledCluster(seed uint64, nodeCount, shardCount int, load float64) *modeledCluster {
	c := &modeledCluster{random: rand.New(rand.NewPCG(seed, 0)), byID: map[model.NodeID]*modeledNode{}}
	var records []plan.Node
	for index := range nodeCount {
		record := plan.NewNode(plan.Identity{Name: fmt.Sprintf("n%d-%d", seed, index)})
		node := &modeledNode{policy: newPolicy(record.ID), speed: 1}
		node.history = [3]report{node.own, node.own, node.own}
		records, c.nodes, c.byID[record.ID] = append(records, record), append(c.nodes, node), node
	}
	for _, record := range plan.NewMap("test", records, shardCount).Shards[1:] {
		c.shards = append(c.shards, &modeledShard{Shard: record, leader: c.byID[record.Replicas[0]], rate: load * saturatedRate * float64(nodeCount) / float64(shardCount)})
		for _, id := range record.Replicas {
			for _, other := range record.Replicas {
				if node := c.byID[id]; other != id && !slices.Contains(node.peers, c.byID[other]) {
					node.peers = append(node.peers, c.byID[other])
				}
			}
		}
	}
	return c
}

func (c *modeledCluster) runFor(duration time.Duration) {
	for range duration / stepInterval {
		c.runPolicies()
		for _, shard := range c.shards {
			c.placeLeader(shard)
		}
	}
}

func (c *modeledCluster) readReport(node *modeledNode) report {
	return node.history[c.random.IntN(len(node.history))]
}

func (c *modeledCluster) runPolicies() {
	ledShards, totalRate := map[*modeledNode][]*modeledShard{}, 0.0
	for _, shard := range c.shards {
		ledShards[shard.leader], totalRate = append(ledShards[shard.leader], shard), totalRate+shard.rate
	}
	gatewayCount := len(c.nodes)
	if c.hasLoadBalancer {
		gatewayCount -= c.countWithdrawn()
	}
	for _, node := range c.nodes {
		cost, counts := (1-leaderCostFraction)*totalRate/float64(gatewayCount), map[model.ShardID]int{}
		if c.hasLoadBalancer && node.withdrawal.isActive {
			cost = 0
		}
		for _, shard := range ledShards[node] {
			cost += leaderCostFraction * shard.rate
			counts[shard.ID] = int(shard.rate*stepInterval.Seconds()*(0.5+c.random.Float64()) + c.random.Float64())
		}
		node.utilization = cost / saturatedRate / node.speed
		peers := make([]report, len(node.peers))
		for index, peer := range node.peers {
			peers[index] = c.readReport(peer)
		}
		node.runStep(c.drawDelay(node), stepInterval, counts, node.utilization >= 1, peers)
	}
	for _, node := range c.nodes {
		node.history = [3]report{node.own, node.history[0], node.history[1]}
	}
}

func (c *modeledCluster) drawDelay(node *modeledNode) time.Duration {
	const stallProbability = 0.002
	if node.utilization >= 1 || c.random.Float64() < stallProbability {
		return time.Duration(float64(maxModeledDelay) * (0.5 + c.random.Float64()))
	}
	mean := float64(300*time.Microsecond) / node.speed / (1 - node.utilization)
	return min(time.Duration(mean*(c.random.ExpFloat64()+c.random.ExpFloat64())/2), maxModeledDelay)
}

// placeLeader does what package placement does for a settled group. The receiver decides with its current share.
func (c *modeledCluster) placeLeader(shard *modeledShard) {
	next := c.byID[shard.Replicas[0]]
	if next == shard.leader || !c.readReport(next).acceptsShard(shard.ID) || !next.own.acceptsShard(shard.ID) {
		if shard.leader.own.LeaderShare == 1 {
			return
		}
		var followers []report
		for _, id := range shard.Replicas {
			if c.byID[id] != shard.leader {
				followers = append(followers, c.readReport(c.byID[id]))
			}
		}
		next = c.byID[shard.leader.selectSuccessor(shard.ID, followers)]
	}
	if next != nil && next.own.acceptsShard(shard.ID) {
		shard.leader = next
		shard.transferCount++
	}
}

func (c *modeledCluster) countLeaderships(node *modeledNode) (count int) {
	for _, shard := range c.shards {
		if shard.leader == node {
			count++
		}
	}
	return count
}

func (c *modeledCluster) countTransfers() (count int) {
	for _, shard := range c.shards {
		count += shard.transferCount
	}
	return count
}
