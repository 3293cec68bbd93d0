package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/repodb"
)

// The removal of a file can cost a command to the device, which the syncs of the log then wait for. So the directory
// of a destroyed replica is only renamed, and one task of the node removes the files of all such directories as
// elastic work. See journal/bugs/refusals-during-return.md.

const (
	discardedDirectoryPrefix = "discarded-"
	// databaseRemovalCost is the CPU time of one unlink.
	databaseRemovalCost = 100 * time.Microsecond
)

var removalLimiterKey = scheduler.NewKey(".removal/")

// removeShardDirectory frees the name of the shard's directory. Only on a low disk does it also wait for the space.
func (r *Replica) removeShardDirectory() error {
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	discarded := filepath.Join(filepath.Dir(directory), discardedDirectoryPrefix+rand.Text())
	if r.store.isDiskLow() || os.Rename(directory, discarded) != nil {
		return r.store.removeDirectory(directory)
	}
	r.store.directoryRemoval.Notify()
	return nil
}

func (s *Store) isDiskLow() bool { return s.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil }

func (s *Store) removeDirectory(directory string) error {
	return durable.RemoveOrQuarantineDirectory(directory, getCopyDirectory(s.config.DataDirectory))
}

// startDirectoryRemoval begins with the directories that an earlier process has left.
func (s *Store) startDirectoryRemoval(ctx context.Context) {
	s.directoryRemoval.Start(0, func() time.Duration {
		err := s.removeDiscardedDirectories(ctx)
		if err == nil || ctx.Err() != nil {
			return wait.Never
		}
		slog.Warn("cannot remove the databases of a destroyed replica; the removal will be retried", "error", err)
		return taskLogInterval
	})
	s.directoryRemoval.Notify()
}

func (s *Store) removeDiscardedDirectories(ctx context.Context) error {
	parent := filepath.Dir(repodb.GetShardDirectory(s.config.DataDirectory, 0))
	entries, err := os.ReadDir(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), discardedDirectoryPrefix) {
			err = errors.Join(err, s.removeDiscardedDirectory(ctx, filepath.Join(parent, entry.Name())))
		}
	}
	return err
}

// removeDiscardedDirectory leaves the report of an unreadable directory or an unremovable file to its last step.
func (s *Store) removeDiscardedDirectory(ctx context.Context, directory string) error {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !s.isDiskLow() {
			_ = limiter.Get().WaitForCPU(ctx, removalLimiterKey, databaseRemovalCost) // A refusal must not keep purged data.
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		_ = durable.Remove(filepath.Join(directory, entry.Name()))
	}
	return s.removeDirectory(directory)
}
