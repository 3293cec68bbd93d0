package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/threads"
)

// maxSeparateSyncs files cost less than the other dirty pages that a sync of the file system may write.
const maxSeparateSyncs = 4

// Batch makes many files of one directory durable together. It is not safe for concurrent use.
type Batch struct {
	directory *os.File
	paths     []string
}

// OpenBatch precedes the writes to the files, so that Sync reports a failed writeback of any of them.
func OpenBatch(directory string) (*Batch, error) {
	opened, err := os.Open(directory)
	return &Batch{directory: opened}, err
}

// Add includes the file at path in the next Sync.
func (b *Batch) Add(path string) { b.paths = append(b.paths, path) }

// Sync makes the content and the directory entries of the added files durable. After an error their content
// may exist only in the page cache, and a later sync would not write it.
func (b *Batch) Sync() (err error) {
	paths := b.paths
	b.paths = nil
	if len(paths) == 0 {
		return nil
	}
	if len(paths) > maxSeparateSyncs {
		// It is not timed, because it waits for every dirty page.
		err = threads.RunBlockingCall(func() error { return os.NewSyscallError("syncfs", unix.Syncfs(int(b.directory.Fd()))) })
	} else {
		for _, path := range paths {
			err = errors.Join(err, SyncFile(path))
		}
	}
	// This also follows syncfs, which on ext4 without a journal writes metadata after its flush of the device.
	return errors.Join(err, diskio.WriteAndWait(b.directory.Name(), b.directory.Sync))
}

// Close does not sync.
func (b *Batch) Close() error { return b.directory.Close() }
