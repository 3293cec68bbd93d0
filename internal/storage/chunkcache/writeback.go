package chunkcache

import (
	"log/slog"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// The kernel flushes dirty pages in bursts, and a sync of the log waits behind a burst. So one goroutine
// writes fetched chunks to the device one at a time. No reader waits for it. See journal/batch-writes.md.

// maxQueuedWritebacks is 2 GiB of chunks. The kernel writes the chunks that find the queue full.
const maxQueuedWritebacks = 4096

type dirtyChunk struct {
	extent model.Extent
	index  int
}

// queueWriteback does not block. It skips a one-off extent, which is usually removed before any
// of it reaches the device, and an extent of one chunk.
func (c *Cache) queueWriteback(extent model.Extent, index int) {
	if IsOneOff(extent.ID) || extent.Size < chunkfile.ChunkBytes {
		return
	}
	select {
	case c.dirtyChunks <- dirtyChunk{extent, index}:
	default:
	}
}

func (c *Cache) runWriteback() {
	for {
		select {
		case chunk := <-c.dirtyChunks:
			if file := c.acquireExisting(chunk.extent); file != nil {
				// Reads detect a chunk that the device has lost, and fetch it again.
				if err := file.WriteBackChunk(chunk.index); err != nil {
					slog.Debug("write back a cached chunk", "extent", chunk.extent.ID, "index", chunk.index, "error", err)
				}
				file.Release()
			}
		case <-c.lifetime.Done():
			return
		}
	}
}
