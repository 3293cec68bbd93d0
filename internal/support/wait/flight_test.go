package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlights_cancelOnlyAfterTheGracePeriodOfTheLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flights := Flights[int, int]{GracePeriod: 3 * time.Second}
		start, endTimes := time.Now(), make(chan time.Duration, 3)
		runWithTimeout := func(timeout time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, _ = flights.Run(ctx, 1, func(ctx context.Context) (int, error) {
				<-ctx.Done()
				endTimes <- time.Since(start)
				return 0, ctx.Err()
			})
		}
		go runWithTimeout(time.Second)
		runWithTimeout(10 * time.Second)
		time.Sleep(2 * time.Second)
		runWithTimeout(5 * time.Second)
		require.Equal(t, 20*time.Second, <-endTimes)

		value, err := flights.Run(t.Context(), 1, func(context.Context) (int, error) { return 7, nil })
		require.NoError(t, err)
		require.Equal(t, 7, value)
		require.Empty(t, endTimes)
	})
}
