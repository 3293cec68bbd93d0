package worker

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// An exclusive worker drops to lowPriority after lowPriorityDelay. That cannot be undone
	// without privileges, so the delay lets the workers of short calls be reused.
	lowPriorityDelay = 500 * time.Millisecond
	// lowPriority is the nice value with a tenth of the default CPU weight.
	lowPriority = 10
)

// lowerPriority applies to every thread, and later threads inherit it. A failure costs only latency.
func (p *process) lowerPriority() {
	if !p.isConnected() {
		return
	}
	threads, _ := procfs.AllThreads(p.getPID())
	for _, thread := range threads {
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, lowPriority)
	}
}
