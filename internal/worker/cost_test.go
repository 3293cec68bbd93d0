package worker

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// runRefusedPush fails the first attempts of a push with refusals. It reports for each attempt whether its worker was exclusive.
func runRefusedPush(ctx context.Context, pool *Pool, refusals ...error) (isExclusive []bool, err error) {
	request := &actorapi.PrepareRequest{Repo: newForkState()}
	used, err := pool.runAttempts(ctx, pool.chooseRoute(request.Repo.ID, actorapi.Prepare.GetID(), request), func(worker *process) error {
		if isExclusive = append(isExclusive, worker.isExclusive); len(isExclusive) > len(refusals) {
			return nil
		}
		return status.Convert(refusals[len(isExclusive)-1]) // The transport returns a copy.
	})
	used.end(true)
	return isExclusive, err
}

func TestCall_repeatsAPushOnceInTheSharedWorkerAfterARefusalByTheLimiter(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	for _, test := range []struct {
		refusals            []error
		expectedIsExclusive []bool
	}{
		{[]error{errElastic}, []bool{false, false}},
		{[]error{errElastic, errElastic}, []bool{false, false, true}},
		{[]error{budget.ErrOverLimit}, []bool{false, true}},
	} {
		isExclusive, err := runRefusedPush(t.Context(), pool, test.refusals...)
		require.NoError(t, err)
		require.Equal(t, test.expectedIsExclusive, isExclusive, "refusals %v", test.refusals)
		heldCount, _ := pool.queues.write.GetUsage()
		require.Zero(t, heldCount)
	}
}

func TestCall_repeatsARefusedPushOnlyWithAPermitOfTheWriteQueue(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 1, 0)}, nil)
	pool.queues.write = scheduler.NewQueue(scheduler.Config{Capacity: 1})
	permit := pool.queues.write.TryAcquire(scheduler.Request{})
	defer permit.Release()
	isExclusive, err := runRefusedPush(t.Context(), pool, errElastic)
	require.Equal(t, status.Overloaded, status.GetCode(err))
	require.Equal(t, []bool{false}, isExclusive)
}
