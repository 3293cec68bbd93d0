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
	// A node refuses the requests that would wait for longer than maxModeledBacklog.
	maxModeledBacklog = 2 * time.Second
	// A load balancer polls every pollChecks, and avoids a node after two failures.
	pollChecks = 3
)

// modeledCluster runs the policies of a planned layout. Delays are those of a queue with noise and stalls,
// and nodes exchange reports as their monitors do.
type modeledCluster struct {
	random *rand.Rand
	nodes  []*modeledNode
	byID   map[model.NodeID]*modeledNode
	shards []*modeledShard
	check  int
	// hasLoadBalancer moves the clients of a withdrawn node to the others.
	hasLoadBalancer bool
	// observeCheck, unless it is nil, follows each check.
	observeCheck func()
}

type modeledNode struct {
	*policy
	speed, utilization, leaderRate float64
	// timeSlice is the time for which the host withholds the processors at once, or 0 if they are only slower.
	timeSlice                 time.Duration
	backlog, delay, stepDelay time.Duration
	isRefusing                bool
	failedPollCount           int
	peers                     []*modeledNode
	probeCount                int
	received                  map[*modeledNode]receivedReport
}

type receivedReport struct {
	report
	check int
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
		node := &modeledNode{policy: newPolicy(record.ID), speed: 1, received: map[*modeledNode]receivedReport{}}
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
		counts, totalRate := map[*modeledNode]map[model.ShardID]int{}, 0.0
		for _, node := range c.nodes {
			counts[node], node.leaderRate, node.stepDelay = map[model.ShardID]int{}, 0, 0
		}
		for _, shard := range c.shards {
			counts[shard.leader][shard.ID] = int(shard.rate*stepInterval.Seconds()*(0.5+c.random.Float64()) + c.random.Float64())
			shard.leader.leaderRate += shard.rate
			totalRate += shard.rate
		}
		for range checksPerStep {
			c.runChecks(totalRate)
		}
		for _, node := range c.nodes {
			node.runStep(node.stepDelay, stepInterval, counts[node], c.listReports(node))
		}
		for _, shard := range c.shards {
			c.placeLeader(shard)
		}
	}
}

func (c *modeledCluster) readReport(reader, node *modeledNode) report {
	if reader == node {
		return node.own
	}
	received, isFound := reader.received[node]
	if !isFound {
		return report{Node: node.own.Node, Delay: unknownDelay, LeaderShare: 1}
	}
	received.age = time.Duration(c.check-received.check)*checkInterval + checkInterval/2
	return received.report
}

func (c *modeledCluster) listReports(node *modeledNode) []report {
	reports := make([]report, len(node.peers))
	for index, peer := range node.peers {
		reports[index] = c.readReport(node, peer)
	}
	return reports
}

func (n *modeledNode) hasClients() bool { return n.failedPollCount < 2 }

func (c *modeledCluster) runChecks(totalRate float64) {
	c.check++
	gatewayCount := 0
	for index, node := range c.nodes {
		for range peersPerSample * checkInterval / meanProbeInterval {
			peer := node.peers[node.probeCount%len(node.peers)]
			node.received[peer], peer.received[node] = receivedReport{peer.own, c.check}, receivedReport{node.own, c.check}
			node.probeCount++
		}
		if c.hasLoadBalancer && (c.check+index)%pollChecks == 0 {
			if node.failedPollCount++; !node.own.IsWithdrawn {
				node.failedPollCount = 0
			}
		}
		if node.hasClients() {
			gatewayCount++
		}
	}
	for _, node := range c.nodes {
		cost := leaderCostFraction * node.leaderRate
		if node.hasClients() {
			cost += (1 - leaderCostFraction) * totalRate / float64(gatewayCount)
		}
		node.utilization = cost / saturatedRate / node.speed
		backlog := max(node.backlog+time.Duration((node.utilization-1)*float64(checkInterval)), 0)
		node.backlog, node.isRefusing = min(backlog, maxModeledBacklog), backlog > maxModeledBacklog
		node.delay = c.drawDelay(node)
		node.stepDelay += node.delay / checksPerStep
		node.runCheck(node.delay, c.listReports(node))
	}
	if c.observeCheck != nil {
		c.observeCheck()
	}
}

func (c *modeledCluster) drawDelay(node *modeledNode) time.Duration {
	const stallProbability, maxUtilization = 0.002, 0.98
	if c.random.Float64() < stallProbability {
		return time.Duration(float64(maxModeledDelay) * (0.5 + c.random.Float64()))
	}
	mean := float64(300*time.Microsecond)/node.speed/(1-min(node.utilization, maxUtilization)) + (1-node.speed)*float64(node.timeSlice)/2
	mean += float64(min(node.backlog, maxModeledDelay))
	return time.Duration(mean * (c.random.ExpFloat64() + c.random.ExpFloat64() + c.random.ExpFloat64()) / 3)
}

// placeLeader does what package placement does for a settled group. The receiver decides with its current share.
func (c *modeledCluster) placeLeader(shard *modeledShard) {
	next := c.byID[shard.Replicas[0]]
	if next == shard.leader || !c.readReport(shard.leader, next).acceptsShard(shard.ID) || !next.own.acceptsShard(shard.ID) {
		if shard.leader.own.LeaderShare == 1 {
			return
		}
		var followers []report
		for _, id := range shard.Replicas {
			if c.byID[id] != shard.leader {
				followers = append(followers, c.readReport(shard.leader, c.byID[id]))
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
