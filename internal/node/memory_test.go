package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

func TestComputeMemoryPlan_staysWithinLimit(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		limitBytes := rapid.Int64Range(2200<<20, 1<<40).Draw(t, "limitBytes")
		config := &Config{ActorsPerWorker: rapid.IntRange(0, 1).Draw(t, "actorsPerWorker")}
		if config.ActorsPerWorker == 0 {
			limitBytes -= 2200<<20 - 2<<30
		}
		plan := computeMemoryPlan(config, limitBytes, rapid.IntRange(1, 256).Draw(t, "coreCount"))
		require.LessOrEqual(t, plan.getMaxBytes(), limitBytes)
		require.Positive(t, plan.workers.Shared)
	})
}
