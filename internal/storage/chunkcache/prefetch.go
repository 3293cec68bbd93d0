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
	// An extent is prefetched when burstCallCount calls name it within one burstWindow.
	burstCallCount = 8
	burstWindow    = 30 * time.Second
	// maxPrefetchBytes excludes the packs of long histories, of which a shallow clone reads little.
	maxPrefetchBytes       = 256 << 20
	prefetchBytesPerSecond = 32 << 20
	maxCountedExtents      = 16384
	maxQueuedPrefetches    = 256
)

type prefetcher struct {
	queue chan model.Extent

	mutex       sync.Mutex
	windowStart time.Time
	callCounts  map[model.Extent]int
}

// Prefetch records that extents are likely to be read here, and copies in the background
// those that a burst of calls has named. It does not block.
func (c *Cache) Prefetch(extents []model.Extent) {
	p := &c.prefetcher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.windowStart) > burstWindow || len(p.callCounts) > maxCountedExtents {
		clear(p.callCounts)
		p.windowStart = time.Now()
	}
	for _, extent := range extents {
		p.callCounts[extent]++
		if p.callCounts[extent] == burstCallCount && extent.Size <= min(maxPrefetchBytes, c.config.MaxBytes/4) {
			select {
			case p.queue <- extent:
			default:
			}
		}
	}
}

func (c *Cache) runPrefetches() {
	limiter := rate.NewLimiter(prefetchBytesPerSecond/chunkfile.ChunkBytes, chunkfile.ReadaheadChunks)
	for {
		select {
		case extent := <-c.prefetcher.queue:
			if err := c.prefetchExtent(extent, limiter); err != nil {
				slog.Debug("prefetch extent", "extent", extent.ID, "error", err)
			}
		case <-c.lifetime.Done():
			return
		}
	}
}

// prefetchExtent takes one token of limiter for each missing chunk.
func (c *Cache) prefetchExtent(extent model.Extent, limiter *rate.Limiter) error {
	file, err := c.Acquire(extent)
	if err != nil {
		return err
	}
	defer file.Release()
	end := chunkfile.CountChunks(extent.Size)
	for index := 0; file.GetUsage().StoredBytes < extent.Size; index++ {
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
