package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// copyingShards is a replica that always lacks the extents after completeIndex.
type copyingShards struct {
	noDataShards
	appliedIndex, completeIndex uint64
}

func (*copyingShards) IsComplete(model.ShardID) bool { return false }

func (c *copyingShards) GetCopyProgress(model.ShardID) (uint64, uint64) {
	return c.appliedIndex, c.completeIndex
}

func TestService_HasCopiedExtents_requiresOnlyTheExtentsOfARecentSample(t *testing.T) {
	shards := new(copyingShards)
	s := &Service{Config: Config{Shards: shards}}
	now := time.Now().Add(time.Hour) // The last sample cannot expire during the test.
	for index, step := range []struct {
		elapsed                     time.Duration
		appliedIndex, completeIndex uint64
		expected                    bool
	}{
		{0, 5, 0, false}, // A replica without a complete index yields no sample.
		{0, 20, 10, false},
		{time.Second, 30, 19, false},
		{time.Second, 40, 20, true},
		{maxAppliedSampleAge, 50, 40, false},
	} {
		now, shards.appliedIndex, shards.completeIndex = now.Add(step.elapsed), step.appliedIndex, step.completeIndex
		require.Equal(t, step.expected, s.hasCopiedEarlierExtents(1, now), "step %d", index)
	}
	require.False(t, s.hasCopiedExtents(1))
	shards.appliedIndex, shards.completeIndex = 60, 50
	require.True(t, s.hasCopiedExtents(1))
}
