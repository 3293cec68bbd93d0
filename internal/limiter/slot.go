package limiter

import (
	"context"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/threads"
)

// EstimatePrepaidCost returns the part of the cost of sending a pack that its owner charges before the
// response begins. The gateway charges the rest as it sends the pack.
func EstimatePrepaidCost(packBytes int64) time.Duration {
	return min(EstimateStreamCost(packBytes), maxAddedDelay)
}

// Slot is the right to copy and hash the bytes of a long stream.
//
// The Go scheduler has no priorities. It lets a goroutine run for 10 ms, and while every processor is
// busy it polls the network only every 10 ms. A small push would pay both at each of its network hops.
// So all streams of a process share GOMAXPROCS-1 slots. See journal/design/clone-pacing.md.
//
// Its holder must release it before it waits for the network or for another goroutine. The zero
// value is not held. A nil Slot limits nothing.
type Slot struct {
	// permit is nil while the slot is not held.
	permit     atomic.Pointer[scheduler.Permit]
	key        scheduler.Key
	acquiredAt time.Time
	// cost is that of the stream so far, and chargedCost the part that this slot has waited for.
	cost, chargedCost time.Duration
	// isUnpaid is set if no owner has charged EstimatePrepaidCost for the stream.
	isUnpaid bool
}

func (l *Limiter) countStreamSlots() int64 { return max(l.cpuCount-1, 1) }

// BeginTransfer names the repository that the following calls of Acquire are charged to.
func (s *Slot) BeginTransfer(name string) {
	if s != nil {
		s.key, s.cost, s.chargedCost, s.isUnpaid = Get().addFamily(scheduler.NewKey(name)), 0, 0, false
	}
}

// BeginUnpaidTransfer is BeginTransfer for a stream that no owner has charged. All but its first quantum is elastic.
func (s *Slot) BeginUnpaidTransfer(name string) {
	if s.BeginTransfer(name); s != nil {
		s.isUnpaid = true
	}
}

// getExemptCost returns the cost of the beginning of the stream, for which Acquire does not wait.
func (s *Slot) getExemptCost() time.Duration {
	if s.isUnpaid {
		return quantum
	}
	return maxAddedDelay
}

// Acquire precedes the work on each byteCount bytes. Only one goroutine at a time may call it on a Slot.
func (s *Slot) Acquire(byteCount int) {
	if s == nil {
		return
	}
	s.cost += EstimateStreamCost(int64(byteCount))
	if s.permit.Load() != nil && time.Since(s.acquiredAt) < quantum {
		return
	}
	s.Release()
	unpaidCost := s.cost - s.chargedCost - s.getExemptCost()
	if unpaidCost > 0 {
		// A response that has begun is not refused, and does not wait behind those of its family that have not.
		_ = Get().WaitForCPU(context.Background(), scheduler.Key{Namespace: s.key.Namespace, Repository: getFamilyID(s.key) + 1}, unpaidCost)
		s.chargedCost += unpaidCost
	}
	permit, _ := Get().streamSlots.Acquire(context.Background(), scheduler.Request{Key: s.key, IsLong: s.chargedCost > 0}) // The queue refuses nothing.
	if s.cost > quantum {
		threads.RequestAll()
	}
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
	GetStreamSlot() *Slot
}

// FindSlot returns the Slot of writer, or nil if that is not a Writer.
func FindSlot(writer any) *Slot {
	if owner, ok := writer.(Writer); ok {
		return owner.GetStreamSlot()
	}
	return nil
}
