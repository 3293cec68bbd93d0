package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker"
)

// cpuSampleInterval is the period over which the status reports the use of CPU.
const cpuSampleInterval = 16 * wait.IdlePeriod

// cpuMeter measures the CPU time of the node and its workers.
type cpuMeter struct{ usedMillicores atomic.Int64 }

func (m *cpuMeter) run(ctx context.Context) {
	previousTime, previousSeconds := time.Now(), readCPUSeconds()
	for wait.Sleep(ctx, wait.GetAlignedDelay(cpuSampleInterval)) {
		// The first delay can be much shorter than a tick of the kernel's accounting.
		if elapsed := time.Since(previousTime); elapsed >= time.Second {
			seconds := readCPUSeconds()
			m.usedMillicores.Store(int64(1000 * (seconds - previousSeconds) / elapsed.Seconds()))
			previousTime, previousSeconds = previousTime.Add(elapsed), seconds
		}
	}
}

func readCPUSeconds() float64 {
	var own unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &own) // It fails only for invalid arguments.
	return time.Duration(own.Utime.Nano()+own.Stime.Nano()).Seconds() + worker.ReadCPUSeconds()
}

// startResourceSampling returns the value of placement.Config.SampleResources.
func (n *node) startResourceSampling() func() placement.Resources {
	ctx, cancel := context.WithCancel(context.Background())
	meter := new(cpuMeter)
	go meter.run(ctx)
	n.addCloser(cancel)
	return func() placement.Resources {
		var disk unix.Statfs_t
		_ = unix.Statfs(n.config.DataDirectory, &disk) // After a failure both sizes are 0.
		return placement.Resources{
			DiskFreeBytes: int64(disk.Bavail) * disk.Bsize, DiskTotalBytes: int64(disk.Blocks) * disk.Bsize,
			CPUCount: threads.GetLimit(), UsedMillicores: meter.usedMillicores.Load(),
		}
	}
}
