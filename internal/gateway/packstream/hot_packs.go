package packstream

import (
	"context"
	"io"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/socket"
)

const (
	// hotPackCacheBytes bounds the files of hot packs, which are part of the chunk cache.
	hotPackCacheBytes    = 1 << 30
	maxHotPackBytes      = 128 << 20
	hotPackOverheadBytes = 64 << 10 // It limits the packs that are only counted to 16,384.
	hotPackIdleTimeout   = 30 * time.Second
	// A pack is written to a file at its hotRequestCount-th request. A batch with a few clones of each
	// of many commits stays below that, so it writes no second copy of its derived packs.
	hotRequestCount = 16
)

type hotPackKey struct {
	plan     planKey
	sideBand bool
}

// hotPack either counts the requests for a pack or names its file.
type hotPack struct {
	requestCount atomic.Int64
	// extent has the bytes that Send writes. Its size is 0 while requests are counted.
	extent model.Extent
	// digests has one element for each multiple of bufferBytes below extent.Size: the digest up to there.
	digests []digest
}

// hotPackCache lists complete responses that many clones share. The kernel sends one from the
// page cache, without framing and without a copy in the node.
type hotPackCache struct {
	packs     *otter.Cache[hotPackKey, *hotPack]
	isWriting atomic.Bool
}

func newHotPackCache(files *chunkcache.Cache) *hotPackCache {
	return &hotPackCache{packs: otter.Must(&otter.Options[hotPackKey, *hotPack]{
		MaximumWeight:    uint64(max(1, min(hotPackCacheBytes, files.GetMaxBytes()/4))),
		Weigher:          func(_ hotPackKey, pack *hotPack) uint32 { return uint32(hotPackOverheadBytes + pack.extent.Size) },
		ExpiryCalculator: otter.ExpiryAccessing[hotPackKey, *hotPack](hotPackIdleTimeout),
		OnDeletion: func(deleted otter.DeletionEvent[hotPackKey, *hotPack]) {
			if deleted.Value.extent.Size > 0 {
				files.Remove(deleted.Value.extent)
			}
		},
	})}
}

// sendHotPack counts a request and sends the pack from its file, if it has one. Unless it is
// finished, the caller streams the rest after out.writer.sent.
func (s *Stream) sendHotPack(out *output, sideBand bool) (isFinished bool) {
	cache := s.streamer.hotPacks
	if s.prefixLength == 0 || s.size <= bufferBytes || s.size > min(maxHotPackBytes, int64(cache.packs.GetMaximum()/2)) {
		return false
	}
	key := hotPackKey{s.computeKey(s.plan.Segments), sideBand}
	cached, _ := cache.packs.ComputeIfAbsent(key, func() (*hotPack, bool) { return new(hotPack), false })
	if cached.extent.Size == 0 {
		if cached.requestCount.Add(1)%hotRequestCount == 0 && cache.isWriting.CompareAndSwap(false, true) {
			s.streamer.startHotPack(key, s.plan)
		}
		return false
	}
	if err := cached.send(s.streamer.cache, out); err != nil {
		cache.packs.Invalidate(key)
		return false
	}
	return true
}

// send fails if the file is lost or damaged. It leaves a failure of the client in out.writer.err.
func (p *hotPack) send(files *chunkcache.Cache, out *output) error {
	file, err := files.Acquire(p.extent)
	if err != nil {
		return err
	}
	defer file.Release()
	writer := &out.writer
	sender, _ := writer.client.(socket.FileSender)
	var mapping []byte
	if sender == nil || !sender.CanSendFile() {
		if mapping, err = file.Map(); err != nil {
			return err
		}
		// A file that fails between its verification and its use aborts only this response.
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	}
	for index := 0; index < len(p.digests) && writer.err == nil; index++ {
		writer.sent = p.digests[index]
		offset, length := writer.sent.size, int(min(bufferBytes, p.extent.Size-writer.sent.size))
		out.slot.Acquire(length)
		verified, err := file.VerifyRange(out.buffer[:length], offset)
		switch {
		case err != nil:
			return err
		case mapping != nil:
			_, writer.err = writer.client.Write(mapping[offset:][:length])
		default:
			writer.err = sender.SendFile(verified, offset, length)
		}
	}
	return nil
}

// startHotPack writes the file of a pack in the background. After a failure, the pack is streamed as before.
func (s *Streamer) startHotPack(key hotPackKey, plan *model.Plan) {
	var recorder digestRecorder
	s.cache.StartLocalWrite(func(ctx context.Context, file io.Writer) error {
		stream, err := s.Open(ctx, plan)
		if err != nil {
			return err
		}
		defer stream.Close()
		recorder.output = file
		out := newOutput(&recorder, 0) // It holds no limiter.Slot, because it waits for the disk.
		defer out.release()
		return stream.sendPack(out, key.sideBand)
	}, func(extent model.Extent, err error) {
		if err == nil {
			s.hotPacks.packs.Set(key, &hotPack{extent: extent, digests: recorder.digests})
		}
		s.hotPacks.isWriting.Store(false)
	})
}

// digestRecorder computes hotPack.digests for what it writes to output.
type digestRecorder struct {
	output  io.Writer
	current digest
	digests []digest
}

func (r *digestRecorder) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if r.current.size%bufferBytes == 0 {
			r.digests = append(r.digests, r.current)
		}
		count := min(len(remaining), bufferBytes-int(r.current.size%bufferBytes))
		r.current.addBytes(remaining[:count])
		remaining = remaining[count:]
	}
	return r.output.Write(data)
}
