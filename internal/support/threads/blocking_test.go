package threads

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunBlockingCall_leavesProcessorsForRequestsAboveTheLimit(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { Govern(ctx) })
	defer func() {
		cancel()
		goroutines.Wait()
		require.Equal(t, GetLimit(), runtime.GOMAXPROCS(0))
	}()

	callCount := min(GetLimit()+2, maxSpareCount)
	callContext, endCalls := context.WithCancel(ctx)
	for range callCount {
		goroutines.Go(func() {
			_ = RunBlockingCall(func() error {
				<-callContext.Done()
				return nil
			})
		})
	}
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) >= callCount+GetCount() }, time.Minute, time.Millisecond)
	endCalls()
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) <= GetLimit() }, time.Minute, time.Millisecond)
	require.Zero(t, CountBlockingCalls())
}

func TestSpareProcessors_leaveHalfOfTheThreadsAtOnceUntilTheHoldEnds(t *testing.T) {
	for _, threadCount := range []int{1, 2, 3, 8} {
		var calls callCounter
		var spares spareProcessors
		spareCount := spares.updateCount(&calls, threadCount)
		require.Zero(t, spareCount)
		for callCount := 1; callCount <= 20; callCount++ {
			if isTolerated := calls.addCalls(1); !isTolerated {
				spareCount = spares.updateCount(&calls, threadCount)
			}
			require.Equal(t, max(threadCount-callCount, (threadCount+1)/2), threadCount+spareCount-callCount, "%d threads, %d calls", threadCount, callCount)
		}
		calls.addCalls(-20)
		require.Equal(t, spareCount, spares.updateCount(&calls, threadCount), "during the hold")
		spares.holdTimeout = nil
		require.Zero(t, spares.updateCount(&calls, threadCount), "after the hold")
	}
}

func TestSpareProcessors_followTheAverageNumberOfCalls(t *testing.T) {
	for callCount, expected := range map[float64]int{0: 0, 0.05: 0, 0.25: 1, 1: 1, 1.3: 2, 16: 16, 1000: maxSpareCount} {
		var spares spareProcessors
		for range 100 {
			spares.recordSample(time.Duration(callCount*float64(samplePeriod)), samplePeriod)
		}
		require.Equal(t, expected, spares.updateCount(&callCounter{}, 2), "%v calls", callCount)
	}
}

func TestSpareProcessors_endTheSignalsAtTheMaximum(t *testing.T) {
	calls := callCounter{runningCount: 10 * maxSpareCount}
	require.Equal(t, maxSpareCount, new(spareProcessors).updateCount(&calls, 2))
	require.Equal(t, math.MaxInt, calls.toleratedCount)
}
