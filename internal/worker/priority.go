package worker

import (
	"context"
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/wait"
)

const (
	// An exclusive worker drops by lowPriority after lowPriorityDelay, or at once if other calls wait
	// or small requests are frequent. That cannot be undone without privileges, so it is replaced afterwards.
	lowPriorityDelay = 500 * time.Millisecond
	// lowPriority is the difference of nice values that gives a tenth of the node's CPU weight.
	lowPriority  = 10
	maxNiceValue = 19
)

// beginCallPriority sets the priority of an exclusive worker for one call. The caller calls end.
func (p *process) beginCallPriority(isElastic, hasBacklog bool) (end func()) {
	// A stream of short calls takes as much CPU time as a long one.
	if hasBacklog || limiter.Get().HasInteractiveWork() {
		p.lowerPriority()
	}
	timer, stopIdlePolicy := time.AfterFunc(lowPriorityDelay, p.lowerPriority), func() {}
	if isElastic && canLeaveIdlePolicy() {
		stopIdlePolicy = p.useIdlePolicy()
	}
	return func() {
		stopIdlePolicy()
		if !timer.Stop() {
			p.lowerPriority() // The timer's call may not have begun.
		}
	}
}

func (p *process) lowerPriority() {
	if !p.hasLowPriority.Swap(true) {
		p.setPolicy(unix.SCHED_NORMAL)
	}
}

var getLowNiceValue = sync.OnceValue(func() int {
	weight, _ := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid()) // It is 20 minus the nice value.
	return min(20-weight+lowPriority, maxNiceValue)
})

// setPolicy gives every thread the policy and low priority, and later threads inherit them. A failure costs only latency.
func (p *process) setPolicy(policy uint32) {
	if !p.isConnected() {
		return
	}
	threads, _ := procfs.AllThreads(p.getPID())
	for _, thread := range threads {
		_ = setPolicy(thread.PID, policy, getLowNiceValue())
	}
}

// canLeaveIdlePolicy reports whether this process has CAP_SYS_NICE or a sufficient RLIMIT_NICE.
var canLeaveIdlePolicy = sync.OnceValue(func() bool {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		// Returning to a nice value needs the same privilege, and this thread cannot be starved meanwhile.
		nice := min(getLowNiceValue(), maxNiceValue-1)
		result <- errors.Join(setPolicy(unix.Gettid(), unix.SCHED_NORMAL, nice+1), setPolicy(unix.Gettid(), unix.SCHED_NORMAL, nice))
	}()
	return <-result == nil
})

func setPolicy(threadID int, policy uint32, nice int) error {
	return unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: policy, Nice: int32(nice)}, 0)
}

// useIdlePolicy runs the worker only on CPUs that nothing else needs while the node has small requests, also if
// those begin later, until stop is called. A thread
// with a lower nice value still waits for the end of the worker's time slice, but not for that of
// one with SCHED_IDLE. So that a saturated machine does not starve the call, an interval without
// progress is followed by one at low priority.
func (p *process) useIdlePolicy() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for isStarved, wasIdle := false, false; ; {
			isStopped := ctx.Err() != nil
			isIdle := !isStopped && !isStarved && limiter.Get().HasInteractiveWork()
			if isIdle {
				p.lowerPriority()
				p.setPolicy(unix.SCHED_IDLE)
			} else if wasIdle {
				p.setPolicy(unix.SCHED_NORMAL)
			}
			if isStopped {
				return
			}
			initialCPUTime := threads.ReadCPUTime(p.getPID())
			wait.Sleep(ctx, sampleInterval)
			isStarved, wasIdle = limiter.IsStarved(threads.ReadCPUTime(p.getPID())-initialCPUTime, sampleInterval), isIdle
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
