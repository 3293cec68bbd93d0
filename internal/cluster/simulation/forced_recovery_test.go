package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestRun_keepsPromisesAcrossAForcedRecovery(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	recoveryCount := 0
	for offset := range *historyCount / 6 {
		counters, err := Run(Options{Seed: *firstSeed + offset, ForcesRecovery: true})
		assert.NoError(t, err)
		recoveryCount += counters["force_recover"]
	}
	if *historyCount >= 100 {
		require.Positive(t, recoveryCount)
	}
}
