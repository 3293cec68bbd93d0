package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroom_growsOnlyWithLastingHeap(t *testing.T) {
	headroom := newHeapHeadroom()
	for range headroomCycleCount - 1 {
		require.Equal(t, 50, headroom.computePercent(2*heapBallastBytes))
	}
	require.Equal(t, garbageCollectionPercent, headroom.computePercent(2*heapBallastBytes))
	require.Equal(t, percentStep, headroom.computePercent(20*heapBallastBytes))
	require.Equal(t, garbageCollectionPercent, headroom.computePercent(heapBallastBytes))
}
