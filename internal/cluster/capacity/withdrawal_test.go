package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *modeledCluster) countWithdrawn() (count int) {
	for _, node := range c.nodes {
		if node.withdrawal.isActive {
			count++
		}
	}
	return count
}

func TestPolicy_withdrawsASaturatedGatewayForMostOfTheTime(t *testing.T) {
	for _, nodeCount := range []int{3, 12} {
		c := newModeledCluster(1, nodeCount, 48, 0.5)
		c.hasLoadBalancer = true
		slow, saturatedCount := c.nodes[0], 0
		slow.speed = 0.2
		const stepCount = int(10 * time.Minute / stepInterval)
		for range stepCount {
			if c.runFor(stepInterval); slow.utilization >= 1 {
				saturatedCount++
			}
		}
		require.Less(t, saturatedCount, stepCount/10, "%d nodes", nodeCount)
		slow.speed = 1
		c.runFor(2 * time.Minute)
		require.Equal(t, []any{false, 1.0}, []any{slow.withdrawal.isActive, slow.own.LeaderShare}, "%d nodes", nodeCount)
	}
}

// Speeds and load change at random, so a withdrawal can make the next node slow.
func TestPolicy_neverWithdrawsMostNodes(t *testing.T) {
	withdrawnTotal := 0
	for seed := range uint64(24) {
		c := newModeledCluster(seed, []int{2, 3, 4, 12}[seed%4], 48, 0.3+float64(seed%5)/8)
		c.hasLoadBalancer = true
		for range 400 {
			if c.random.IntN(8) == 0 {
				c.nodes[c.random.IntN(len(c.nodes))].speed = []float64{0.1, 0.3, 1, 1}[c.random.IntN(4)]
			}
			c.runFor(stepInterval)
			withdrawnTotal += c.countWithdrawn()
			require.Less(t, 2*c.countWithdrawn(), len(c.nodes), "seed %d", seed)
		}
	}
	require.Positive(t, withdrawnTotal)
}
