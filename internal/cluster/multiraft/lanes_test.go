package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// The race detector checks that the lanes share nothing.
func TestHost_appliesABacklogOfManyGroupsInLanes(t *testing.T) {
	const shardCount, roundCount = 4 * tasksPerGoroutine, 8
	c := startCluster(t, 3, shardCount, 0)
	var appliedCount atomic.Int64
	for range roundCount {
		var leaders []*Group
		for index := range model.ShardID(shardCount) {
			leader, _ := c.waitForLeader(index + 1)
			leaders = append(leaders, leader)
		}
		var callers, started sync.WaitGroup
		started.Add(2 * shardCount)
		for _, host := range c.hosts {
			callers.Go(func() { host.executor.submit(started.Wait) })
		}
		for index := range 2 * shardCount {
			callers.Go(func() {
				leader := leaders[index%shardCount]
				term, _ := leader.GetLeaderTerm()
				started.Done()
				if result, err := leader.Propose(term, []byte("value")); err == nil { // A starved leader may have resigned.
					assert.NotZero(t, result.(checksumState).checksum)
					appliedCount.Add(1)
				}
			})
		}
		callers.Wait()
	}
	require.Positive(t, appliedCount.Load())
}

func TestRunLanes_runsEachLaneOnce(t *testing.T) {
	for _, taskCount := range []int{1, 2 * tasksPerGoroutine, 100 * tasksPerGoroutine} {
		runCounts := make([]int, maxLaneCount)
		runLanes(len(runCounts), taskCount, func(index int) { runCounts[index]++ })
		for index, count := range runCounts {
			require.Equal(t, 1, count, "lane %d of %d tasks", index, taskCount)
		}
	}
}
