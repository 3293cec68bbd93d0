package chunkfile

import (
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/threads"
)

const (
	// DurableDirtyBytes is the dirty limit for a file that will be synced: writeback starts at once.
	DurableDirtyBytes = 0
	// writebackBytes is the unit of writeback. At most two units of a file are queued on
	// the device, which bounds the delay that it adds to the fsync of another file.
	writebackBytes = 2 << 20
	// After maxDirtyAge a writer catches up, because the kernel flushes a file in one burst after 30 s.
	maxDirtyAge = 10 * time.Second
	// abandonedAge covers the time between the creation of a file and its lock.
	abandonedAge = 10 * time.Second
)

// Writer writes a new temporary file sequentially. It locks the file against
// RemoveAbandoned until Close or the end of the process.
type Writer struct {
	file  *os.File
	inode uint64
	size  int64
	// chunk covers the incomplete chunk; table and checksums cover the others.
	chunk           blockHasher
	table           tableBuffer
	checksums       []uint32
	dirtyBytes      int64
	writebackOffset int64
	createdAt       time.Time
	// isContended makes the writeback of each chunk synchronous, so that a sync of the log
	// finds at most two chunks of this process in the device's queue.
	isContended bool
	// bypassesCache makes whole chunks direct writes. Allocating the page cache is most of the
	// CPU time of a write. See journal/measurements/mixed-scenario.md.
	bypassesCache bool
	// reserve, unless it is nil, has granted reservedBytes.
	reserve       func(size int64) error
	reservedBytes int64
	// err is permanent: the kernel reports a failed writeback only once.
	err error
}

// createTemporary creates a file whose name is never reused.
func createTemporary(directory string) (file *os.File, err error) {
	err = diskio.Write(directory, func() (err error) {
		if err = os.MkdirAll(directory, 0o700); err == nil {
			file, err = os.OpenFile(filepath.Join(directory, rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		}
		return err
	})
	return file, err
}

// NewWriter creates a file in directory. The writer leaves its newest dirtyBytes in the
// page cache and forces older bytes to the device.
func NewWriter(directory string, dirtyBytes int64) (*Writer, error) {
	file, err := createTemporary(directory)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	w := &Writer{file: file, inode: GetInode(info), table: tableBuffer{directory: directory}, dirtyBytes: dirtyBytes, createdAt: time.Now()}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		w.Close()
		return nil, os.NewSyscallError("flock", err)
	}
	return w, nil
}

// SetReserver has the writer call reserve before it appends more content. An error of reserve fails the writer.
func (w *Writer) SetReserver(reserve func(size int64) error) { w.reserve = reserve }

// reserveSpace doubles the reservation up to a chunk, so that short writes cause few calls.
func (w *Writer) reserveSpace(size int64) error {
	if w.reserve == nil || w.size+size <= w.reservedBytes {
		return nil
	}
	step := max(size, min(w.reservedBytes, ChunkBytes))
	w.reservedBytes += step
	return w.reserve(step)
}

// Path returns the temporary path.
func (w *Writer) Path() string { return w.file.Name() }

// Size returns the number of content bytes written.
func (w *Writer) Size() int64 { return w.size }

func (w *Writer) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) && w.err == nil {
		part := data[written:min(len(data), written+ChunkBytes-int(w.size%ChunkBytes))]
		if w.err = w.writePart(part); w.err == nil {
			written += len(part)
		}
	}
	return written, w.err
}

// writePart appends bytes that lie within one chunk.
func (w *Writer) writePart(part []byte) error {
	if err := w.reserveSpace(int64(len(part))); err != nil {
		return err
	}
	if err := w.appendBytes(part); err != nil {
		return err
	}
	w.chunk.addContent(part)
	if w.size += int64(len(part)); w.size%ChunkBytes != 0 {
		return nil
	}
	if err := w.endChunk(); err != nil {
		return err
	}
	return w.startWriteback()
}

// appendBytes repeats a direct write through the page cache if the file system does not support it, or
// if data is not aligned in memory.
func (w *Writer) appendBytes(data []byte) error {
	if w.bypassesCache && len(data) == ChunkBytes {
		err := w.appendDirectly(data)
		if !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return w.writeThroughCache(data)
}

func (w *Writer) writeThroughCache(data []byte) error {
	return diskio.Write(filepath.Dir(w.file.Name()), func() error {
		_, err := w.file.Write(data)
		return err
	})
}

func (w *Writer) appendDirectly(data []byte) error {
	threads.BeginBlockingCall()
	defer threads.EndBlockingCall()
	file, err := os.OpenFile(w.Path(), os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := durable.WriteAt(file, data, w.size); err != nil {
		return err
	}
	_, err = w.file.Seek(0, io.SeekEnd)
	return err
}

func (w *Writer) endChunk() error {
	entries := w.chunk.table
	w.checksums, w.chunk.table = append(w.checksums, crc32.ChecksumIEEE(entries)), entries[:0]
	return w.table.addEntries(entries)
}

func (w *Writer) startWriteback() error {
	if time.Since(w.createdAt) > maxDirtyAge {
		w.dirtyBytes = 0
	}
	excessBytes := w.size - w.writebackOffset - w.dirtyBytes
	if w.isContended && excessBytes > 0 {
		length := min(excessBytes, 2*ChunkBytes)
		w.writebackOffset += length
		return durable.SyncRange(w.file, w.writebackOffset-length, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	if excessBytes < writebackBytes {
		return nil
	}
	start := w.writebackOffset
	w.writebackOffset += writebackBytes
	if err := durable.SyncRange(w.file, start, writebackBytes, unix.SYNC_FILE_RANGE_WRITE); err != nil || start < writebackBytes {
		return err
	}
	return durable.SyncRange(w.file, start-writebackBytes, writebackBytes, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

// Finish appends the block table and the trailer. It does not sync the file.
func (w *Writer) Finish() error {
	if w.err != nil {
		return w.err
	}
	w.err = os.ErrClosed
	if err := errors.Join(w.endChunk(), w.table.moveTo(w.file)); err != nil {
		return err
	}
	if err := w.writeThroughCache(encodeTrailer(w.size, w.checksums)); err != nil || w.dirtyBytes > 0 {
		return err
	}
	// Otherwise the ends of many short files would add up to a burst.
	return durable.SyncRange(w.file, w.writebackOffset, 0, unix.SYNC_FILE_RANGE_WRITE)
}

// Close closes the file and removes it unless it has been renamed. It is idempotent.
func (w *Writer) Close() {
	os.Remove(w.Path())
	closeFile(w.file, w.size)
}

// closeFile frees the pages and blocks of a file that has been removed, which takes long for a large size.
func closeFile(file *os.File, size int64) {
	if size >= ChunkBytes {
		threads.BeginBlockingCall()
		defer threads.EndBlockingCall()
	}
	file.Close()
}

// RemoveAbandoned removes the files of directory whose Writer's process has ended.
// A file that cannot be removed is left for the next call.
func RemoveAbandoned(directory string, now time.Time) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			continue
		}
		info, err := file.Stat()
		if err == nil && now.Sub(info.ModTime()).Abs() > abandonedAge && unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			os.Remove(file.Name())
		}
		file.Close()
	}
}
