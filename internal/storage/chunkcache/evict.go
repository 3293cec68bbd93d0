package chunkcache

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

const (
	sweepInterval = 10 * time.Second
	idleRetention = 3 * time.Minute
	// minOwnRetention protects an extent that this node created until the plans that name it
	// have been opened. It is also the lifetime of an unread one-off extent.
	minOwnRetention = time.Minute
	// reclaimRetention replaces minOwnRetention for shared extents when a write lacks space. They can be built again.
	reclaimRetention = 5 * time.Second
	// maxFileCount bounds the cache's file descriptors.
	maxFileCount = 4096
	// minEvictionInterval bounds the cost of eviction while files in use exceed the limits.
	minEvictionInterval = 100 * time.Millisecond
)

type entry struct {
	chunkfile.Usage
	extent model.Extent
	file   *chunkfile.File
}

func (c *Cache) listEntries() []entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := make([]entry, 0, len(c.files))
	for extent, file := range c.files {
		entries = append(entries, entry{Usage: file.GetUsage(), extent: extent, file: file})
	}
	return entries
}

func (c *Cache) addStoredBytes(count int64) {
	if c.estimatedBytes.Add(count) > c.config.MaxBytes || c.disk.GetFreeBytes() < c.config.minFreeBytes {
		c.evictionSignal.Notify()
	}
}

func (c *Cache) runSweeps() {
	for ticks := time.Tick(sweepInterval); ; {
		select {
		case now := <-ticks:
			c.touchSources()
			c.evictFiles(now)
			chunkfile.RemoveAbandoned(c.getTemporaryDirectory(), now)
		case <-c.evictionSignal:
			c.evictFiles(time.Now())
			time.Sleep(minEvictionInterval)
		case <-c.lifetime.Done():
			return
		}
	}
}

// evictFiles removes expired files, and the least recently used ones above the limits.
// It removes only whole files: workers rely on a loaded chunk for as long as they have its file open.
func (c *Cache) evictFiles(now time.Time) { c.evictForReservation(now, 0, minOwnRetention) }

// evictForReservation is evictFiles that leaves room for requiredBytes. Above the limits, it keeps the
// shared extents of this node for sharedRetention.
func (c *Cache) evictForReservation(now time.Time, requiredBytes int64, sharedRetention time.Duration) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	previousEstimate := c.estimatedBytes.Load()
	entries := c.listEntries()
	slices.SortFunc(entries, func(a, b entry) int { return a.LastUse.Compare(b.LastUse) })
	fileCount, totalBytes := len(entries), c.measureUnfinishedFiles()
	for _, entry := range entries {
		totalBytes += entry.DiskBytes
	}
	maxBytes := min(c.config.MaxBytes, totalBytes+c.disk.GetFreeBytes()-c.config.minFreeBytes) - requiredBytes
	for _, entry := range entries {
		overLimit := totalBytes > maxBytes || fileCount > c.fileLimit
		retention := c.getRetention(entry.extent, now, overLimit)
		if overLimit && !IsOneOff(entry.extent.ID) {
			retention = min(retention, sharedRetention)
		}
		if entry.file.GetUsage().IsIdle(now, retention) {
			c.removeFile(entry.extent, entry.file)
			fileCount--
			totalBytes -= entry.DiskBytes
		}
	}
	c.estimatedBytes.Add(totalBytes - previousEstimate)
	storedBytes.Set(float64(totalBytes))
}

func (c *Cache) getRetention(extent model.Extent, now time.Time, overLimit bool) time.Duration {
	switch {
	case overLimit && !c.isOwn(extent):
		return 0
	case !overLimit && c.isOwn(extent) && IsLongLived(extent):
		return LongLivedRetention
	case overLimit || IsOneOff(extent.ID) || now.UnixMilli() < c.earlyExpiryEnd.Load():
		return minOwnRetention
	}
	return idleRetention
}

// touchSources keeps the originals of the acquired, partly cached extents from expiring
// while a slow client has not reached them yet.
func (c *Cache) touchSources() {
	extentsByHolder := map[model.NodeID][]model.Extent{}
	for _, entry := range c.listEntries() {
		if entry.InUse && entry.StoredBytes < entry.extent.Size {
			for _, holder := range c.listHolders(entry.extent) {
				extentsByHolder[holder] = append(extentsByHolder[holder], entry.extent)
			}
		}
	}
	for holder, extents := range extentsByHolder {
		c.background.Go(func() {
			ctx, cancel := context.WithTimeout(c.lifetime, sweepInterval)
			defer cancel()
			// The next sweep repeats a failed call.
			_, _ = touchMethod.Call(ctx, c.config.Network.Peer(holder), &touchRequest{Extents: extents})
		})
	}
}
