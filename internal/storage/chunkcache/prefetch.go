package chunkcache

import (
	"log/slog"
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

const (
	// An extent is prefetched when burstCallCount calls name it within one burstWindow.
	burstCallCount = 8
	burstWindow    = 30 * time.Second
	// maxPrefetchBytes excludes the packs of long histories, of which a shallow clone reads little.
	maxPrefetchBytes    = 256 << 20
	maxCountedExtents   = 16384
	maxQueuedPrefetches = 256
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
	for {
		select {
		case extent := <-c.prefetcher.queue:
			if err := c.prefetchExtent(extent); err != nil {
				slog.Debug("prefetch extent", "extent", extent.ID, "error", err)
			}
		case <-c.lifetime.Done():
			return
		}
	}
}

func (c *Cache) prefetchExtent(extent model.Extent) error {
	file, err := c.Acquire(extent)
	if err != nil {
		return err
	}
	defer file.Release()
	if file.GetUsage().StoredBytes == extent.Size {
		return nil
	}
	return file.LoadWithPriority(c.lifetime, 0, chunkfile.CountChunks(extent.Size), chunkfile.Elastic)
}
