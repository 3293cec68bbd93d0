package simulation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func TestRun_keepsPromisesWithOneWrongClock(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	totals := Counters{}
	for offset := range max(*historyCount/5, 30) {
		counters, err := Run(Options{Seed: *firstSeed + offset, StepsClock: true})
		require.NoError(t, err)
		for name, count := range counters {
			totals[name] += count
		}
	}
	for _, name := range []string{"step_clock", "deadline", "expire"} {
		require.Positive(t, totals[name], "no history contains %s", name)
	}
}

func TestRun_detectsDeadlinesFromOneClock(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	undetected := map[string]bool{"Retries": true, "Revocation": true, "Ref feed": true, "Retention": true}
	for seed := uint64(0); seed < 2000 && len(undetected) > 0; seed++ {
		_, err := Run(Options{Seed: seed, StepsClock: true, Bug: StartDeadlinesFromOwnClock})
		for promise := range undetected {
			if err != nil && strings.Contains(err.Error(), promise+":") {
				delete(undetected, promise)
			}
		}
	}
	require.Empty(t, undetected)
}
