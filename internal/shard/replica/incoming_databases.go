package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/repodb"
)

// The databases of a snapshot may have pruned the versions that this replica's catalog names, which a
// forced recovery would need. So they replace the local files only after the snapshot's catalog is stored:
//
//  1. They are copied into the incoming directory.
//  2. That directory is sealed: it is renamed to the snapshot's log index.
//  3. The catalog is stored.
//  4. Loading the checkpoint of that index moves the files, also after a crash.
//
// Without step 3, a forced recovery can make them the only copies of acknowledged writes. So they are removed only
// when the replica has caught up, when a leader serves another snapshot, or when setAsideDroppedWrites has linked them.

// fetchResumeTimeout is how long the copies of a failed fetch are kept for the next one.
const fetchResumeTimeout = 20 * time.Second

func (r *Replica) getIncomingRoot() string {
	return repodb.GetIncomingRoot(r.config.DataDirectory, r.id)
}

// getIncomingDirectory returns a directory with the layout of a data directory.
func (r *Replica) getIncomingDirectory() string { return filepath.Join(r.getIncomingRoot(), "copies") }

// createIncomingDirectory leaves its sync to copyDatabases.
func (r *Replica) createIncomingDirectory() error {
	return os.MkdirAll(repodb.GetShardDirectory(r.getIncomingDirectory(), r.id), 0o700)
}

// hasIncomingDirectory is false if no fetch has needed one. Its users report any other failure.
func (r *Replica) hasIncomingDirectory() bool {
	_, err := os.Lstat(repodb.GetShardDirectory(r.getIncomingDirectory(), r.id))
	return !errors.Is(err, fs.ErrNotExist)
}

func (r *Replica) getSealedDirectory(index uint64) string {
	return repodb.GetSealedDirectory(r.config.DataDirectory, r.id, index)
}

// sealIncomingDatabases durably assigns the incoming copies of databases to the checkpoint at index.
func (r *Replica) sealIncomingDatabases(databases []model.LayerID, index uint64) error {
	sealed := r.getSealedDirectory(index)
	if !r.hasIncomingDirectory() {
		return os.RemoveAll(sealed)
	}
	if err := errors.Join(r.removeUnlistedFiles(r.getIncomingDirectory(), databases), os.RemoveAll(sealed)); err != nil {
		return err
	}
	return errors.Join(os.Rename(repodb.GetShardDirectory(r.getIncomingDirectory(), r.id), sealed),
		durable.SyncDirectory(r.getIncomingRoot()), durable.SyncDirectory(filepath.Dir(r.getIncomingRoot())))
}

// installIncomingDatabases moves the whole copies that were sealed for index into the shard's directory.
func (r *Replica) installIncomingDatabases(index uint64) error {
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	paths, err := listPaths(r.getSealedDirectory(index))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, repodb.CreateShardDirectory(directory))
	for path := range paths {
		if name := filepath.Base(path); !strings.Contains(name, "-") { // The others belong to installDelta.
			err = errors.Join(err, os.Rename(path, filepath.Join(directory, name)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}

// finishInstallation installs the deltas that were sealed for index, removes all incoming files and starts the scan.
// It writes whole databases, so the caller excludes their other writers but does not hold r.mutex.
func (r *Replica) finishInstallation(index uint64) {
	var err error
	for _, path := range listDeltaPaths(r.getSealedDirectory(index)) {
		err = cmp.Or(err, r.installDelta(path))
	}
	if err := errors.Join(err, os.RemoveAll(r.getIncomingRoot())); err != nil {
		slog.Error("cannot finish the installation of a snapshot; the scan copies outdated databases again", "shard", r.id, "error", err)
	}
	r.databaseScanSignal.Notify()
}

// recoverIncomingDatabases finishes the installation of the checkpoint at index, or keeps the copies that an earlier process has left.
func (r *Replica) recoverIncomingDatabases(index uint64) {
	entries, _ := os.ReadDir(r.getIncomingRoot()) // finishInstallation reports an unreadable directory.
	for _, entry := range entries {
		if sealedIndex, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil && sealedIndex > index {
			directory := repodb.GetShardDirectory(r.getIncomingDirectory(), r.id)
			if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o700), os.Rename(r.getSealedDirectory(sealedIndex), directory)); err != nil {
				slog.Error("cannot keep the databases of an unfinished snapshot", "shard", r.id, "error", err)
			}
		}
	}
	if !r.hasIncomingDirectory() {
		r.finishInstallation(index)
		return
	}
	r.fetchEndTime, r.hasUnsyncedCopies = time.Now(), true
	r.incomingCleanup.Notify()
	r.databaseScanSignal.Notify()
}

// discardUnusableCopies precedes a fetch if the copies may be torn, or if the disk needs their space. The caller
// holds fetchMutex, and has set aside what the epoch of the fetch drops.
func (r *Replica) discardUnusableCopies() error {
	isDiskFull := r.config.Disk.CheckFreeBytes(diskspace.MinForWrites) != nil
	if !isDiskFull && !r.hasUnsyncedCopies {
		return nil
	}
	if isDiskFull && len(listDeltaPaths(repodb.GetShardDirectory(r.getIncomingDirectory(), r.id))) > 0 {
		r.haveDeltasFilledDisk = true
	}
	err := os.RemoveAll(r.getIncomingRoot())
	r.hasUnsyncedCopies = r.hasUnsyncedCopies && err != nil
	return err
}

// startIncomingCleanup removes the files of a snapshot that Raft no longer needs, because they may hold purged data.
func (r *Replica) startIncomingCleanup() {
	reporter := r.NewTaskReporter("snapshot cleanup")
	r.AddTask(&r.incomingCleanup, fetchResumeTimeout/2, func() time.Duration {
		if group, err := r.GetGroup(); err == nil {
			reporter.ReportResult(r.removeAbandonedFiles(func() bool {
				return group.GetStatus().Recovering || r.hasIncomingDirectory() && r.waitUntilCaughtUp(r.ctx) != nil
			}))
		}
		r.fetchMutex.Lock()
		defer r.fetchMutex.Unlock()
		if r.fetchEndTime.IsZero() {
			return wait.Never
		}
		return 0
	})
}

func (r *Replica) removeAbandonedFiles(isNeeded func() bool) error {
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	if r.fetchEndTime.IsZero() || time.Since(r.fetchEndTime) < fetchResumeTimeout || isNeeded() {
		return nil
	}
	err := r.removeIncomingFiles()
	if err == nil {
		r.fetchEndTime = time.Time{}
	}
	return err
}

func (r *Replica) removeIncomingFiles() error {
	return errors.Join(os.RemoveAll(r.getIncomingRoot()), r.rows.RemoveImport())
}

// lockAllDatabases is called before r.mutex is acquired.
func (r *Replica) lockAllDatabases() (unlock func()) {
	for index := range r.databaseLocks {
		r.databaseLocks[index].Lock()
	}
	return func() {
		for index := range r.databaseLocks {
			r.databaseLocks[index].Unlock()
		}
	}
}
