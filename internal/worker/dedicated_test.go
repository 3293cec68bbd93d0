package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/scheduler"
)

// startTwoDedicatedWorkers returns a function that holds a lease until the test ends.
func startTwoDedicatedWorkers(t *testing.T) (acquireLease func(name string, isLong bool, timeout time.Duration) error) {
	pool := startPool(t, Config{Counts: ComputeCounts(testMemoryBytes, 2, 2, 1), ActorsPerWorker: 1}, nil)
	return func(name string, isLong bool, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		acquired, err := pool.dedicated.acquireLease(ctx, route{repo: model.NewRepoID(1), key: scheduler.NewKey(name), isLong: isLong})
		if err == nil {
			t.Cleanup(func() { acquired.end(true) })
		}
		return err
	}
}

func TestDedicatedWorkers_keepAWorkerForShortCalls(t *testing.T) {
	acquireLease := startTwoDedicatedWorkers(t)
	require.NoError(t, acquireLease("downloads/first", true, time.Minute))
	require.Error(t, acquireLease("downloads/second", true, 100*time.Millisecond))
	require.NoError(t, acquireLease("pushes/small", false, time.Minute))
}

func TestDedicatedWorkers_keepAWorkerForTheDownloadsOfAnotherNamespace(t *testing.T) {
	prerequisite.SkipIfShort(t)
	acquireLease := startTwoDedicatedWorkers(t)
	require.NoError(t, acquireLease("downloads/first", true, time.Minute))
	err := acquireLease("other/small", true, time.Second)
	knownbug.ExpectFailure(t, "with one actor for each worker, downloads delay those of other namespaces", func(t require.TestingT) { require.NoError(t, err) })
}
