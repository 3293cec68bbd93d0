package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/propertytest"
)

func TestComputeJumpHash_movesKeyOnlyToNewIndex(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		key, count := rapid.Uint64().Draw(t, "key"), rapid.IntRange(1, maxDefaultSharedCount).Draw(t, "count")
		require.Less(t, computeJumpHash(key, count), count)
		require.Contains(t, []int{computeJumpHash(key, count), count}, computeJumpHash(key, count+1))
	})
}

func TestResizePolicy_computeCount(t *testing.T) {
	var policy resizePolicy
	first, second := new(process), new(process)
	require.Equal(t, 6, policy.computeCount(6, first, &actorStatistics{EvictionCount: 7}), "the evictions precede the watch")
	require.Equal(t, 12, policy.computeCount(6, first, &actorStatistics{EvictionCount: 8}))
	for range 2 * maxSparseCount {
		require.Equal(t, 6, policy.computeCount(6, second, &actorStatistics{ResidentBytes: sparseResidentBytes}))
	}
	for range maxSparseCount - 1 {
		require.Equal(t, 6, policy.computeCount(6, second, &actorStatistics{}))
	}
	require.Equal(t, 4, policy.computeCount(6, second, &actorStatistics{}))
	require.Equal(t, 6, policy.computeCount(6, first, &actorStatistics{EvictionCount: 9}))
}

func TestSharedSet_growsWhileActorsAreEvicted(t *testing.T) {
	prerequisite.SkipIfShort(t)
	counts := ComputeCounts(testMemoryBytes, 2, 0, 0)
	counts.Shared = counts.minShared + 2
	pool := startPool(t, Config{Counts: counts, ActorsPerWorker: 2}, nil)
	states := make([]model.RepoState, 100)
	for index := range states {
		states[index] = newForkState()
	}
	for deadline := time.Now().Add(time.Minute); pool.shared.activeCount.Load() < int32(counts.Shared); {
		require.True(t, time.Now().Before(deadline), "the set has %d workers", pool.shared.activeCount.Load())
		for _, state := range states {
			require.NoError(t, checkRefs(t.Context(), pool, state))
		}
	}
	used := map[*sharedWorker]bool{}
	for _, state := range states {
		require.NoError(t, checkRefs(t.Context(), pool, state))
		used[pool.shared.getWorker(state.ID, true)] = true
	}
	require.Len(t, used, counts.Shared)
}
