package catalogdb

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const spaceRetryInterval = 100 * time.Millisecond

// retryingFS repeats the operations that fail for lack of space or descriptors, because the process ends
// after a failed read, or a failed write of the log or manifest. A failed sync cannot be repeated safely.
type retryingFS struct {
	vfs.FS
	// isEnabled is false while the database is opened, which may fail.
	isEnabled atomic.Bool
}

func isShortage(err error) bool {
	return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

func (f *retryingFS) retryUntilSpace(operation func() error) error {
	for count := 0; ; count++ {
		err := operation()
		if !f.isEnabled.Load() || !isShortage(err) {
			return err
		}
		if count == 0 {
			slog.Warn("the catalog waits for free disk space or descriptors", "error", err)
		}
		time.Sleep(spaceRetryInterval)
	}
}

func (f *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file := &retryingFile{fileSystem: f}
	err := f.retryUntilSpace(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *retryingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *retryingFS) Rename(oldName, newName string) error {
	return f.retryUntilSpace(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	fileSystem *retryingFS
}

func (f *retryingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fileSystem.retryUntilSpace(func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}
