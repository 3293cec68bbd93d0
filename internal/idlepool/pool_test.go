package idlepool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type member struct{ stopCount atomic.Int64 }

func (m *member) Stop() { m.stopCount.Add(1) }

func TestPool_stopsOnlyUnusedMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool[*member]
		unused, used := new(member), new(member)
		pool.Put(unused)
		pool.Put(used)
		for range 3 {
			time.Sleep(trimInterval) // The time is virtual.
			synctest.Wait()
			taken, _ := pool.Take()
			require.Same(t, used, taken)
			pool.Put(used)
		}
		require.Equal(t, []int64{1, 0}, []int64{unused.stopCount.Load(), used.stopCount.Load()})

		time.Sleep(2 * trimInterval)
		synctest.Wait()
		_, found := pool.Take()
		require.False(t, found || pool.isTrimScheduled)
		require.EqualValues(t, 1, used.stopCount.Load())
	})
}

func TestPool_Put_stopsMemberIfFullOrClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool[*member]
		shared := new(member)
		for range maxIdleCount + 1 {
			pool.Put(shared)
		}
		require.EqualValues(t, 1, shared.stopCount.Load())
		pool.Close()
		pool.Put(shared)
		require.EqualValues(t, maxIdleCount+2, shared.stopCount.Load())
	})
}
