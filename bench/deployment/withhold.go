package deployment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// meanWithholdPeriod is about the time slice of a busy host. Each period is random, so that no timer of a node stays in phase with it.
const meanWithholdPeriod = 10 * time.Millisecond

// WithholdCPUs leaves the node only the fraction speed of each of its CPUs until ctx ends, as a host does
// with a virtual machine. It runs real-time threads on those CPUs, which needs CAP_SYS_NICE.
func (n *Node) WithholdCPUs(ctx context.Context, speed float64) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(n.PID, &allowed); err != nil {
		return fmt.Errorf("read the CPUs of node %s: %w", n.ID, err)
	}
	threads, ctx := errgroup.WithContext(ctx)
	for cpu := 0; allowed.Count() > 0; cpu++ {
		if allowed.IsSet(cpu) {
			allowed.Clear(cpu)
			threads.Go(func() error { return withholdCPU(ctx, cpu, speed) })
		}
	}
	return threads.Wait()
}

func withholdCPU(ctx context.Context, cpu int, speed float64) error {
	runtime.LockOSThread() // The thread ends with this goroutine.
	var only unix.CPUSet
	only.Set(cpu)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return fmt.Errorf("run a thread on CPU %d: %w", cpu, err)
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		return fmt.Errorf("give a thread the policy SCHED_FIFO: %w", err)
	}
	for ctx.Err() == nil {
		period := float64(meanWithholdPeriod/2 + rand.N(meanWithholdPeriod))
		for end := time.Now().Add(time.Duration(period * (1 - speed))); time.Now().Before(end); {
			continue
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(period*speed))), nil) // A signal only shortens one period.
	}
	return nil
}
