package chunkfile

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gitfleet/internal/limiter"
)

var lastGeneration atomic.Uint64

// FetchFunc obtains a verified chunk from another node and passes it to store. Calls of store may
// be concurrent, and have no effect after one has succeeded.
type FetchFunc func(ctx context.Context, index int, store func(Chunk) error) error

// File is an open, reference-counted file whose chunks may be absent or damaged.
// Every read is verified.
type File struct {
	file       *os.File
	inode      uint64
	size       int64
	fileSize   int64
	idSuffix   []byte // nil in format version 1
	fetch      FetchFunc
	generation uint64

	mutex       sync.Mutex
	checksums   []uint32 // valid for the chunks in stored
	stored      ChunkSet
	storedBytes int64
	// loaded is stored without the chunks that may be damaged.
	loaded     ChunkSet
	loads      map[int]*load
	references int
	lastUse    time.Time
	// mapping is nil until Map.
	mapping []byte
}

// Open opens a file that a Writer has finished. Damaged chunks are replaced through fetch.
// The error for a file of a later release wraps a *durable.VersionError.
func Open(path string, fetch FetchFunc) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	f, err := newFile(file, fetch)
	if err == nil {
		f.idSuffix = readIDSuffix(file, f.fileSize)
		if f.size, f.checksums, err = readTrailer(file, f.getTrailerEnd()); err != nil {
			err = cmp.Or(checkVersion(file, f.fileSize), err)
		}
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	f.stored = newChunkSet(len(f.checksums))
	f.stored.AddRange(0, len(f.checksums))
	f.loaded, f.storedBytes = slices.Clone(f.stored), f.size
	return f, nil
}

// CreateSparse creates a file in directory whose chunks are all absent until Load fetches
// them. It has no trailer, so it cannot be opened again.
func CreateSparse(directory string, size int64, fetch FetchFunc) (*File, error) {
	file, err := createTemporary(directory)
	if err != nil {
		return nil, err
	}
	var f *File
	if err = file.Truncate(GetTableEnd(size)); err == nil {
		f, err = newFile(file, fetch)
	}
	if err != nil {
		file.Close()
		os.Remove(file.Name())
		return nil, err
	}
	count := CountChunks(size)
	f.size, f.checksums, f.stored, f.loaded = size, make([]uint32, count), newChunkSet(count), newChunkSet(count)
	return f, nil
}

func newFile(file *os.File, fetch FetchFunc) (*File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &File{
		file: file, inode: GetInode(info), fileSize: info.Size(), fetch: fetch,
		loads: map[int]*load{}, generation: lastGeneration.Add(1), references: 1, lastUse: time.Now(),
	}, nil
}

// GetInode returns the inode number, by which processes recognize a replaced file.
func GetInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// ReadLoaded fills output from loaded chunks, and repairs those that are damaged.
// It releases slot before it waits for a repair.
func (f *File) ReadLoaded(output []byte, offset int64, slot *limiter.Slot) error {
	if ReadVerified(f.file, f.size, output, offset) == nil {
		return nil
	}
	slot.Release()
	first, end := FindChunks(offset, int64(len(output)))
	if err := f.Repair(context.Background(), first, end); err != nil {
		return err
	}
	return ReadVerified(f.file, f.size, output, offset)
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

// GetGeneration returns a number that is unique in the process. It is the cache key for values
// computed from the content.
func (f *File) GetGeneration() uint64 { return f.generation }

// GetLoaded returns a copy of the set of readable chunks.
func (f *File) GetLoaded() ChunkSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.loaded)
}

// Usage is the input of eviction decisions.
type Usage struct {
	StoredBytes int64
	// DiskBytes is StoredBytes with an upper bound of the block table and the trailer.
	DiskBytes int64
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
	// In a sparse file, a chunk's table spans up to two blocks and its content may end inside one.
	diskBytes := min(f.storedBytes+int64(CountChunks(f.storedBytes))*3*blockBytes, f.fileSize)
	return Usage{StoredBytes: f.storedBytes, DiskBytes: diskBytes, InUse: f.references > 1, LastUse: f.lastUse}
}

// Retain adds a reference. The caller ensures that another reference exists meanwhile.
func (f *File) Retain() *File {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.references++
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
		if f.mapping != nil {
			_ = syscall.Munmap(f.mapping) // Fails only for a slice that Mmap did not return.
		}
		closeFile(f.file, f.size)
	}
}
