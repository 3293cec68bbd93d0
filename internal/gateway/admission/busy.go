package admission

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/scheduler"
)

const (
	// While the others are slow and the processors contended, busy repositories together keep one in slotsPerBusySlot of the slots in use.
	slotsPerBusySlot = 16
	// minIdleBusySlots is the capacity that the first busy repositories find.
	minIdleBusySlots = 4
	// A request that holds the throttle for busyQuantum is waiting in a queue of its owner.
	busyQuantum = 250 * time.Millisecond
	// The processors are contended while they are idle for less than minIdleFraction of the time.
	minIdleFraction = 0.1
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
	config := scheduler.Config{Name: "busy", Capacity: maxSlots, MaxWaiting: maxBacklog, Timeout: time.Minute, Quantum: busyQuantum}
	return scheduler.NewThrottle(scheduler.NewUsageMeter(), config, (&busyController{slots: slots, isContended: isContended}).computeCapacity)
}

// computeCapacity always leaves a part of the slots to the others, which then wait in no backlog.
func (c *busyController) computeCapacity(window scheduler.ThrottleWindow) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := max(c.slots.GetCapacity()*7/8, 1)
	// Reading in each window of a flood keeps the meter's interval short.
	isContended := window.IsMixed && window.IsFlooded() && c.isContended()
	switch heldSlots, _ := c.slots.GetUsage(); {
	case !window.IsMixed:
		return limit
	case !window.IsFlooded():
		return min(window.UsualCount+minIdleBusySlots, limit)
	case window.IsSlow && isContended:
		return min(max(min(window.Capacity, window.HeldUnits)/2, heldSlots/slotsPerBusySlot, 1), limit)
	default:
		return min(min(window.Capacity, window.HeldUnits+minIdleBusySlots)*5/4+1, limit)
	}
}

// contentionMeter reads the idle time of the processors, and the runtime's scheduling delay. That delay
// shows a container's quota, but not the workers that keep the node's threads from the processors.
type contentionMeter struct {
	goroutines                delayMeter
	idleSeconds, totalSeconds float64
}

func (m *contentionMeter) isContended() bool {
	previous := *m
	m.idleSeconds, m.totalSeconds = readProcessorTimes()
	return m.goroutines.readMean() > maxSchedulingDelay || m.idleSeconds-previous.idleSeconds < minIdleFraction*(m.totalSeconds-previous.totalSeconds)
}

// readProcessorTimes sums the processors that this process may use. A failure gives 0.
func readProcessorTimes() (idleSeconds, totalSeconds float64) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	statistics, _ := files.Stat()
	for index, times := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			idleSeconds += times.Idle + times.Iowait + times.Nice // Work of low priority yields at once.
			totalSeconds += times.Idle + times.Iowait + times.Nice + times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	return idleSeconds, totalSeconds
}
