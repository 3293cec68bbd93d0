package threads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollector_isDueOnceInEachCycleBeforeTheRuntime(t *testing.T) {
	const earliestTriggerBytes = 140 // The runtime starts no collection below 70% of the growth to the goal.
	for _, bytesPerSample := range []uint64{1, 7, 30} {
		var c collector
		heap := heapSample{liveBytes: 100, goalBytes: 300}
		for garbageBytes := uint64(0); heap.cycleCount < 10; {
			heap.allocatedBytes += bytesPerSample
			garbageBytes += bytesPerSample
			require.Less(t, garbageBytes, uint64(earliestTriggerBytes))
			if c.isDue(heap) {
				require.Greater(t, garbageBytes+bytesPerSample, uint64(130))
				heap.cycleCount++
				garbageBytes = 0
			}
		}
	}
}

func TestCollector_isNotDueWithoutRoomBelowTheGoal(t *testing.T) {
	require.False(t, new(collector).isDue(heapSample{allocatedBytes: 1, liveBytes: 100, goalBytes: 100}))
}
