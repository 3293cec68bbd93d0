package limiter

import (
	"runtime/metrics"
	"time"

	"gitfleet/internal/support/threads"
)

// The slots of a gateway exist to keep the run queue short, but a request also holds one while it waits for the network,
// a disk or a slow owner. If the run queue is short anyway, the holders wait like that. So it is sampled while requests
// wait for a slot, and each short sample admits more of them. See journal/design/work-conserving-slots.md.

// isRunQueueShort allows one runnable goroutine for each processor. The timer of an idle
// processor mostly fires late, together with the next message, and would rarely find none.
func isRunQueueShort() bool {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64() <= uint64(threads.GetLimit())
}

// startIdleTimer samples the processors once each quantum, until no request waits for Slots.
func (l *Limiter) startIdleTimer() {
	if l.hasIdleTimer.Load() || l.hasIdleTimer.Swap(true) {
		return
	}
	time.AfterFunc(quantum, func() {
		if l.isIdle() {
			l.Slots.ExemptOldest(l.getMinSlots())
		}
		l.hasIdleTimer.Store(false)
		if _, waitingCount := l.Slots.GetUsage(); waitingCount > 0 {
			l.startIdleTimer()
		}
	})
}
