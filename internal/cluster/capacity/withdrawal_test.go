package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *modeledCluster) countWithdrawn() (count int) {
	for _, node := range c.nodes {
		if node.own.IsWithdrawn {
			count++
		}
	}
	return count
}

// hostTimeSlice makes a slow node's delay show without load, as stolen CPU time does.
const hostTimeSlice = 10 * time.Millisecond

func TestPolicy_withdrawsANodeWithinOneStepAndUntilItRecovers(t *testing.T) {
	forEachCluster(t, 0.5, func(t *testing.T, c *modeledCluster) {
		c.hasLoadBalancer = true
		c.observeCheck = func() { require.Zero(t, c.countWithdrawn(), "noise and stalls") }
		c.runFor(10 * time.Second)
		slow := c.nodes[0]
		slow.speed, slow.timeSlice, c.observeCheck = 0.25, hostTimeSlice, nil
		c.runFor(stepInterval)
		c.observeCheck = func() {
			require.Equal(t, []any{true, false, 1}, []any{slow.own.IsWithdrawn, slow.isRefusing, c.countWithdrawn()})
		}
		c.runFor(20 * time.Second)
		require.Zero(t, c.countLeaderships(slow))
		slow.speed, c.observeCheck = 1, nil
		c.runFor(6 * time.Second)
		require.Equal(t, []any{false, 0.0}, []any{slow.own.IsWithdrawn, slow.own.LeaderShare}, "clients return before leaderships")
	})
}

func TestPolicy_movesClientsButNoLeadershipsDuringShortStalls(t *testing.T) {
	forEachCluster(t, 0.5, func(t *testing.T, c *modeledCluster) {
		c.hasLoadBalancer = true
		c.runFor(5 * time.Second)
		for _, stalled := range c.nodes[:3] {
			stalled.speed, stalled.timeSlice = 0.25, hostTimeSlice
			c.runFor(2 * stepInterval)
			require.True(t, stalled.own.IsWithdrawn)
			stalled.speed = 1
			c.runFor(10 * time.Second)
		}
		require.Zero(t, c.countTransfers())
	})
}

func TestPolicy_withdrawsNoNodeIfAllAreOverloaded(t *testing.T) {
	forEachCluster(t, 0.5, func(t *testing.T, c *modeledCluster) {
		c.hasLoadBalancer = true
		c.runFor(5 * time.Second)
		for _, node := range c.nodes {
			node.speed = 0.25
		}
		// In the largest cluster, some nodes lead more shards than their few peers.
		c.observeCheck = func() { require.LessOrEqual(t, c.countWithdrawn(), len(c.nodes)/100) }
		c.runFor(15 * time.Second)
	})
}

func TestPolicy_endsAWithdrawalThatOverloadsThePeers(t *testing.T) {
	c := newModeledCluster(1, 3, 48, 0.9)
	c.hasLoadBalancer = true
	c.runFor(5 * time.Second)
	c.nodes[0].speed = 0.7
	withdrawnCount, checkCount := 0, 0
	c.observeCheck = func() { withdrawnCount, checkCount = withdrawnCount+c.countWithdrawn(), checkCount+1 }
	c.runFor(5 * time.Minute)
	require.Less(t, withdrawnCount, checkCount/2)
}

// Without a time slice, the node appears to have recovered whenever it has no clients.
func TestPolicy_triesALastinglySlowNodeRarelyButLetsARollingUpdateProceed(t *testing.T) {
	for _, timeSlice := range []time.Duration{0, hostTimeSlice} {
		for _, nodeCount := range []int{3, 12} {
			c := newModeledCluster(1, nodeCount, 48, 0.5)
			c.hasLoadBalancer = true
			c.runFor(5 * time.Second)
			slow := c.nodes[0]
			slow.speed, slow.timeSlice = 0.2, timeSlice
			var readyCount, totalReadyCount, withdrawnCount int
			c.observeCheck = func() {
				readyCount, withdrawnCount = extendStreak(readyCount, !slow.own.IsWithdrawn), extendStreak(withdrawnCount, slow.own.IsWithdrawn)
				totalReadyCount += min(readyCount, 1)
				require.LessOrEqual(t, withdrawnCount, maxWithdrawalChecks)
			}
			c.runFor(10 * time.Second)
			const stepCount = int(10 * time.Minute / stepInterval)
			saturatedCount := 0
			for range stepCount {
				if c.runFor(stepInterval); slow.utilization >= 1 {
					saturatedCount++
				}
				require.False(t, slow.isRefusing, "%d nodes, time slice %v", nodeCount, timeSlice)
			}
			require.Less(t, saturatedCount, stepCount/10, "%d nodes, time slice %v", nodeCount, timeSlice)
			require.Less(t, time.Duration(totalReadyCount)*checkInterval, 30*time.Second)
			const minReadySeconds = 30 // See deploy/kubernetes.yaml.
			for elapsed := time.Duration(0); time.Duration(readyCount)*checkInterval <= minReadySeconds*time.Second; elapsed += stepInterval {
				require.Less(t, elapsed, 5*time.Minute, "%d nodes, time slice %v", nodeCount, timeSlice)
				c.runFor(stepInterval)
			}
			slow.speed = 1
			c.runFor(2 * time.Minute)
			require.Equal(t, []any{false, 1.0}, []any{slow.own.IsWithdrawn, slow.own.LeaderShare})
		}
	}
}

// The delays are those of rented machines: about 2.5 ms, and up to 10 ms on a third of them, whatever they lead.
func TestPolicy_withdrawsTheMostDegradedNodesAndKeepsTheirLeaderships(t *testing.T) {
	c := newModeledCluster(1, 12, 192, 0.3)
	c.hasLoadBalancer = true
	for index, node := range c.nodes {
		node.speed, node.timeSlice = 0.8, 20*time.Millisecond
		if index < 4 {
			node.timeSlice = []time.Duration{100, 90, 55, 45}[index] * time.Millisecond
		}
	}
	withdrawnCounts, readyCount, maxReadyCount, checkCount := make([]int, len(c.nodes)), 0, 0, 0
	c.runFor(time.Minute)
	c.observeCheck = func() {
		for index, node := range c.nodes {
			if node.own.IsWithdrawn {
				withdrawnCounts[index]++
			}
		}
		readyCount = extendStreak(readyCount, !c.nodes[0].own.IsWithdrawn)
		maxReadyCount, checkCount = max(maxReadyCount, readyCount), checkCount+1
	}
	c.runFor(10 * time.Minute)
	require.Greater(t, min(withdrawnCounts[0], withdrawnCounts[1]), checkCount/2)
	require.Less(t, slices.Max(withdrawnCounts[4:]), checkCount/100)
	require.Greater(t, time.Duration(maxReadyCount)*checkInterval, 30*time.Second, "a rolling update")
	require.LessOrEqual(t, c.countTransfers(), 2*16, "the shards of one node move away and back")
}

func TestPolicy_keepsADegradedNodeWithdrawnIfOnlyClientsShowItsDelay(t *testing.T) {
	c := newModeledCluster(1, 12, 192, 0.3)
	c.hasLoadBalancer = true
	for _, node := range c.nodes {
		node.speed, node.timeSlice = 0.8, 20*time.Millisecond
	}
	degraded, withdrawnCount, checkCount := c.nodes[0], 0, 0
	c.observeCheck = func() {
		if degraded.timeSlice = 20 * time.Millisecond; degraded.hasClients() {
			degraded.timeSlice = 90 * time.Millisecond
		}
		withdrawnCount, checkCount = withdrawnCount+c.countWithdrawn(), checkCount+1
	}
	c.runFor(10 * time.Minute)
	require.Greater(t, withdrawnCount, checkCount/2)
}

// The node is overloaded for a moment every 20 s, so none of its withdrawals lasts long.
func TestPolicy_letsARollingUpdateProceedDespiteShortWithdrawals(t *testing.T) {
	c := newModeledCluster(1, 12, 48, 0.5)
	c.hasLoadBalancer = true
	slow, readyCount, maxReadyCount := c.nodes[0], 0, 0
	c.observeCheck = func() {
		readyCount = extendStreak(readyCount, !slow.own.IsWithdrawn)
		maxReadyCount = max(maxReadyCount, readyCount)
	}
	for range 36 {
		c.runFor(19 * time.Second)
		slow.speed = 0.25
		c.runFor(2 * stepInterval)
		slow.speed = 1
	}
	require.Greater(t, time.Duration(maxReadyCount)*checkInterval, 30*time.Second)
}

// Each node is slow now and then, independently of its leaderships.
func TestPolicy_keepsSuccessorsWhileSlownessMovesBetweenNodes(t *testing.T) {
	c := newModeledCluster(1, 12, 192, 0.5)
	c.hasLoadBalancer = true
	c.runFor(5 * time.Second)
	for round := range 6 * len(c.nodes) {
		slow := c.nodes[round%len(c.nodes)]
		slow.speed, slow.timeSlice = 0.25, hostTimeSlice
		c.runFor(10 * time.Second)
		require.Less(t, c.countLeaderships(slow), 8, "round %d", round)
		slow.speed = 1
	}
}

// Speeds and load change at random, so a withdrawal can make the next node slow.
func TestPolicy_neverWithdrawsMostNodes(t *testing.T) {
	withdrawnTotal := 0
	for seed := range uint64(24) {
		c := newModeledCluster(seed, []int{2, 3, 4, 12}[seed%4], 48, 0.3+float64(seed%5)/8)
		c.hasLoadBalancer = true
		c.observeCheck = func() {
			withdrawnTotal += c.countWithdrawn()
			require.Less(t, 2*c.countWithdrawn(), len(c.nodes), "seed %d", seed)
		}
		for range 400 {
			if c.random.IntN(8) == 0 {
				c.nodes[c.random.IntN(len(c.nodes))].speed = []float64{0.1, 0.3, 1, 1}[c.random.IntN(4)]
			}
			c.runFor(stepInterval)
		}
	}
	require.Positive(t, withdrawnTotal)
}
