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
	// recoveryCheckCount successes in a row end a failure of RunFailureProbe, so that intermittent errors count as one.
	recoveryCheckCount = 8
)

// StartDiskProbe measures the stall of the file system that holds directory. It writes, syncs and
// reads a file there, repeatedly until ctx ends.
func StartDiskProbe(ctx context.Context, directory string) *Probe {
	return startProbe(ctx, diskProbeInterval, func() {
		// A failure lasts, as a stall, until an attempt succeeds. A full disk can still be read.
		for isDeviceFailure(rewriteFile(filepath.Join(directory, probeFileName))) {
			if !wait.Sleep(ctx, diskProbeInterval) {
				return
			}
		}
	})
}

// RunFailureProbe calls check repeatedly until ctx ends, and passes each verdict to setFailing. A slow call or a full disk is no failure.
func RunFailureProbe(ctx context.Context, check func() error, setFailing func(bool)) {
	for successCount := recoveryCheckCount; wait.Sleep(ctx, wait.GetAlignedDelay(diskProbeInterval)); {
		wasFailing, err := successCount < recoveryCheckCount, check()
		if successCount++; isDeviceFailure(err) {
			if successCount = 0; !wasFailing {
				slog.Error("a directory refuses writes", "error", err)
			}
		}
		setFailing(successCount < recoveryCheckCount)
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
