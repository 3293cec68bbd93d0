package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

func TestExclusiveWorkers_reserveWorkersWithinMaxCount(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(0, 2, 0, 0)}, nil)
	runCall := func(requested affinity) int {
		acquired, err := pool.exclusive.acquireLease(t.Context(), route{queue: pool.queues.fetch, affinity: requested})
		require.NoError(t, err)
		defer acquired.end(true)
		return acquired.process.getPID()
	}
	movedPIDs := map[uint64]int{}
	for key := uint64(1); key <= 3; key++ {
		movedPIDs[key] = runCall(affinity{key: key, isMoved: true})
	}
	for key := range uint64(20) {
		runCall(affinity{key: key})
	}
	for key, pid := range movedPIDs {
		require.Equal(t, pid, runCall(affinity{key: key, isMoved: true}))
	}
	for key := range uint64(3 * exclusiveQueueCount) {
		runCall(affinity{key: key, isMoved: true})
	}
	require.Eventually(t, func() bool { return len(pool.supervisor.listProcesses()) == 1+exclusiveQueueCount }, time.Minute, time.Millisecond)
}

func TestCall_nestedCallsFinishWithLeastMemory(t *testing.T) {
	pool := startPool(t, Config{Counts: ComputeCounts(0, 2, 0, 0)}, func(ctx context.Context, pool *Pool) {
		_, _ = CallExclusive(ctx, pool, model.RepoID{}, actorapi.ExportLayer, &model.LayerID{Seq: 1, EffectID: 1})
	})
	var calls errgroup.Group
	for range 50 {
		calls.Go(func() error {
			state := newForkState()
			_, err := CallExclusive(t.Context(), pool, state.ID, actorapi.ListRefs, &actorapi.ListRefsRequest{Repo: state})
			return err
		})
	}
	require.NoError(t, calls.Wait())
}
