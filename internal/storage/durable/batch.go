package durable

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/threads"
)

// A sync of the file system takes half the CPU time of separate syncs, and a quarter of the device's commands. But it
// writes all dirty pages at once, and the syncs of the log wait behind them. See journal/design/repair-tail.md.
const (
	// maxSeparateSyncs files cost less than the other dirty pages that such a sync may write.
	maxSeparateSyncs = 4
	// maxDirtyBytes delay the log once, by about 100 ms. A lower bound is often exceeded for good, because pages stay dirty for 30 s.
	maxDirtyBytes = 128 << 20
	maxOpenFiles  = 32
	// maxConcurrentSyncs share the flushes of the device.
	maxConcurrentSyncs = 8
)

// readDirtyBytes returns the size of the machine's dirty pages, or 0 if that is unknown.
var readDirtyBytes = func() uint64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.DirtyBytes != nil {
			return *memory.DirtyBytes
		}
	}
	return 0
}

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
	if len(paths) > maxSeparateSyncs && readDirtyBytes() <= maxDirtyBytes {
		// It is not timed, because it waits for every dirty page.
		err = threads.RunBlockingCall(func() error { return os.NewSyscallError("syncfs", unix.Syncfs(int(b.directory.Fd()))) })
	} else {
		for chunk := range slices.Chunk(paths, maxOpenFiles) {
			err = errors.Join(err, syncFiles(chunk))
		}
	}
	// This also follows syncfs, which on ext4 without a journal writes metadata after its flush of the device.
	return errors.Join(err, diskio.WriteAndWait(b.directory.Name(), b.directory.Sync))
}

// syncFiles starts the writeback of all files first, so that one commit of the file system's journal covers them.
// It skips the files that have been removed.
func syncFiles(paths []string) (err error) {
	var files []*os.File
	for _, path := range paths {
		if file, openErr := os.Open(path); openErr == nil {
			files, err = append(files, file), errors.Join(err, SyncRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		} else if !errors.Is(openErr, fs.ErrNotExist) {
			err = errors.Join(err, openErr)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	for _, file := range files {
		group.Go(func() error { return errors.Join(Sync(file), file.Close()) })
	}
	return errors.Join(err, group.Wait())
}

// Close does not sync.
func (b *Batch) Close() error { return b.directory.Close() }
