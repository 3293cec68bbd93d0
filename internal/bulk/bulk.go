// Package bulk keeps the copying and hashing of large transfers from delaying small operations.
//
// The Go scheduler has no priorities. It lets a goroutine run for 10 ms, and while every
// processor is busy it polls the network only every 10 ms. A small push would pay both at
// each of its network hops. So all bulk work of a process shares GOMAXPROCS-1 slots, which
// leaves one processor to poll the network. See journal/bulk-priority.md.
package bulk

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// timeSlice is how long a Slot is held before Acquire passes it to a waiting goroutine.
const timeSlice = time.Millisecond

// getSemaphore is first called after the node has set GOMAXPROCS.
var getSemaphore = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))
})

// Slot is the right to do bulk work. Its holder must release it before it waits for the
// network or for another goroutine. The zero value is not held. A nil Slot limits nothing.
type Slot struct {
	isHeld     atomic.Bool
	acquiredAt time.Time
}

// Acquire precedes each step of bulk work. Waiters are served in FIFO order.
// Only one goroutine at a time may call it on a Slot.
func (s *Slot) Acquire() {
	if s == nil || s.isHeld.Load() && time.Since(s.acquiredAt) < timeSlice {
		return
	}
	s.Release()
	getSemaphore() <- struct{}{}
	s.acquiredAt = time.Now()
	s.isHeld.Store(true)
}

// Release frees the slot if it is held. Any goroutine may call it.
func (s *Slot) Release() {
	if s != nil && s.isHeld.CompareAndSwap(true, false) {
		<-getSemaphore()
	}
}

// Writer is implemented by a writer that releases a Slot before it blocks, so that its
// caller may hold that Slot during a write.
type Writer interface {
	GetBulkSlot() *Slot
}

// FindSlot returns the Slot of writer, or nil if that is not a Writer.
func FindSlot(writer any) *Slot {
	if owner, ok := writer.(Writer); ok {
		return owner.GetBulkSlot()
	}
	return nil
}
