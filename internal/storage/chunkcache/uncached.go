package chunkcache

import (
	"context"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/status"
)

// ReadWithoutCaching fills output from extent.
// offset is the start of a chunk. It adds nothing to the cache, so it needs no disk space, and a scan of all
// extents does not evict those that requests use.
func (c *Cache) ReadWithoutCaching(ctx context.Context, extent model.Extent, output []byte, offset int64) error {
	first, end := chunkfile.FindChunks(offset, int64(len(output)))
	if c.isOwn(extent) || !extent.IsRows() && !isNodeLocal(extent.ID) && c.config.Store.Has(extent.ID) {
		if file := c.acquireExisting(extent); file != nil {
			defer file.Release()
			if err := file.Load(ctx, first, end); err != nil {
				return err
			}
			return file.ReadLoaded(output, offset, nil)
		}
	}
	for index := first; index < end; index++ {
		part := output[:min(len(output), chunkfile.ChunkBytes)]
		output = output[len(part):]
		var once sync.Once // A hedged read can deliver the chunk twice.
		err := c.fetchFromHolders(ctx, extent, index, func(chunk chunkfile.Chunk) error {
			if len(chunk.Data) != len(part) {
				return status.Errorf(status.Unavailable, "chunk %d of extent %s has %d bytes, expected %d", index, extent.ID, len(chunk.Data), len(part))
			}
			once.Do(func() { copy(part, chunk.Data) })
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
