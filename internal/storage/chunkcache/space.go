package chunkcache

import (
	"context"
	"fmt"
	"os"
	"time"

	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// sharedAllowanceBytes lets a node with a low disk still share the small results that forks are cloned from.
const sharedAllowanceBytes = 64 << 20

// ErrNoSpace is part of the error of a load or write for which the cache's disk has no space.
var ErrNoSpace = status.Errorf(status.Unavailable, "the cache has no disk space")

func (c *Cache) handleReserve(_ context.Context, request *reserveRequest) (*empty, error) {
	switch {
	case !isNodeLocal(request.ID):
		return &empty{}, c.config.Store.ReserveStageBytes(request.ID, request.Size)
	case IsOneOff(request.ID):
		return &empty{}, c.reserveRequiredBytes(request.Size)
	}
	return &empty{}, c.reserveSharedBytes(request.Size)
}

// reserveRequiredBytes precedes the write of size bytes without which a request fails. They may exceed MaxBytes.
// A refusal has the code Unavailable, so that the request is repeated at the next owner.
func (c *Cache) reserveRequiredBytes(size int64) error {
	err := c.disk.ReserveTemporary(size, c.estimatedBytes.Load(), diskspace.CacheAllowanceBytes)
	if err != nil { // The eviction may have brought the cache within its allowance.
		err = c.disk.ReserveTemporary(size, c.estimatedBytes.Load(), diskspace.CacheAllowanceBytes)
	}
	if err != nil {
		return fmt.Errorf("%w for %d bytes: %s", ErrNoSpace, size, err.Error())
	}
	c.addStoredBytes(size)
	return nil
}

// reserveSharedBytes precedes the write of size bytes that only save work. They never exceed MaxBytes.
func (c *Cache) reserveSharedBytes(size int64) error {
	c.sharedReservationMutex.Lock()
	defer c.sharedReservationMutex.Unlock()
	if !c.hasRoomForSharedBytes(size) {
		if c.evictForReservation(time.Now(), size, minOwnRetention); !c.hasRoomForSharedBytes(size) {
			return status.Errorf(status.Unavailable, "the cache has no room for %d more bytes: it has %d of %d, and its disk has %d free",
				size, c.estimatedBytes.Load(), c.config.MaxBytes, c.disk.GetFreeBytes())
		}
	}
	return c.reserveRequiredBytes(size)
}

func (c *Cache) hasRoomForSharedBytes(size int64) bool {
	totalBytes := c.estimatedBytes.Load() + size
	return totalBytes <= c.config.MaxBytes && (totalBytes <= sharedAllowanceBytes || c.disk.GetFreeBytes()-size >= c.config.minFreeBytes)
}

// reclaimSpace evicts for a write that the disk would otherwise refuse.
func (c *Cache) reclaimSpace() { c.evictForReservation(time.Now(), 0, reclaimRetention) }

// measureUnfinishedFiles returns the size of the node-local extents that are being written.
func (c *Cache) measureUnfinishedFiles() (totalBytes int64) {
	entries, _ := os.ReadDir(c.getTemporaryDirectory()) // The first writer creates the directory.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}
