package limiter

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSlot_Acquire_boundsConcurrentHolders(t *testing.T) {
	var holderCount atomic.Int64
	var group sync.WaitGroup
	for range 4 * int(Get().countStreamSlots()) {
		group.Go(func() {
			var slot Slot
			for range 100 {
				slot.Acquire(1)
				assert.LessOrEqual(t, int(holderCount.Add(1)), int(Get().countStreamSlots()))
				runtime.Gosched()
				holderCount.Add(-1)
				slot.Release()
				slot.Release()
			}
		})
	}
	group.Wait()
	assertIdle(t)
}

// No goroutine calls Release until all have held a slot, so the test ends only if slots rotate.
func TestSlot_Acquire_yieldsAfterTimeSlice(t *testing.T) {
	goroutineCount := int64(2 * int(Get().countStreamSlots()))
	var startedCount atomic.Int64
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			var slot Slot
			defer slot.Release()
			slot.Acquire(1)
			for startedCount.Add(1); startedCount.Load() < goroutineCount; {
				slot.Acquire(1)
			}
		})
	}
	group.Wait()
	assertIdle(t)
}

func assertIdle(t *testing.T) {
	heldCount, _ := Get().streamSlots.GetUsage()
	assert.Zero(t, heldCount)
}
