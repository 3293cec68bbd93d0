package worker

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// An exclusive worker drops by lowPriority after lowPriorityDelay, or at once if other calls wait
	// or small pushes are frequent. That cannot be undone without privileges, so it is replaced afterwards.
	lowPriorityDelay = 500 * time.Millisecond
	// lowPriority is the difference of nice values that gives a tenth of the node's CPU weight.
	lowPriority = 10
)

// lowerPriority applies to every thread, and later threads inherit it. A failure costs only latency.
func (p *process) lowerPriority() {
	if !p.isConnected() || p.hasLowPriority.Swap(true) {
		return
	}
	weight, _ := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid()) // It is 20 minus the nice value.
	threads, _ := procfs.AllThreads(p.getPID())
	for _, thread := range threads {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, 20-weight+lowPriority)
	}
}
