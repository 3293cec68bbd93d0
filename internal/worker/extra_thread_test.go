package worker

import (
	"context"
	"runtime"
	"testing"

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
	require.Equal(t, baseThreadCount, runtime.GOMAXPROCS(0))
}
