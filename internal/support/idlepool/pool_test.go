package idlepool

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runTogether returns once count tasks have run at the same time. synctest fails a test that leaves a goroutine behind.
func runTogether(pool *Pool[chan struct{}], count int) {
	release := make(chan struct{})
	for range count {
		pool.Go(release)
	}
	synctest.Wait()
	close(release)
	synctest.Wait()
}

func listIdle(pool *Pool[chan struct{}]) []chan chan struct{} {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return slices.Clone(pool.idle)
}

func waitForRelease(release chan struct{}) { <-release }

func TestPool_stopsOnlyUnusedGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(waitForRelease)
		runTogether(pool, 2)
		used := listIdle(pool)[1]
		for range 3 {
			time.Sleep(trimInterval) // The time is virtual.
			synctest.Wait()
			runTogether(pool, 1)
		}
		require.Equal(t, []chan chan struct{}{used}, listIdle(pool))

		time.Sleep(2 * trimInterval)
		synctest.Wait()
		require.Empty(t, listIdle(pool))
		require.False(t, pool.isTrimScheduled)
	})
}

func TestPool_Go_keepsNoGoroutineIfFullOrClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(waitForRelease)
		runTogether(pool, maxIdleCount+1)
		require.Len(t, listIdle(pool), maxIdleCount)
		pool.Close()
		runTogether(pool, 1)
		require.Empty(t, listIdle(pool))
	})
}
