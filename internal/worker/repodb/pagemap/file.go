package pagemap

import (
	"os"

	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
)

// WritebackBytes is the most that a File writes before it starts a writeback.
const WritebackBytes = 2 << 20

// File writes a file with a bounded number of dirty pages. These count against a worker's cgroup, and
// cgroup v1 kills the worker if the kernel does not flush them in time. The writer waits for the disk
// instead. See journal/bugs/dirty-checkpoint-pages.md.
type File struct {
	file *os.File
	size int64
	// dirtyBytes were written since the last writeback started.
	dirtyBytes int
}

// NewFile returns the only writer of file, which has size bytes.
func NewFile(file *os.File, size int64) *File { return &File{file: file, size: size} }

// GetSize returns the size of the file.
func (f *File) GetSize() int64 { return f.size }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(output []byte, offset int64) (int, error) {
	defer diskio.BeginRead().End()
	return f.file.ReadAt(output, offset)
}

// WriteAt implements io.WriterAt. The caller must abandon the file after an error, because the kernel
// reports a failed writeback only once.
func (f *File) WriteAt(data []byte, offset int64) (int, error) {
	count, err := durable.WriteAt(f.file, data, offset)
	f.size, f.dirtyBytes = max(f.size, offset+int64(count)), f.dirtyBytes+count
	if err == nil && f.dirtyBytes >= WritebackBytes {
		f.dirtyBytes = 0
		err = durable.SyncRange(f.file, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	}
	return count, err
}

// Truncate removes the bytes from the offset size.
func (f *File) Truncate(size int64) error {
	f.size = size
	return f.file.Truncate(size)
}
