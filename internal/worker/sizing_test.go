package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

// Without a long call in each queue, one large push blocks all others.
func TestComputeCounts_takesNoExclusiveWorkerForDedicatedOnes(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		memoryBytes, coreCount := rapid.Int64Range(0, 64<<10).Draw(t, "mebibytes")<<20, rapid.IntRange(1, 256).Draw(t, "coreCount")
		shared, dedicated := ComputeCounts(memoryBytes, coreCount, 0, 0), ComputeCounts(memoryBytes, coreCount, 0, 1)
		require.Equal(t, shared.longCalls, dedicated.longCalls)
		require.Positive(t, dedicated.Shared)
		require.Positive(t, dedicated.Dedicated)
	})
}
