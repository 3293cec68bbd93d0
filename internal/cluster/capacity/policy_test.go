package capacity

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// forEachCluster runs test on modeled clusters of several sizes and seeds.
func forEachCluster(t *testing.T, load float64, test func(*testing.T, *modeledCluster)) {
	for _, size := range []struct{ nodeCount, shardCount, seedCount int }{{3, 48, 5}, {12, 48, 5}, {60, 960, 1}, {3, 8192, 1}, {1000, 8192, 1}} {
		for seed := range uint64(size.seedCount) {
			t.Run(fmt.Sprintf("%d nodes, %d shards, seed %d", size.nodeCount, size.shardCount, seed), func(t *testing.T) {
				if size.shardCount > 1000 && testing.Short() {
					t.Skip("the large models take seconds")
				}
				t.Parallel()
				test(t, newModeledCluster(seed, size.nodeCount, size.shardCount, load))
			})
		}
	}
}

func TestPolicy_relievesASlowNodeAndReturnsItsShardsGradually(t *testing.T) {
	forEachCluster(t, 0.6, func(t *testing.T, c *modeledCluster) {
		c.runFor(20 * time.Second)
		require.Zero(t, c.countTransfers(), "noise and stalls")
		slow := c.nodes[0]
		fullCount := c.countLeaderships(slow)
		slow.speed = 0.35
		c.runFor(5 * time.Second)
		require.Zero(t, c.countLeaderships(slow))
		for _, node := range c.nodes[1:] {
			require.Less(t, node.utilization, 0.8, "a successor")
		}
		c.runFor(30 * time.Second)
		require.Equal(t, fullCount, c.countTransfers(), "while the node is slow")

		slow.speed = 1
		for range 40 * time.Second / stepInterval {
			previousCount := c.countLeaderships(slow)
			c.runFor(stepInterval)
			require.LessOrEqual(t, c.countLeaderships(slow)-previousCount, 3+fullCount/8)
		}
		require.Equal(t, fullCount, c.countLeaderships(slow))
		require.Equal(t, 2*fullCount, c.countTransfers())
	})
}

func TestPolicy_movesNothingIfMostNodesAreSlow(t *testing.T) {
	forEachCluster(t, 0.6, func(t *testing.T, c *modeledCluster) {
		for _, node := range c.nodes {
			node.speed = 0.4
		}
		if len(c.nodes) <= 12 { // In a larger cluster, the peers of one node are only a sample.
			c.nodes[0].speed = 1
		}
		c.runFor(30 * time.Second)
		require.Zero(t, c.countTransfers())
	})
}

func TestPolicy_movesNothingWithoutLoad(t *testing.T) {
	forEachCluster(t, 0.05, func(t *testing.T, c *modeledCluster) {
		c.nodes[0].speed = 0.01
		c.runFor(10 * time.Second)
		require.Zero(t, c.countTransfers())
	})
}

func TestPolicy_keepsAHotShard(t *testing.T) {
	forEachCluster(t, 0.3, func(t *testing.T, c *modeledCluster) {
		hot := c.shards[0]
		hot.rate = 2 * saturatedRate
		c.runFor(30 * time.Second)
		require.Zero(t, hot.transferCount)
		require.Equal(t, 1, c.countLeaderships(hot.leader))
	})
}

// The node has spare capacity without its leaderships and none with them, so every return ends in another release.
func TestPolicy_retriesEverLessOften(t *testing.T) {
	for seed := range uint64(5) {
		c := newModeledCluster(seed, 12, 192, 0.6)
		slow := c.nodes[0]
		slow.speed = 0.55
		c.runFor(10 * time.Minute)
		saturatedCount, earlierCount := 0, c.countTransfers()
		const stepCount = int(20 * time.Minute / stepInterval)
		for range stepCount {
			if c.runFor(stepInterval); slow.utilization >= 1 {
				saturatedCount++
			}
		}
		require.Less(t, saturatedCount, stepCount/50, "seed %d", seed)
		require.LessOrEqual(t, c.countTransfers()-earlierCount, 4*16, "seed %d: each of the node's 16 shards moves four times in 20 minutes", seed)
	}
}

func TestReport_acceptsTheSystemShardFromHalfOfItsShare(t *testing.T) {
	for node := range model.NodeID(20) {
		require.True(t, report{Node: node, LeaderShare: 0.5}.acceptsShard(model.SystemShard))
		require.False(t, report{Node: node, LeaderShare: 0.49}.acceptsShard(model.SystemShard))
	}
}
