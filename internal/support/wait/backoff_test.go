package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoff_NextDelay_doublesWithJitterUpToMax(t *testing.T) {
	backoff := Backoff{Initial: time.Second, Max: 5 * time.Second}
	distinctDelays := map[time.Duration]bool{}
	for range 100 {
		for _, expectedSeconds := range []float64{1, 2, 4, 5, 5} {
			delay := backoff.NextDelay()
			require.InDelta(t, expectedSeconds, delay.Seconds(), expectedSeconds/4)
			distinctDelays[delay] = true
		}
		backoff.Reset()
	}
	require.Greater(t, len(distinctDelays), 400)
}

func TestBackoff_Wait_endsWithBudgetOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff := Backoff{Initial: time.Millisecond, Max: time.Second, Budget: time.Minute}
		start := time.Now()
		for backoff.Wait(t.Context()) {
			require.Less(t, time.Since(start), backoff.Budget+2*backoff.Max)
		}
		require.GreaterOrEqual(t, time.Since(start), backoff.Budget)

		backoff.Reset()
		ctx, cancel := context.WithCancel(t.Context())
		require.True(t, backoff.Wait(ctx))
		cancel()
		require.False(t, backoff.Wait(ctx))
	})
}
