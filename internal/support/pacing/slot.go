// Package pacing keeps the copying and hashing of large transfers from delaying small operations.
//
// The Go scheduler has no priorities. It lets a goroutine run for 10 ms, and while every
// processor is busy it polls the network only every 10 ms. A small push would pay both at
// each of its network hops. So all transfer work of a process shares GOMAXPROCS-1 slots, which
// leaves one processor to poll the network. See journal/clone-pacing.md.
package pacing

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
)

const (
	// timeSlice is how long a Slot is held before Acquire passes it to a waiting goroutine.
	timeSlice = time.Millisecond
	// After shortSliceCount slices a transfer is long. Short ones then get every other turn.
	shortSliceCount = 16
	// maxSlicePause bounds the wait of a short transfer behind a long one that pauses.
	maxSlicePause = 8 * timeSlice
)

func countSlots() int64 { return int64(max(runtime.GOMAXPROCS(0)-1, 1)) }

// getQueue is first called after the node has set GOMAXPROCS.
var getQueue = sync.OnceValue(func() *scheduler.Queue {
	return scheduler.NewQueue(scheduler.Config{Name: "bulk", Capacity: countSlots(), LongCapacity: countSlots(), MaxWaiting: scheduler.Unlimited})
})

// Slot is the right to do transfer work. Its holder must release it before it waits for the
// network or for another goroutine. The zero value is not held. A nil Slot limits nothing.
type Slot struct {
	// permit is nil while the slot is not held.
	permit     atomic.Pointer[scheduler.Permit]
	key        scheduler.Key
	sliceCount int
	acquiredAt time.Time
}

// BeginTransfer names the repository whose share the following calls of Acquire use.
func (s *Slot) BeginTransfer(key scheduler.Key) {
	if s != nil {
		s.key, s.sliceCount = key, 0
	}
}

// Acquire precedes each step of transfer work. Only one goroutine at a time may call it on a Slot.
func (s *Slot) Acquire() {
	if s == nil || s.permit.Load() != nil && time.Since(s.acquiredAt) < timeSlice {
		return
	}
	if s.permit.Load() != nil && s.sliceCount > shortSliceCount {
		time.Sleep(Writes.ComputePause(s.acquiredAt, maxSlicePause))
	}
	s.Release()
	s.sliceCount++
	// The queue refuses nothing.
	permit, _ := getQueue().Acquire(context.Background(), scheduler.Request{Key: s.key, IsLong: s.sliceCount > shortSliceCount})
	s.acquiredAt = time.Now()
	s.permit.Store(&permit)
}

// Release frees the slot if it is held. Any goroutine may call it.
func (s *Slot) Release() {
	if s == nil {
		return
	}
	if permit := s.permit.Swap(nil); permit != nil {
		permit.Release()
	}
}

// Writer is implemented by a writer that releases a Slot before it blocks, so that its
// caller may hold that Slot during a write.
type Writer interface {
	GetPacingSlot() *Slot
}

// FindSlot returns the Slot of writer, or nil if that is not a Writer.
func FindSlot(writer any) *Slot {
	if owner, ok := writer.(Writer); ok {
		return owner.GetPacingSlot()
	}
	return nil
}
