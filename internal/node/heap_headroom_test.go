package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroom_growsOnlyWithLastingHeap(t *testing.T) {
	headroom := newHeapHeadroom()
	for range headroomCycleCount - 1 {
		require.Equal(t, 50, headroom.computePercent(heapCycle{liveBytes: 2 * heapBallastBytes}, maxDefaultHeapBytes))
	}
	require.Equal(t, garbageCollectionPercent, headroom.computePercent(heapCycle{liveBytes: 2 * heapBallastBytes}, maxDefaultHeapBytes))
	require.Equal(t, percentStep, headroom.computePercent(heapCycle{liveBytes: 20 * heapBallastBytes}, maxDefaultHeapBytes))
	require.Equal(t, garbageCollectionPercent, headroom.computePercent(heapCycle{liveBytes: heapBallastBytes}, maxDefaultHeapBytes))
}

func TestHeapHeadroom_followsALastingAllocationRate(t *testing.T) {
	const mebibyte = 1 << 20
	for name, testCase := range map[string]struct {
		cycle           heapCycle
		limitBytes      uint64
		expectedPercent int
	}{
		"slow allocation":   {heapCycle{100 * mebibyte, 5 * mebibyte}, maxDefaultHeapBytes, garbageCollectionPercent},
		"fast allocation":   {heapCycle{100 * mebibyte, 40 * mebibyte}, maxDefaultHeapBytes, 600},
		"faster allocation": {heapCycle{100 * mebibyte, 400 * mebibyte}, maxDefaultHeapBytes, 100 * maxHeadroomFactor},
		"small heap":        {heapCycle{50 * mebibyte, 400 * mebibyte}, maxDefaultHeapBytes, garbageCollectionPercent},
		"low limit":         {heapCycle{100 * mebibyte, 400 * mebibyte}, 1200 * mebibyte, 300},
		"lower limit":       {heapCycle{100 * mebibyte, 400 * mebibyte}, 600 * mebibyte, garbageCollectionPercent},
	} {
		t.Run(name, func(t *testing.T) {
			headroom, idle := newHeapHeadroom(), heapCycle{liveBytes: testCase.cycle.liveBytes}
			for range headroomCycleCount {
				headroom.computePercent(idle, testCase.limitBytes)
			}
			for range headroomCycleCount - 1 {
				require.Equal(t, garbageCollectionPercent, headroom.computePercent(testCase.cycle, testCase.limitBytes))
			}
			require.Equal(t, testCase.expectedPercent, headroom.computePercent(testCase.cycle, testCase.limitBytes))
			require.Equal(t, garbageCollectionPercent, headroom.computePercent(idle, testCase.limitBytes))
		})
	}
}
