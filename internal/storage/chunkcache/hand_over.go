package chunkcache

import (
	"context"
	"time"

	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/wait"
)

// A node-local extent disappears when its origin stops. A response can then continue from a new
// plan only if no compaction has changed it. So a reader copies the whole extent at once, however
// slow its client is, and a stopping origin waits for those copies.

// copyIdleInterval exceeds the time between two chunk requests of a running copy.
const copyIdleInterval = time.Second

// startCopy loads all chunks of file in the background.
func (c *Cache) startCopy(file *chunkfile.File) {
	file.Retain()
	go func() {
		defer file.Release()
		// A reader loads a missing chunk again, and reports the error if that fails too.
		_ = file.LoadWithPriority(c.lifetime, 0, chunkfile.CountChunks(file.Size()), chunkfile.Elastic)
	}()
}

// WaitForCopies returns once no node is copying a node-local extent from this one, or ctx ends.
func (c *Cache) WaitForCopies(ctx context.Context) {
	for last := c.lastOriginRead.Load(); last != nil && time.Since(*last) < copyIdleInterval; last = c.lastOriginRead.Load() {
		if !wait.Sleep(ctx, copyIdleInterval-time.Since(*last)) {
			return
		}
	}
}
