package wait

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTask_mergesNotificationsAndLosesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var task Task
		var roundCount atomic.Int64
		task.Notify()
		task.Notify()
		task.Start(time.Millisecond, func() time.Duration {
			if roundCount.Add(1) == 1 {
				task.Notify()
			}
			return Never
		})
		time.Sleep(time.Hour)
		require.EqualValues(t, 2, roundCount.Load())
		task.Notify()
		time.Sleep(time.Hour)
		require.EqualValues(t, 3, roundCount.Load())
	})
}

func TestTask_repeatsWithinItsIntervalUntilStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var task Task
		var isRunning atomic.Bool
		startTimes := make(chan time.Time, 1)
		task.Start(0, func() time.Duration {
			isRunning.Store(true)
			defer isRunning.Store(false)
			startTimes <- time.Now()
			time.Sleep(time.Second)
			return time.Minute
		})
		task.Notify()
		previous := <-startTimes
		for range 100 {
			current := <-startTimes
			require.InDelta(t, 52, current.Sub(previous).Seconds()-1, 8)
			previous = current
		}
		task.Stop()
		require.False(t, isRunning.Load())
		task.Notify()
		time.Sleep(time.Hour)
		require.Empty(t, startTimes)
	})
}
