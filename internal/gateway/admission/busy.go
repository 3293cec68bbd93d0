package admission

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/scheduler"
)

const (
	// A stall makes many ordinary repositories busy for a moment. A slot for every sharesPerBusySlot lets them catch up.
	sharesPerBusySlot = 4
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
}

func newThrottle(slots *scheduler.Queue, isContended func() bool) *scheduler.Throttle {
	config := scheduler.Config{Name: "busy", Capacity: maxSlots, MaxWaiting: maxBacklog, Timeout: time.Minute, Quantum: busyQuantum}
	return scheduler.NewThrottle(scheduler.NewUsageMeter(), config, (&busyController{slots: slots, isContended: isContended}).computeLimits)
}

// computeLimits always leaves a part of the slots to the others, which then wait in no backlog.
func (c *busyController) computeLimits(window scheduler.ThrottleWindow) (limits scheduler.ThrottleLimits) {
	minCapacity := max(window.WaitingShareCount/sharesPerBusySlot, 1)
	// Reading in each window of a flood keeps the meter's interval short.
	switch isContended := window.IsMixed && window.IsFlooded && c.isContended(); {
	case !window.IsMixed:
		limits.Capacity = maxSlots
	case !window.IsFlooded:
		limits.Capacity = window.UsualCount + minIdleBusySlots
	case window.IsSlow && isContended:
		limits.Capacity, limits.IsPausing = min(window.Capacity, window.HeldUnits)/2, window.Capacity <= minCapacity
	case window.HasPause:
		limits.Capacity, limits.IsPausing = window.Capacity, true
	default:
		limits.Capacity = min(window.Capacity, window.HeldUnits+minIdleBusySlots)*5/4 + 1
	}
	limits.Capacity = max(min(max(limits.Capacity, minCapacity), c.slots.GetCapacity()*7/8), 1)
	return limits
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
