package durable

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A file system can neither unlink nor replace a file whose inode is damaged, but it can still rename the file's directory.

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsInodeDamage reports whether err, of an operation on a path, means that the file system cannot load the inode.
func IsInodeDamage(err error) bool { return isAnyError(err, unix.EBADMSG, unix.EUCLEAN, unix.EIO) }

// IsUnremovable reports whether err is that of a damaged inode, an immutable file, or a file whose type has changed to a directory.
func IsUnremovable(err error) bool {
	return IsInodeDamage(err) || isAnyError(err, unix.EPERM, unix.EISDIR, fs.ErrExist)
}

// RebuildDirectoryWithout atomically replaces the directory of omittedPath by one with hard links to its other
// readable files. Unremovable files stay under quarantineDirectory. The caller excludes changes to the directory.
func RebuildDirectoryWithout(omittedPath, quarantineDirectory string) error {
	directory := filepath.Dir(omittedPath)
	replacement, err := createTemporaryDirectory(quarantineDirectory)
	if err != nil {
		return err
	}
	defer os.RemoveAll(replacement) // After the exchange, this leaves only the damaged files.
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if _, err := os.Lstat(path); path == omittedPath || IsInodeDamage(err) {
			continue
		}
		if err := os.Link(path, filepath.Join(replacement, entry.Name())); err != nil {
			return err
		}
	}
	if err := SyncDirectory(replacement); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, replacement, unix.AT_FDCWD, directory, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: replacement, New: directory, Err: err}
	}
	return errors.Join(SyncDirectory(filepath.Dir(directory)), SyncDirectory(quarantineDirectory))
}

// RemoveOrQuarantineDirectory removes directory, or moves it under quarantineDirectory if it has an unremovable file.
func RemoveOrQuarantineDirectory(directory, quarantineDirectory string) error {
	if err := RemoveAll(directory); !IsUnremovable(err) {
		return err
	}
	return quarantineDirectoryTree(directory, quarantineDirectory)
}

func quarantineDirectoryTree(directory, quarantineDirectory string) error {
	parent, err := createTemporaryDirectory(quarantineDirectory)
	if err != nil {
		return err
	}
	return os.Rename(directory, filepath.Join(parent, filepath.Base(directory)))
}

// RemoveTemporaryDirectories removes the directories and the quarantineDirectory of an earlier process,
// except for unremovable files, which stay under quarantineDirectory.
func RemoveTemporaryDirectories(quarantineDirectory string, directories ...string) error {
	err := ClearQuarantine(quarantineDirectory)
	for _, directory := range directories {
		err = errors.Join(err, RemoveOrQuarantineDirectory(directory, quarantineDirectory))
	}
	return err
}

// ClearQuarantine removes quarantineDirectory, except for the files that are still unremovable.
func ClearQuarantine(quarantineDirectory string) error {
	err := RemoveAll(quarantineDirectory)
	if IsUnremovable(err) {
		slog.Warn("cannot remove a file that was set aside; check the file system", "error", err)
		return nil
	}
	return err
}

func createTemporaryDirectory(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "")
}
