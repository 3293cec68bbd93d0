package replica

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/repodb"
)

// A file system can neither unlink nor replace a file whose inode is damaged, but it can still rename the file's directory.

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

func isInodeDamage(err error) bool { return isAnyError(err, unix.EBADMSG, unix.EUCLEAN, unix.EIO) }

// isUnremovable also covers an immutable file, and a file whose type has changed to a directory.
func isUnremovable(err error) bool {
	return isInodeDamage(err) || isAnyError(err, unix.EPERM, unix.EISDIR, fs.ErrExist)
}

// changeDatabaseEntry calls change, which unlinks or replaces the database of id in dataDirectory, with that
// database locked. If the file system refuses to give up the old file, it sets that aside and calls change again.
func (r *Replica) changeDatabaseEntry(dataDirectory string, id model.RepoID, change func() error) error {
	mutex := r.lockDatabase(id)
	err := change()
	mutex.Unlock()
	if !isUnremovable(err) {
		return err
	}
	defer r.lockAllDatabases()()
	path := repodb.GetPath(dataDirectory, id)
	if rebuildErr := r.rebuildDirectoryWithout(path); rebuildErr != nil {
		return errors.Join(err, rebuildErr)
	}
	slog.Error("set aside a database that cannot be removed; check the file system", "path", path, "error", err)
	r.databaseScanSignal.Notify() // It copies the other databases that were left out.
	return change()
}

// rebuildDirectoryWithout atomically replaces the directory of omittedPath by one with hard links to its other readable files.
func (r *Replica) rebuildDirectoryWithout(omittedPath string) error {
	directory := filepath.Dir(omittedPath)
	replacement, err := r.createTemporaryDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(replacement) // After the exchange, this leaves only the damaged files.
	paths, err := listPaths(directory)
	if err != nil {
		return err
	}
	delete(paths, omittedPath)
	for path := range paths {
		if _, err := os.Lstat(path); isInodeDamage(err) {
			continue
		}
		if err := os.Link(path, filepath.Join(replacement, filepath.Base(path))); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(replacement); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, replacement, unix.AT_FDCWD, directory, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: replacement, New: directory, Err: err}
	}
	return errors.Join(durable.SyncDirectory(filepath.Dir(directory)), durable.SyncDirectory(filepath.Dir(replacement)))
}

// removeShardDirectory moves the directory away if it has a damaged file.
func (r *Replica) removeShardDirectory() error {
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	if err := os.RemoveAll(directory); !isUnremovable(err) {
		return err
	}
	parent, err := r.createTemporaryDirectory()
	if err != nil {
		return err
	}
	return os.Rename(directory, filepath.Join(parent, filepath.Base(directory)))
}

func (r *Replica) createTemporaryDirectory() (string, error) {
	parent := getCopyDirectory(r.config.DataDirectory)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "")
}
