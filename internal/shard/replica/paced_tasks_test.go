package replica

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestRunPacedTasks_addsOneConcurrentCallPerTickUpToSlotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, taskCount = 3, 10
		var startedCount atomic.Int32
		ticks, finish, result := make(chan time.Time), make(chan struct{}), make(chan error)
		go func() {
			result <- runPacedTasks(t.Context(), semaphore.NewWeighted(slotCount), ticks, make([]int, taskCount), func(context.Context, int) error {
				startedCount.Add(1)
				<-finish
				return nil
			})
		}()
		requireStartedCount := func(expected int32) {
			synctest.Wait()
			require.Equal(t, expected, startedCount.Load())
		}
		requireStartedCount(1)
		finish <- struct{}{}
		requireStartedCount(2)
		for _, expected := range []int32{3, 4, 4} {
			ticks <- time.Time{}
			requireStartedCount(expected)
		}
		close(finish)
		require.NoError(t, <-result)
		requireStartedCount(taskCount)
	})
}

func TestRunPacedTasks_failsUnlessEveryTaskRan(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	callCount := 0
	runTasks := func(results ...error) error {
		return runPacedTasks(ctx, semaphore.NewWeighted(1), nil, results, func(_ context.Context, result error) error {
			callCount++
			return result
		})
	}
	require.ErrorIs(t, runTasks(nil, io.ErrShortWrite, nil), io.ErrShortWrite)
	cancel()
	require.ErrorIs(t, runTasks(nil, nil), context.Canceled)
	require.Equal(t, 2, callCount)
}
