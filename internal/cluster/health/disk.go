package health

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/wait"
)

const (
	probeFileName     = "probe"
	probeBytes        = 4096
	diskProbeInterval = 2 * tickInterval
)

// StartDiskProbe measures the stall of the file system that holds directory. It writes, syncs and
// reads a file there, repeatedly until ctx ends.
func StartDiskProbe(ctx context.Context, directory string) *Probe {
	return startProbe(ctx, diskProbeInterval, func() {
		retryDeviceFailures(ctx, func() error { return rewriteFile(filepath.Join(directory, probeFileName)) })
	})
}

// StartFailureProbe measures for how long check has been failing. Unlike in StartDiskProbe, a slow success is no stall.
func StartFailureProbe(ctx context.Context, check func() error) *Probe {
	probe := &Probe{}
	go func() {
		for wait.Sleep(ctx, wait.GetAlignedDelay(diskProbeInterval)) {
			if isDeviceFailure(check()) {
				probe.runOperation(ctx, func() { retryDeviceFailures(ctx, check) })
			}
		}
	}()
	return probe
}

// retryDeviceFailures makes a failure last, as a stall, until operation succeeds. A full disk can still be read.
func retryDeviceFailures(ctx context.Context, operation func() error) {
	for isDeviceFailure(operation()) {
		if !wait.Sleep(ctx, diskProbeInterval) {
			return
		}
	}
}

func isDeviceFailure(err error) bool {
	shortages := []error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE, unix.ENOMEM}
	if err != nil {
		slog.Debug("disk probe failed", "error", err)
	}
	return err != nil && !slices.ContainsFunc(shortages, func(shortage error) bool { return errors.Is(err, shortage) })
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
	fadviseErr := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	_, readErr := file.ReadAt(block, 0)
	return errors.Join(writeErr, fadviseErr, readErr, file.Close())
}
