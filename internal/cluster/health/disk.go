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
	"gitfleet/internal/support/threads"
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
		// A failure lasts, as a stall, until an attempt succeeds. A full disk can still be read.
		for isDeviceFailure(rewriteFile(filepath.Join(directory, probeFileName))) {
			if !wait.Sleep(ctx, diskProbeInterval) {
				return
			}
		}
	})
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
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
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
