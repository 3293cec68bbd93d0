package chunkfile

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"gitfleet/internal/limiter"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

const (
	// ReadaheadChunks is the number of chunks that one sequential reader loads concurrently.
	ReadaheadChunks = 8
	// Fetched chunks of a file above pacedFileBytes start their writeback at once, so that
	// the kernel does not flush them in one burst.
	pacedFileBytes = 256 << 20
)

var damagedChunks = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_blob_damaged_chunks_total", Help: "Reads of a stored chunk that failed or did not match its checksum.",
})

// load is the single-flight verification or fetch of one chunk.
type load struct {
	done chan struct{}
	err  error
	// endWait is nil unless the fetch first waits for the limiter.
	endWait context.CancelFunc
}

// Priority says whether the fetch of a chunk waits for the limiter. An interactive reader ends that wait.
type Priority uint8

// The priorities.
const (
	Interactive Priority = iota
	Elastic
)

// ChoosePriority returns the priority of a request that reads chunkCount chunks.
func ChoosePriority(chunkCount int) Priority {
	if chunkCount > ReadaheadChunks {
		return Elastic
	}
	return Interactive
}

func checkRange(first, end, chunkCount int) error {
	if first < 0 || first > end || end > chunkCount {
		return status.Errorf(status.Internal, "chunk range [%d, %d) is outside a file of %d chunks", first, end, chunkCount)
	}
	return nil
}

// Load makes the chunks [first, end) readable. Loads that it has started outlive ctx,
// because other callers may share them.
func (f *File) Load(ctx context.Context, first, end int) error {
	return f.LoadWithPriority(ctx, first, end, Interactive)
}

// LoadWithPriority is Load for a caller that may need many chunks.
func (f *File) LoadWithPriority(ctx context.Context, first, end int, priority Priority) error {
	if err := checkRange(first, end, CountChunks(f.size)); err != nil {
		return err
	}
	for {
		index, pending := f.startLoads(first, end, priority)
		if pending == nil {
			return nil
		}
		start := time.Now()
		select {
		case <-pending.done:
			timeline.RecordStage(ctx, "load-chunks", start)
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "load chunk %d: %v", index, ctx.Err())
		}
		if pending.err != nil {
			return pending.err
		}
		first = index + 1
	}
}

// Repair is Load for chunks that may be damaged although they have been loaded.
func (f *File) Repair(ctx context.Context, first, end int) error {
	f.invalidateChunks()
	return f.Load(ctx, first, end)
}

// invalidateChunks makes Load verify each chunk again. Damage is rarely confined to one.
func (f *File) invalidateChunks() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.loaded)
}

// StartReadahead starts loading up to ReadaheadChunks chunks of [first, end).
func (f *File) StartReadahead(first, end int, priority Priority) {
	f.startLoads(first, min(end, first+ReadaheadChunks, CountChunks(f.size)), priority)
}

// startLoads starts a window of loads at the first missing chunk of [first, end), and
// returns that chunk's load, or nil if there is none.
func (f *File) startLoads(first, end int, priority Priority) (int, *load) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if first = f.loaded.FindMissing(first, end); first >= end {
		return end, nil
	}
	for index := first; index < min(end, first+ReadaheadChunks); index++ {
		if !f.loaded.contains(index) && f.loads[index] == nil {
			f.startLoad(index, priority)
		} else if running := f.loads[index]; running != nil && running.endWait != nil && priority == Interactive {
			running.endWait()
		}
	}
	return first, f.loads[first]
}

func (f *File) startLoad(index int, priority Priority) {
	running, isStored := &load{done: make(chan struct{})}, f.stored.contains(index)
	f.loads[index] = running
	f.references++
	if isStored || priority == Interactive {
		go f.runLoad(index, running, isStored)
		return
	}
	waiting, endWait := context.WithCancel(context.Background())
	running.endWait = endWait
	go func() {
		defer endWait()
		// The fetch proceeds after a refusal too, because a response may have begun.
		_ = limiter.Get().WaitForCPU(waiting, scheduler.Key{Repository: f.inode}, limiter.EstimateWriteCost(int64(getChunkLength(f.size, index))))
		f.runLoad(index, running, false)
	}()
}

func (f *File) runLoad(index int, running *load, stored bool) {
	ctx := context.Background()
	if !stored {
		running.err = f.fetchChunk(ctx, index)
	} else if verifyBuffers.runWithBuffer(ctx, func(buffer []byte) error { return f.verifyChunk(f.file, index, buffer) }) != nil {
		running.err = f.replaceChunk(ctx, index)
	}
	f.mutex.Lock()
	delete(f.loads, index)
	if running.err == nil {
		f.loaded.AddRange(index, index+1)
	}
	f.mutex.Unlock()
	f.Release()
	close(running.done)
}

// verifyChunk checks a chunk and its part of the block table.
func (f *File) verifyChunk(source io.ReaderAt, index int, buffer []byte) error {
	chunk, err := f.readChunk(source, index, buffer)
	if err != nil {
		return err
	}
	table := make([]byte, getTableBytes(int64(len(chunk.Data))))
	if _, err = source.ReadAt(table, f.getTableOffset(index)); err == nil {
		err = verifyChecksum(table, chunk.Checksum)
	}
	if err != nil {
		f.reportDamage(fmt.Errorf("block table of chunk %d: %w", index, err))
	}
	return err
}

func (f *File) getTableOffset(index int) int64 { return f.size + int64(index)*chunkTableBytes }

func (f *File) fetchChunk(ctx context.Context, index int) error {
	var mutex sync.Mutex
	isStored := false
	return f.fetch(ctx, index, func(chunk Chunk) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if !isStored {
			err = f.storeChunk(index, chunk)
			isStored = err == nil
		}
		return err
	})
}

func (f *File) replaceChunk(ctx context.Context, index int) error {
	if err := f.fetchChunk(ctx, index); err != nil {
		return err
	}
	return durable.Sync(f.file)
}

func (f *File) storeChunk(index int, chunk Chunk) error {
	f.mutex.Lock()
	stored, checksum := f.stored.contains(index), f.checksums[index]
	f.mutex.Unlock()
	if len(chunk.Data) != getChunkLength(f.size, index) || stored && chunk.Checksum != checksum {
		return status.Errorf(status.Unavailable, "fetched chunk %d (%d bytes, checksum %08x) belongs to different content",
			index, len(chunk.Data), chunk.Checksum)
	}
	offset := int64(index) * ChunkBytes
	if _, err := durable.WriteAt(f.file, chunk.Data, offset); err != nil {
		return err
	}
	if _, err := durable.WriteAt(f.file, chunk.computeTable(), f.getTableOffset(index)); err != nil {
		return err
	}
	if f.size > pacedFileBytes {
		if err := durable.SyncRange(f.file, offset, ChunkBytes, unix.SYNC_FILE_RANGE_WRITE); err != nil {
			return err
		}
	}
	if stored {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.checksums[index] = chunk.Checksum
	f.stored.AddRange(index, index+1)
	f.storedBytes += int64(len(chunk.Data))
	return nil
}

// WriteBackChunk passes the dirty pages of a chunk to the device and waits for it. The chunk does not become
// durable. The caller needs no reference: the call fails if the file has been closed.
func (f *File) WriteBackChunk(index int) error {
	return durable.SyncRange(f.file, int64(index)*ChunkBytes, ChunkBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// WaitForChunk implements Source.
func (f *File) WaitForChunk(ctx context.Context, index int) error {
	return f.Load(ctx, index, index+1)
}

// ReadChunk implements Source. It verifies the chunk on every call, and leaves a damaged
// one for the next Load to repair.
func (f *File) ReadChunk(index int, buffer []byte) (Chunk, error) {
	if err := checkRange(index, index+1, CountChunks(f.size)); err != nil {
		return Chunk{}, err
	}
	return f.readChunk(f.file, index, buffer)
}

func (f *File) readChunk(source io.ReaderAt, index int, buffer []byte) (Chunk, error) {
	f.mutex.Lock()
	checksum := f.checksums[index]
	f.mutex.Unlock()
	chunk, err := readChunk(source, f.size, index, checksum, buffer)
	if err != nil {
		f.reportDamage(fmt.Errorf("chunk %d: %w", index, err))
	}
	return chunk, err
}

func (f *File) reportDamage(err error) {
	damagedChunks.Inc()
	slog.Warn("extent file is damaged", "path", f.Path(), "error", err)
	f.invalidateChunks()
}
