package chunkcache

import (
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// The kernel flushes dirty pages in bursts, and a sync of the log waits behind a burst. So one goroutine
// writes fetched chunks to the device one at a time. No reader waits for it. See journal/design/batch-writes.md.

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
			c.writeBackChunk(chunk)
		case <-c.lifetime.Done():
			return
		}
	}
}

// writeBackChunk takes no reference to the file, because that would count as a use and delay its eviction.
func (c *Cache) writeBackChunk(chunk dirtyChunk) {
	c.mutex.Lock()
	file := c.files[chunk.extent]
	c.mutex.Unlock()
	if file != nil {
		_ = file.WriteBackChunk(chunk.index) // A read detects a chunk that the device has lost, and fetches it again.
	}
}
