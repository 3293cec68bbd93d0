package chunkfile

import (
	"context"
	"sync"
	"sync/atomic"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// cachedPrefixBytes of every Growing go through the page cache, which gives a reader the time to start.
const cachedPrefixBytes = 32 << 20

// Growing is a temporary file that one goroutine writes while others read its complete chunks.
type Growing struct {
	writer *Writer
	// hasReader is set once a reader has waited for content, which then stays in the page cache.
	hasReader atomic.Bool

	mutex sync.Mutex
	// size and checksums cover the complete chunks.
	size      int64
	checksums []uint32
	complete  bool
	err       error
	// changed is closed and replaced whenever the fields above change.
	changed chan struct{}
}

// NewGrowing creates a file as NewWriter does.
func NewGrowing(directory string, dirtyBytes int64) (*Growing, error) {
	writer, err := NewWriter(directory, dirtyBytes)
	if err != nil {
		return nil, err
	}
	return &Growing{writer: writer, changed: make(chan struct{})}, nil
}

// Path returns the temporary path.
func (g *Growing) Path() string { return g.writer.Path() }

// SetReserver is that of Writer. Only the goroutine that writes may call it.
func (g *Growing) SetReserver(reserve func(size int64) error) { g.writer.SetReserver(reserve) }

// Inode returns the file's inode number.
func (g *Growing) Inode() uint64 { return g.writer.inode }

// writeLock lets one Growing of this process write at a time, which keeps the queue of the device
// short. See journal/design/large-push-pacing.md.
var writeLock sync.Mutex

// Write is elastic work. Backpressure makes its wait slow the sender and the indexer too.
func (g *Growing) Write(data []byte) (written int, err error) {
	previousCount := len(g.writer.checksums)
	// A file has at most one waiting write, which is never refused.
	_ = limiter.Get().WaitForDisk(context.Background(), scheduler.Key{Repository: g.Inode()}, int64(len(data)))
	g.writer.isContended = limiter.Get().HasInteractiveWork()
	g.writer.bypassesCache = g.writer.isContended && g.writer.size >= cachedPrefixBytes && !g.hasReader.Load()
	writeLock.Lock()
	written, err = g.writer.Write(data)
	writeLock.Unlock()
	if err != nil {
		g.Fail(err)
	} else if count := len(g.writer.checksums); count > previousCount {
		g.applyChange(func() { g.size, g.checksums = int64(count)*ChunkBytes, g.writer.checksums })
	}
	return written, err
}

// Finish appends the trailer and makes the last chunk readable.
func (g *Growing) Finish() error {
	if err := g.writer.Finish(); err != nil {
		g.Fail(err)
		return err
	}
	g.applyChange(func() { g.size, g.checksums, g.complete = g.writer.size, g.writer.checksums, true })
	return nil
}

// Fail makes readers return err, unless the file is complete. Any goroutine may call it.
func (g *Growing) Fail(err error) { g.applyChange(func() { g.err = err }) }

// Close fails an incomplete file and removes the temporary path. Any goroutine may call it.
func (g *Growing) Close() {
	g.Fail(status.Errorf(status.Unavailable, "file was removed before it was complete"))
	g.writer.Close()
}

func (g *Growing) applyChange(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.complete && g.err == nil {
		change()
		close(g.changed)
		g.changed = make(chan struct{})
	}
}

// GetProgress returns the number of readable bytes and whether that is the final size.
func (g *Growing) GetProgress() (size int64, complete bool, err error) {
	return g.WaitForBytes(context.Background(), -1)
}

// WaitForBytes is GetProgress once the size exceeds offset or the file is complete or has failed.
func (g *Growing) WaitForBytes(ctx context.Context, offset int64) (size int64, complete bool, err error) {
	if offset >= 0 {
		g.hasReader.Store(true)
	}
	for {
		// Progress made before ctx ended takes precedence over the cancellation.
		cause := context.Cause(ctx)
		g.mutex.Lock()
		size, complete, err = g.size, g.complete, g.err
		changed := g.changed
		g.mutex.Unlock()
		if size > offset || complete || err != nil {
			return size, complete, err
		}
		if cause != nil {
			return 0, false, cause
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// WaitForChunk implements Source.
func (g *Growing) WaitForChunk(ctx context.Context, index int) error {
	_, _, err := g.WaitForBytes(ctx, int64(index)*ChunkBytes)
	return err
}

// ReadChunk implements Source.
func (g *Growing) ReadChunk(index int, buffer []byte) (Chunk, error) {
	g.mutex.Lock()
	size, checksums := g.size, g.checksums
	g.mutex.Unlock()
	if err := checkRange(index, index+1, len(checksums)); err != nil {
		return Chunk{}, err
	}
	return readChunk(g.writer.file, size, index, checksums[index], buffer)
}
