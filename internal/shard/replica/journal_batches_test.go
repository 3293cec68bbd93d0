package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func alwaysYield() bool { return true }

func waitForTimeout(ctx context.Context) { <-ctx.Done() }

func TestBatchSchedule_spreadsBatchesEvenlyIfTheLimiterGrantsNothing(t *testing.T) {
	for batchCount, interval := range map[int]time.Duration{1: 0, 10: maxBatchInterval, 1000: maxYieldDuration / 1000} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			schedule := newBatchSchedule(batchCount, alwaysYield, waitForTimeout)
			for index := range batchCount {
				require.True(t, schedule.waitForNextBatch(t.Context()))
				require.Equal(t, time.Duration(index)*interval, time.Since(start), "batch %d of %d", index, batchCount)
				time.Sleep(interval / 3)
			}
		})
	}
}

func TestBatchSchedule_waitsOnlyForTheLimiterAndForOneInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		schedule := newBatchSchedule(100, alwaysYield, func(context.Context) {})
		for range 50 {
			require.True(t, schedule.waitForNextBatch(t.Context()))
		}
		require.Zero(t, time.Since(start))
		schedule.waitForCPU = waitForTimeout
		require.True(t, schedule.waitForNextBatch(t.Context()))
		require.Equal(t, maxBatchInterval, time.Since(start))
	})
}

func TestBatchSchedule_stopsYieldingForAnotherCheckpointOrASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.False(t, newBatchSchedule(100, func() bool { return false }, waitForTimeout).waitForNextBatch(t.Context()))

		schedule := newBatchSchedule(100, alwaysYield, waitForTimeout)
		require.True(t, schedule.waitForNextBatch(t.Context()))
		time.Sleep(2 * writerGrowthInterval)
		require.False(t, schedule.waitForNextBatch(t.Context()))
	})
}
