// Package durable has the file operations that survive a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/threads"
)

// WriteFile atomically replaces path with data, with mode 0600. Calls for one path must not
// run concurrently.
func WriteFile(path string, data []byte) error {
	if err := diskio.WriteAndWait(filepath.Dir(path), func() error { return replaceFile(path, data) }); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The partial file would keep the disk full.
	}
	return err
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(path string) error { return syncPath(path, path) }

// SyncFile makes the content of the file at path durable.
func SyncFile(path string) error { return syncPath(filepath.Dir(path), path) }

func syncPath(directory, path string) error {
	return diskio.WriteAndWait(directory, func() error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

// Sync makes the content of file durable.
func Sync(file *os.File) error { return diskio.WriteAndWait(filepath.Dir(file.Name()), file.Sync) }

// Remove is os.Remove as a blocking call, because freeing blocks can wait for the device. It does not sync.
func Remove(path string) error {
	return threads.RunBlockingCall(func() error { return os.Remove(path) })
}

// RemoveAll is Remove for os.RemoveAll.
func RemoveAll(path string) error {
	return threads.RunBlockingCall(func() error { return os.RemoveAll(path) })
}

// WriteAt is file.WriteAt, observed by package diskio.
func WriteAt(file *os.File, data []byte, offset int64) (count int, err error) {
	err = diskio.Write(filepath.Dir(file.Name()), func() (err error) {
		count, err = file.WriteAt(data, offset)
		return err
	})
	return count, err
}

// SyncRange calls sync_file_range. That only paces writeback, so a kernel without the system call is not an error.
func SyncRange(file *os.File, offset, length int64, flags int) error {
	return diskio.WriteAndWait(filepath.Dir(file.Name()), func() error { return syncRange(file, offset, length, flags) })
}

func syncRange(file *os.File, offset, length int64, flags int) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	// Control keeps the descriptor open during a concurrent Close.
	if closedErr := connection.Control(func(descriptor uintptr) { err = unix.SyncFileRange(int(descriptor), offset, length, flags) }); closedErr != nil {
		return closedErr
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
