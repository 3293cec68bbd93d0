package spill

import (
	"cmp"
	"math/bits"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/tempfile"
)

// Heap blocks are pooled in power-of-two size classes.
const (
	minBlockShift = 9
	maxBlockShift = 23
	// writeBlockShift is the class of a spilled buffer's write buffer, which is not budgeted.
	writeBlockShift = 17
	// maxGrowthBytes is the size at which a buffer of unknown final size spills.
	maxGrowthBytes = 1 << 20
	// writebackBytes is the most that a buffer queues on the device while it is appended to.
	// A sync of the node's log waits for that much of every worker.
	writebackBytes = 256 << 10
)

var blockPools [maxBlockShift + 1]sync.Pool

func getBlock(shift int) *[]byte {
	if block, ok := blockPools[shift].Get().(*[]byte); ok {
		return block
	}
	return new(make([]byte, 1<<shift))
}

// Buffer is written sequentially and then accessed as one slice. It is not safe for
// concurrent use. The first error is kept and returned by Write and Map.
type Buffer struct {
	space        *Space
	expectedSize int64
	block        *[]byte
	// data is the used part of block: the content that follows the file's, if any.
	data        []byte
	memoryBytes int64
	file        *tempfile.File
	fileBytes   int64
	mapping     []byte
	// needsVerification is set once the file may have been read through a read-only mapping.
	needsVerification bool
	// sum adds up the values that were stored in a writable mapping. computeSum reads them, if they are in a file.
	sum        uint64
	computeSum func() uint64
	err        error
}

// NewBuffer returns an empty buffer for expectedSize bytes; 0 means an unknown size.
func (s *Space) NewBuffer(expectedSize int64) *Buffer {
	b := &Buffer{space: s, expectedSize: expectedSize}
	if expectedSize > 0 && !b.growInMemory(expectedSize) {
		b.err = b.moveToFile(expectedSize)
	}
	return b
}

// growInMemory raises the capacity to at least size if the budget allows it.
func (b *Buffer) growInMemory(size int64) bool {
	shift := max(bits.Len64(uint64(size-1)), minBlockShift)
	if shift > maxBlockShift || !b.space.reserveMemory(1<<shift-b.memoryBytes) {
		return false
	}
	b.memoryBytes = 1 << shift
	block := getBlock(shift)
	data := append((*block)[:0], b.data...)
	b.putBlock()
	b.block, b.data = block, data
	return true
}

func (b *Buffer) putBlock() {
	if b.block != nil {
		blockPools[bits.TrailingZeros(uint(len(*b.block)))].Put(b.block)
		b.block, b.data = nil, nil
	}
}

func (b *Buffer) releaseMemory() {
	b.putBlock()
	b.space.releaseMemory(b.memoryBytes)
	b.memoryBytes = 0
}

// moveToFile spills the content, unless size bytes cannot fit the disk budget.
func (b *Buffer) moveToFile(size int64) (err error) {
	if err := b.space.reserveDisk(size); err != nil {
		return err
	}
	b.space.releaseDisk(size)
	if b.file, err = b.space.createFile(); err != nil {
		return err
	}
	if err := b.flush(); err != nil {
		return err
	}
	b.releaseMemory()
	b.block = getBlock(writeBlockShift)
	b.data = (*b.block)[:0]
	return nil
}

func (b *Buffer) flush() error {
	size := int64(len(b.data))
	if err := b.space.reserveDisk(size); err != nil {
		return err
	}
	b.fileBytes += size
	err := b.file.Append(b.data)
	b.data = b.data[:0]
	if err == nil && b.fileBytes%writebackBytes < size && max(b.expectedSize, b.space.diskBytes.Load()) > maxDirtyBytes {
		err = recordDamage(syncFrom(b.file, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE))
	}
	return err
}

// Append adds data. It must not be called after Map, which reports any error.
func (b *Buffer) Append(data []byte) {
	for b.err == nil {
		count := min(len(data), cap(b.data)-len(b.data))
		b.data, data = append(b.data, data[:count]...), data[count:]
		switch size := int64(len(b.data) + len(data)); {
		case len(data) == 0:
			return
		case b.file != nil:
			b.err = b.flush()
		case size > maxGrowthBytes || !b.growInMemory(size):
			b.err = b.moveToFile(size)
		}
	}
}

// Write is Append as an io.Writer.
func (b *Buffer) Write(data []byte) (int, error) {
	if b.Append(data); b.err != nil {
		return 0, b.err
	}
	return len(data), nil
}

// Len returns the size of the content.
func (b *Buffer) Len() int64 { return b.fileBytes + int64(len(b.data)) }

// Map ends appending and returns the content, which is read-only and valid until Release.
// A result that depends on it needs Release, and then VerifyReads.
func (b *Buffer) Map() ([]byte, error) { return b.mapContent(false) }

func (b *Buffer) mapContent(isWritable bool) ([]byte, error) {
	if b.err != nil {
		return nil, b.err
	}
	if b.file == nil || b.Len() == 0 {
		return b.data, nil
	}
	if b.mapping == nil {
		b.err = b.mapFile(isWritable)
		b.putBlock()
	}
	return b.mapping, b.err
}

func (b *Buffer) mapFile(isWritable bool) (err error) {
	if err := cmp.Or(b.flush(), injectPageLoss(b.file)); err != nil {
		return err
	}
	protection := unix.PROT_READ
	if isWritable {
		protection |= unix.PROT_WRITE
	}
	b.needsVerification = !isWritable
	b.mapping, err = unix.Mmap(b.file.GetDescriptor(), 0, int(b.fileBytes), protection, unix.MAP_SHARED)
	return os.NewSyscallError("mmap", err)
}

// SetRandomAccess turns read-ahead off or on for a mapped buffer. With read-ahead, a miss
// reads up to several megabytes; without it, sequential access waits for every page.
func (b *Buffer) SetRandomAccess(isRandom bool) {
	advice := unix.MADV_NORMAL
	if isRandom {
		advice = unix.MADV_RANDOM
	}
	if b.mapping != nil {
		_ = unix.Madvise(b.mapping, advice) // The advice affects only speed.
	}
}

// Release frees the buffer, and reports to VerifyReads whether its file has lost anything. It may be called
// repeatedly and on a nil buffer.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	b.releaseMemory()
	if b.computeSum != nil && b.computeSum() != b.sum {
		_ = recordDamage(errWrongSum)
	}
	if b.mapping != nil {
		_ = unix.Munmap(b.mapping) // Fails only for a slice that Mmap did not return.
	}
	if b.needsVerification {
		_ = recordDamage(b.file.Verify())
	}
	if b.file != nil {
		b.space.closeFile(b.file)
		b.space.releaseDisk(b.fileBytes)
	}
	*b = Buffer{space: b.space, err: os.ErrClosed}
}
