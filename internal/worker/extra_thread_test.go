package worker

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/worker/actorapi"
)

func TestUseExtraThread_addsOneThreadForOverlappingCalls(t *testing.T) {
	baseThreadCount := runtime.GOMAXPROCS(0)
	var compact func(context.Context, *actorapi.StageRequest) (*actorapi.StageResponse, error)
	compact = useExtraThread(newExtraThreads(), func(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
		if request != nil {
			_, err := compact(ctx, nil)
			require.ErrorIs(t, err, context.Canceled)
		}
		require.Equal(t, baseThreadCount+1, runtime.GOMAXPROCS(0))
		return nil, context.Canceled
	})
	_, err := compact(t.Context(), new(actorapi.StageRequest))
	require.ErrorIs(t, err, context.Canceled)
	requireThreadCount(t, baseThreadCount)
}

func requireThreadCount(t *testing.T, expected int) {
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == expected }, time.Minute, time.Millisecond)
}

func TestExtraThreads_keepsAThreadBetweenConsecutiveCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		threads := newExtraThreads()
		for range 4 {
			threads.addCalls(1, 0)
			threads.addCalls(-1, 0)
			time.Sleep(threadRemovalDelay / 2)
			require.Equal(t, threads.baseThreadCount+1, runtime.GOMAXPROCS(0))
		}
		requireThreadCount(t, threads.baseThreadCount)
	})
}
