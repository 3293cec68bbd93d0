package worker

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actor"
	"gitfleet/internal/worker/actorapi"
)

// readCPUTime returns the CPU time of a process, or 0 if it has exited. pid 0 is this process.
func readCPUTime(pid int) time.Duration {
	clock := ^pid<<3 | 2 // This is the id that clock_getcpuclockid(3) computes.
	var value unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}

// callRunner runs one call in a worker.
type callRunner func(ctx context.Context, run func(context.Context) error) error

// newMeteredRunner returns the runner of a shared worker, which tells node the cost of each call that
// is not cheap. The node measures an exclusive worker itself.
//
// The process's CPU time includes that of other calls if this one blocks or runs beside them, so
// what the call has charged to its quota bounds the cost.
func newMeteredRunner(host *actor.Host, node *transport.Conn) callRunner {
	return func(ctx context.Context, run func(context.Context) error) error {
		var report costReport
		err := host.RunCall(ctx, func(ctx context.Context) error {
			start := readCPUTime(0)
			err := run(ctx)
			if maxCost := quota.FromContext(ctx).EstimateMaxCost(); !limiter.IsCheap(maxCost) {
				key := actor.GetRequester(ctx)
				report = costReport{key.Namespace, key.Family, key.Repository, min(readCPUTime(0)-start, maxCost)}
			}
			return err
		})
		if !limiter.IsCheap(report.Cost) && report.Repository != 0 {
			_, _ = chargeMethod.Call(context.WithoutCancel(ctx), node, new(report)) // It fails only if the node has exited.
		}
		return err
	}
}

func chargeCall(_ context.Context, report *costReport) (*actorapi.Empty, error) {
	limiter.Get().ChargeWork(scheduler.Key{Namespace: report.Namespace, Family: report.Family, Repository: report.Repository}, report.Cost)
	return nil, nil
}
