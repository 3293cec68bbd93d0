package chunkfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gitfleet/internal/status"
)

// verificationLifetime is the time after which chunks are verified again before use.
const verificationLifetime = time.Minute

// ErrTruncated reports a file that has lost its end since it was opened.
var ErrTruncated = status.Errorf(status.Unavailable, "blob file is truncated")

var lastGeneration atomic.Uint64

// FetchFunc obtains a verified chunk from another node and passes it to store.
type FetchFunc func(ctx context.Context, index int, store func(Chunk) error) error

// File is an open, reference-counted file whose chunks may be absent or damaged.
// A chunk may be read after Load has verified it.
type File struct {
	file     *os.File
	inode    uint64
	size     int64
	fileSize int64
	fetch    FetchFunc

	mutex       sync.Mutex
	checksums   []uint32 // valid for the chunks in stored
	stored      ChunkSet
	storedBytes int64
	verified    ChunkSet
	verifiedAt  time.Time
	loads       map[int]*load
	generation  uint64
	references  int
	lastUse     time.Time
}

// Open opens a file that a Writer has finished. Damaged chunks are replaced through fetch.
func Open(path string, fetch FetchFunc) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	f, err := newFile(file, fetch)
	if err == nil {
		f.size, f.checksums, err = readTrailer(file, f.fileSize)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	f.stored, f.verified = newChunkSet(len(f.checksums)), newChunkSet(len(f.checksums))
	f.stored.AddRange(0, len(f.checksums))
	f.storedBytes = f.size
	return f, nil
}

// CreateSparse creates a file in directory whose chunks are all absent until Load fetches
// them. Instead of a trailer it has one byte for ReadLoaded, so it cannot be opened again.
func CreateSparse(directory string, size int64, fetch FetchFunc) (*File, error) {
	file, err := createTemporary(directory)
	if err != nil {
		return nil, err
	}
	var f *File
	if err = file.Truncate(size + 1); err == nil {
		f, err = newFile(file, fetch)
	}
	if err != nil {
		file.Close()
		os.Remove(file.Name())
		return nil, err
	}
	count := CountChunks(size)
	f.size, f.checksums, f.stored, f.verified = size, make([]uint32, count), newChunkSet(count), newChunkSet(count)
	return f, nil
}

func newFile(file *os.File, fetch FetchFunc) (*File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	return &File{
		file: file, inode: GetInode(info), fileSize: info.Size(), fetch: fetch,
		verifiedAt: now, loads: map[int]*load{}, generation: lastGeneration.Add(1), references: 1, lastUse: now,
	}, nil
}

// GetInode returns the inode number, by which processes recognize a replaced file.
func GetInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// ReadLoaded fills output from loaded chunks of a file with contentSize bytes of content.
// A chunk stored after a truncation would turn the lost chunks into zeros, but no chunk
// extends the file beyond its content, so the length reveals the truncation.
func ReadLoaded(file *os.File, contentSize int64, output []byte, offset int64) error {
	_, readErr := file.ReadAt(output, offset)
	fileSize, err := file.Seek(0, io.SeekEnd)
	if err == nil && fileSize <= contentSize {
		return ErrTruncated
	}
	return errors.Join(readErr, err)
}

// ReadLoaded fills output from loaded chunks.
func (f *File) ReadLoaded(output []byte, offset int64) error {
	return ReadLoaded(f.file, f.size, output, offset)
}

// Path returns the path at which the file was opened.
func (f *File) Path() string { return f.file.Name() }

// Inode returns the file's inode number.
func (f *File) Inode() uint64 { return f.inode }

// Size returns the length of the content.
func (f *File) Size() int64 { return f.size }

// IsLinked reports whether Path still names this file and the file has its full length.
func (f *File) IsLinked() bool {
	info, err := os.Stat(f.Path())
	return err == nil && GetInode(info) == f.inode && info.Size() == f.fileSize
}

// GetGeneration returns a number, unique in the process, that changes when a chunk is
// repaired. It is the cache key for values computed from the content.
func (f *File) GetGeneration() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.generation
}

// GetVerified returns a copy of the set of readable chunks.
func (f *File) GetVerified() ChunkSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.verified)
}

// Usage is the input of eviction decisions.
type Usage struct {
	StoredBytes int64
	// InUse is set if there are references besides the first one.
	InUse   bool
	LastUse time.Time
}

// IsIdle reports whether the file has been unused for period.
func (u Usage) IsIdle(now time.Time, period time.Duration) bool {
	return !u.InUse && now.Sub(u.LastUse) >= period
}

// GetUsage returns the file's current usage.
func (f *File) GetUsage() Usage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Usage{StoredBytes: f.storedBytes, InUse: f.references > 1, LastUse: f.lastUse}
}

// Retain adds a reference. The caller ensures that another reference exists meanwhile.
func (f *File) Retain() *File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.references++
	if time.Since(f.verifiedAt) > verificationLifetime {
		clear(f.verified)
		f.verifiedAt = time.Now()
	}
	return f
}

// Release removes a reference. The last one closes the file.
func (f *File) Release() {
	f.mutex.Lock()
	f.references--
	f.lastUse = time.Now()
	unused := f.references == 0
	f.mutex.Unlock()
	if unused {
		f.file.Close()
	}
}
