package admission

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/tempfile"
)

const (
	blockBytes = 64 << 10
	// A Buffer prefers memory for its first preferredMemoryBlocks, and a file for the others.
	preferredMemoryBlocks = 16
	maxBufferFileBytes    = 4 << 30
	// maxFileStepBlocks bounds the doubling of a Buffer's share of the files.
	maxFileStepBlocks = 256
	// minFreeDiskBytes keeps buffers from causing a refusal of pushes or a leadership transfer.
	minFreeDiskBytes = 2 << 30
)

var (
	memoryBlocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

	errBufferFull = status.Errorf(status.Overloaded, "this node has no buffer for the transfer; nothing was applied, retry the command")
)

// bufferPool bounds the Buffers of a gateway. No request waits for it: a Buffer that gets no
// memory uses a file, and the reverse.
type bufferPool struct {
	directory         string
	memory, fileBytes *scheduler.Queue
}

func newBufferPool(directory string, memoryBytes, fileBytes int64) *bufferPool {
	return &bufferPool{
		directory: directory,
		memory:    scheduler.NewQueue(scheduler.Config{Name: "buffer-memory", Capacity: memoryBytes, Share: memoryBytes / 4}),
		fileBytes: scheduler.NewQueue(scheduler.Config{Name: "buffer-files", Capacity: fileBytes, Share: fileBytes / 2}),
	}
}

// Buffer holds the bytes that wait for a client, or for the rest of a request. One goroutine may
// append while another reads what has been appended.
type Buffer struct {
	pool *bufferPool
	key  scheduler.Key

	mutex   sync.Mutex
	blocks  []bufferBlock
	size    int64
	file    *tempfile.File
	permits []scheduler.Permit
	// spareFileBlocks are covered by permits and not used yet.
	spareFileBlocks int
}

// bufferBlock is in memory, or else at fileOffset of the file of its Buffer.
type bufferBlock struct {
	memory     *[blockBytes]byte
	fileOffset int64
}

// NewBuffer returns an empty buffer. The caller closes it.
func (t *Reservation) NewBuffer() *Buffer { return &Buffer{pool: t.controller.buffers, key: t.key} }

// Size returns the number of appended bytes.
func (b *Buffer) Size() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.size
}

// Write appends data. It fails with status.Overloaded if there is room for only a prefix.
func (b *Buffer) Write(data []byte) (written int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for written < len(data) {
		index, offset := int(b.size/blockBytes), int(b.size%blockBytes)
		if index == len(b.blocks) && !b.addBlock() {
			return written, errBufferFull
		}
		part := data[written:min(len(data), written+blockBytes-offset)]
		if block := b.blocks[index].memory; block != nil {
			copy(block[offset:], part)
		} else if err := b.file.Append(part); err != nil {
			return written, errors.Join(errBufferFull, err)
		}
		written, b.size = written+len(part), b.size+int64(len(part))
	}
	return written, nil
}

func (b *Buffer) addBlock() bool {
	if len(b.blocks) < preferredMemoryBlocks {
		return b.addMemoryBlock() || b.addFileBlock()
	}
	return b.addFileBlock() || b.addMemoryBlock()
}

func (b *Buffer) addPermit(queue *scheduler.Queue, blockCount int) bool {
	permit := queue.TryAcquire(scheduler.Request{Key: b.key, Size: int64(blockCount) * blockBytes})
	if permit.IsHeld() {
		b.permits = append(b.permits, permit)
	}
	return permit.IsHeld()
}

func (b *Buffer) addMemoryBlock() bool {
	if !b.addPermit(b.pool.memory, 1) {
		return false
	}
	b.blocks = append(b.blocks, bufferBlock{memory: memoryBlocks.Get().(*[blockBytes]byte)})
	return true
}

func (b *Buffer) addFileBlock() bool {
	if b.spareFileBlocks == 0 {
		step := min(len(b.blocks)+1, maxFileStepBlocks)
		if !b.openFile() || !hasFreeSpace(b.file) || !b.addPermit(b.pool.fileBytes, step) {
			return false
		}
		b.spareFileBlocks = step
	}
	b.spareFileBlocks--
	b.blocks = append(b.blocks, bufferBlock{fileOffset: b.file.Size()})
	return true
}

func (b *Buffer) openFile() bool {
	if b.file == nil {
		_ = os.MkdirAll(b.pool.directory, 0o700)                 // Create fails too if this does.
		b.file, _ = tempfile.Create(b.pool.directory, "buffer-") // Without a file, the Buffer uses memory or is full.
	}
	return b.file != nil
}

func hasFreeSpace(file *tempfile.File) bool {
	var usage unix.Statfs_t
	return unix.Fstatfs(file.GetDescriptor(), &usage) == nil && int64(usage.Bavail)*usage.Bsize >= minFreeDiskBytes
}

// ReadAt implements io.ReaderAt. It fails with tempfile.ErrDamaged instead of returning other bytes.
func (b *Buffer) ReadAt(output []byte, offset int64) (count int, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for count < len(output) {
		if offset >= b.size {
			return count, io.EOF
		}
		part := output[count:][:min(int64(len(output)-count), blockBytes-offset%blockBytes, b.size-offset)]
		if block := b.blocks[offset/blockBytes]; block.memory != nil {
			copy(part, block.memory[offset%blockBytes:])
		} else if _, err := b.file.ReadAt(part, block.fileOffset+offset%blockBytes); err != nil {
			return count, err
		}
		count, offset = count+len(part), offset+int64(len(part))
	}
	return count, nil
}

// NewReader returns a reader of the bytes that have been appended so far.
func (b *Buffer) NewReader() io.Reader { return io.NewSectionReader(b, 0, b.Size()) }

// Close frees the buffer. It is idempotent.
func (b *Buffer) Close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, block := range b.blocks {
		if block.memory != nil {
			memoryBlocks.Put(block.memory)
		}
	}
	for index := range b.permits {
		b.permits[index].Release()
	}
	if b.file != nil {
		b.file.Close()
	}
	b.blocks, b.size, b.file, b.permits, b.spareFileBlocks = nil, 0, nil, nil, 0
}
