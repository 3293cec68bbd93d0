package admission

import (
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"gitfleet/internal/scheduler"
)

const (
	// While the others are slow and the processors contended, busy repositories together keep one in slotsPerBusySlot of the slots in use.
	slotsPerBusySlot = 16
	// minIdleBusySlots is the capacity that the first busy repositories find.
	minIdleBusySlots = 4
	// A request that holds the throttle for busyQuantum is waiting in a queue of its owner.
	busyQuantum = 250 * time.Millisecond
	// The processors are contended if the node's threads wait for maxWaitRatio times as long as they run.
	maxWaitRatio = 0.7
)

// busyController sizes the throttle of a gateway. Busy repositories get the processor time that
// the others do not use. See journal/busy-repositories.md.
type busyController struct {
	// slots is the queue whose slots the throttled requests take next.
	slots *scheduler.Queue
	// isContended reports whether work has waited for a processor since its last call.
	isContended func() bool
	mutex       sync.Mutex
}

func newThrottle(slots *scheduler.Queue, isContended func() bool) *scheduler.Throttle {
	config := scheduler.Config{Name: "busy", Capacity: maxSlots, MaxWaiting: maxBacklog, Timeout: 30 * time.Second, Quantum: busyQuantum}
	return scheduler.NewThrottle(scheduler.NewUsageMeter(), config, (&busyController{slots: slots, isContended: isContended}).computeCapacity)
}

// computeCapacity always leaves a part of the slots to the others, which then wait in no backlog.
func (c *busyController) computeCapacity(window scheduler.ThrottleWindow) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := max(c.slots.GetCapacity()*7/8, 1)
	switch heldSlots, _ := c.slots.GetUsage(); {
	case !window.IsMixed:
		return limit
	case window.HeldUnits > 0 && window.IsSlow && c.isContended():
		return min(max(min(window.Capacity, window.HeldUnits)/2, heldSlots/slotsPerBusySlot, 1), limit)
	default:
		// Capacity that has not been used is no evidence that the node can serve it.
		return min(window.Capacity*5/4+1, 2*window.HeldUnits+minIdleBusySlots, limit)
	}
}

// contentionMeter reads both run queues that a request passes. The runtime's does not show the
// time for which the workers keep the node's threads from the processors.
type contentionMeter struct {
	goroutines                             delayMeter
	runningNanoseconds, waitingNanoseconds int64
}

func (m *contentionMeter) isContended() bool {
	previous := *m
	m.runningNanoseconds, m.waitingNanoseconds = 0, 0
	threads, _ := procfs.AllThreads(os.Getpid()) // Without these statistics, only the runtime's delay counts.
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		m.runningNanoseconds += int64(statistics.RunningNanoseconds)
		m.waitingNanoseconds += int64(statistics.WaitingNanoseconds)
	}
	waited, ran := m.waitingNanoseconds-previous.waitingNanoseconds, m.runningNanoseconds-previous.runningNanoseconds
	return m.goroutines.readMean() > maxSchedulingDelay || float64(waited) > maxWaitRatio*float64(ran)
}
