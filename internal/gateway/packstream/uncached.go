package packstream

import (
	"errors"
	"hash"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/chunkfile"
)

// uncachedChunk is the last chunk that a stream has read without the cache. data is empty before the first read.
type uncachedChunk struct {
	extent model.Extent
	offset int64
	data   []byte
}

// loadChunk reports whether chunk is readable from its file. Otherwise the cache has no space for it.
func (s *Stream) loadChunk(chunk chunkLocation, slot *limiter.Slot) (isLoaded bool, err error) {
	if s.uncached == nil {
		if err := s.schedule.waitForChunk(s.ctx, chunk, slot); !errors.Is(err, chunkcache.ErrNoSpace) {
			return err == nil, err
		}
		s.uncached = &uncachedChunk{data: make([]byte, 0, chunkfile.ChunkBytes)}
	}
	return chunk.file.GetLoaded().FindMissing(chunk.index, chunk.index+1) > chunk.index, nil
}

// sendUncachedRange is output.writeRange for a range within one chunk that is not loaded.
func (s *Stream) sendUncachedRange(out *output, extent model.Extent, offset int64, length int, checksum hash.Hash) error {
	chunk, start := s.uncached, offset-offset%chunkfile.ChunkBytes
	if len(chunk.data) == 0 || chunk.extent != extent || chunk.offset != start {
		out.slot.Release()
		data := chunk.data[:min(chunkfile.ChunkBytes, extent.Size-start)]
		chunk.data = data[:0]
		if err := s.streamer.cache.ReadWithoutCaching(s.ctx, extent, data, start); err != nil {
			return err
		}
		*chunk = uncachedChunk{extent: extent, offset: start, data: data}
	}
	data := chunk.data[offset-start:][:length]
	out.slot.Acquire(length)
	if checksum != nil {
		checksum.Write(data)
	}
	return out.writeBytes(data)
}
