package health

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/failpoint"
	"gitfleet/internal/wait"
)

const (
	probeFileName = "probe"
	probeBytes    = 4096
	probeInterval = 500 * time.Millisecond
)

// DiskProbe measures the stall of the file system that holds a directory.
type DiskProbe struct{ stallTicks atomic.Int64 }

// StartDiskProbe writes, syncs and reads a file in directory, repeatedly until ctx ends.
func StartDiskProbe(ctx context.Context, directory string) *DiskProbe {
	probe := &DiskProbe{}
	go func() {
		for wait.Sleep(ctx, probeInterval) {
			probe.runProbe(ctx, filepath.Join(directory, probeFileName))
		}
	}()
	return probe
}

// GetStall returns how long the running probe has taken, or 0.
func (p *DiskProbe) GetStall() time.Duration {
	return time.Duration(p.stallTicks.Load()) * tickInterval
}

func (p *DiskProbe) runProbe(ctx context.Context, path string) {
	defer p.stallTicks.Store(0)
	running, endProbe := context.WithCancel(ctx)
	go func() {
		err := rewriteFile(path)
		endProbe()
		// An error is progress: a full disk can still be read, and the log handles a failed one.
		if err != nil {
			slog.Debug("disk probe failed", "error", err)
		}
	}()
	for wait.Sleep(running, tickInterval) {
		p.stallTicks.Add(1)
	}
}

// rewriteFile reaches the device with a write and with a read.
func rewriteFile(path string) error {
	failpoint.WaitIfHeld(failpoint.DiskProbe)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	block := make([]byte, probeBytes)
	_, writeErr := file.WriteAt(block, 0)
	adviceErr := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	_, readErr := file.ReadAt(block, 0)
	return errors.Join(writeErr, adviceErr, readErr, file.Close())
}
