package packstream

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/bulk"
)

const (
	hotPackCacheBytes    = 256 << 20
	maxHotPackBytes      = hotPackCacheBytes / 2
	hotPackOverheadBytes = 16 << 10 // It limits the packs that are only counted to 16,384.
	hotPackIdleTimeout   = 30 * time.Second
	// A pack is copied to memory at its hotRequestCount-th request.
	hotRequestCount = 8
)

type hotPackKey struct {
	plan     planKey
	sideBand bool
}

// hotPack either counts the requests for a pack or has its data.
type hotPack struct {
	requestCount atomic.Int64
	data         []byte
}

// hotPackCache holds complete responses that many clones share. Sending one needs no file read,
// checksum or framing, and cannot fail for a lost blob.
type hotPackCache struct {
	packs *otter.Cache[hotPackKey, *hotPack]
	// fillMutex bounds the memory outside of packs to one pack.
	fillMutex sync.Mutex
}

func newHotPackCache() *hotPackCache {
	return &hotPackCache{packs: otter.Must(&otter.Options[hotPackKey, *hotPack]{
		MaximumWeight:    hotPackCacheBytes,
		Weigher:          func(_ hotPackKey, pack *hotPack) uint32 { return uint32(hotPackOverheadBytes + len(pack.data)) },
		ExpiryCalculator: otter.ExpiryAccessing[hotPackKey, *hotPack](hotPackIdleTimeout),
	})}
}

// findHotPack counts a request and returns the bytes that Send must write, or nil.
func (s *Stream) findHotPack(sideBand bool) []byte {
	if s.prefixLength == 0 || s.size <= bufferBytes || s.size > maxHotPackBytes {
		return nil
	}
	cache, key := s.streamer.hotPacks, hotPackKey{s.computeKey(s.plan.Segments), sideBand}
	cached, _ := cache.packs.ComputeIfAbsent(key, func() (*hotPack, bool) { return new(hotPack), false })
	if cached.data != nil || cached.requestCount.Add(1)%hotRequestCount != 0 || !cache.fillMutex.TryLock() {
		return cached.data
	}
	defer cache.fillMutex.Unlock()
	data, err := s.copyToMemory(sideBand)
	if err != nil {
		return nil // Streaming meets the same error and can recover from it.
	}
	cache.packs.Set(key, &hotPack{data: data})
	return data
}

func (s *Stream) copyToMemory(sideBand bool) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, s.Size(sideBand)))
	out := newLocalOutput(buffer)
	defer out.release()
	trial := *s // It consumes the load schedule.
	err := trial.sendPack(out, sideBand)
	return buffer.Bytes(), err
}

func sendHotPack(w io.Writer, data []byte) error {
	slot := bulk.FindSlot(w)
	defer slot.Release()
	for part := range slices.Chunk(data, bufferBytes) {
		slot.Acquire()
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}
