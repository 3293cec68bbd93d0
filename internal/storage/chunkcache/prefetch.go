package chunkcache

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

const (
	// A blob is prefetched when burstCallCount calls name it within one burstWindow.
	burstCallCount = 8
	burstWindow    = 30 * time.Second
	// maxPrefetchBytes excludes the packs of long histories, of which a shallow clone reads little.
	maxPrefetchBytes       = 256 << 20
	prefetchBytesPerSecond = 32 << 20
	maxCountedBlobs        = 16384
	maxQueuedPrefetches    = 256
)

type prefetcher struct {
	queue chan model.Blob

	mutex       sync.Mutex
	windowStart time.Time
	callCounts  map[model.Blob]int
}

// Prefetch records that blobs are likely to be read here, and copies in the background
// those that a burst of calls has named. It does not block.
func (c *Cache) Prefetch(blobs []model.Blob) {
	p := &c.prefetcher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.windowStart) > burstWindow || len(p.callCounts) > maxCountedBlobs {
		clear(p.callCounts)
		p.windowStart = time.Now()
	}
	for _, blob := range blobs {
		p.callCounts[blob]++
		if p.callCounts[blob] == burstCallCount && blob.Size <= min(maxPrefetchBytes, c.config.MaxBytes/4) {
			select {
			case p.queue <- blob:
			default:
			}
		}
	}
}

func (c *Cache) runPrefetches() {
	limiter := rate.NewLimiter(prefetchBytesPerSecond/chunkfile.ChunkBytes, chunkfile.ReadaheadChunks)
	for {
		select {
		case blob := <-c.prefetcher.queue:
			if err := c.prefetchBlob(blob, limiter); err != nil {
				slog.Debug("prefetch blob", "blob", blob.ID, "error", err)
			}
		case <-c.lifetime.Done():
			return
		}
	}
}

// prefetchBlob takes one token of limiter for each missing chunk.
func (c *Cache) prefetchBlob(blob model.Blob, limiter *rate.Limiter) error {
	file, err := c.Acquire(blob)
	if err != nil {
		return err
	}
	defer file.Release()
	end := chunkfile.CountChunks(blob.Size)
	for index := 0; file.GetUsage().StoredBytes < blob.Size; index++ {
		if index = file.GetLoaded().FindMissing(index, end); index == end {
			break
		}
		if err := limiter.Wait(c.lifetime); err != nil {
			return err
		}
		if err := file.Load(c.lifetime, index, index+1); err != nil {
			return err
		}
	}
	return nil
}
