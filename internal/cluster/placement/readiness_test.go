package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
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

// The follower has every extent up to the leader's report, and is copying one that was published since.
func TestReplicaState_IsFullCopy_ignoresAnExtentThatFollowsTheLeadersReport(t *testing.T) {
	s := &Service{Config: Config{Shards: &copyingShards{appliedIndex: 12, completeIndex: 11}}}
	leader := &replicaState{Node: 1, IsLeader: true, Voters: nodeIDs{1, 2, 3}, CaughtUp: nodeIDs{2, 3}, AppliedIndex: 10, ExtentChangeIndex: 10}
	follower := replicaState{Node: 2, HasData: true, AppliedIndex: 12, HasAllExtents: true}
	require.True(t, follower.isFullCopy(leader))
	follower.HasAllExtents = s.hasAllExtents(1)
	knownbug.ExpectFailure(t, "under_replicated_shards counts packs that are being copied", func(t require.TestingT) {
		require.True(t, follower.isFullCopy(leader))
	})
}
