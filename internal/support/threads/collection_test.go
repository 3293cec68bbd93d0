package threads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollector_isDueOnceInEachCycleBeforeTheGoal(t *testing.T) {
	for _, bytesPerSample := range []uint64{1, 7, 30} {
		var c collector
		heap := heapSample{liveBytes: 100, goalBytes: 300}
		for garbageBytes := uint64(0); heap.cycleCount < 10; {
			heap.allocatedBytes += bytesPerSample
			garbageBytes += bytesPerSample
			require.LessOrEqual(t, garbageBytes, uint64(180))
			if c.isDue(heap) {
				require.Greater(t, garbageBytes+bytesPerSample, uint64(180))
				heap.cycleCount++
				garbageBytes = 0
			}
		}
	}
}

func TestCollector_isNotDueWithoutRoomBelowTheGoal(t *testing.T) {
	require.False(t, new(collector).isDue(heapSample{allocatedBytes: 1, liveBytes: 100, goalBytes: 100}))
}
