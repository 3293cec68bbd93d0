package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/tempfile"
)

// A node names each large pack of a fetch that it has authorized. The cache answers only such a name, so it gives no client
// anything that the node would not have sent. Its files are unlinked: nothing else can open them, and they end with the process.

const (
	maxCachedPackCount = 1024
	// A purge cannot reach the cache, so an entry ends after packIdleTimeout without a use, and after maxPackAge at the latest.
	packIdleTimeout = 10 * time.Minute
	maxPackAge      = time.Hour
)

var errCacheFailed = errors.New("the proxy's pack cache failed")

// packCache is safe for concurrent use.
type packCache struct {
	directory string
	maxBytes  int64

	mutex sync.Mutex
	packs map[tunnel.PackOffer]*cachedPack
	// usedBytes includes the removed packs that are still in use.
	usedBytes int64
}

// cachedPack is written by one call, and then read by any number.
type cachedPack struct {
	offer tunnel.PackOffer
	file  *tempfile.File
	// ended is closed when the writer has finished or failed.
	ended chan struct{}
	// hasWriteFailed is set before that if file could not take the pack.
	hasWriteFailed bool
	// packCache.mutex guards these.
	userCount         int
	createdAt, usedAt time.Time
}

// openPackCache returns nil if directory is empty.
func openPackCache(directory string, maxBytes int64) (*packCache, error) {
	if directory == "" {
		return nil, nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("--cache-dir: %w", err)
	}
	return &packCache{directory: directory, maxBytes: maxBytes, packs: map[tunnel.PackOffer]*cachedPack{}}, nil
}

// acquirePack returns nil if there is no room. With isWriter, the caller calls receivePack. The caller releases the pack.
func (c *packCache) acquirePack(offer tunnel.PackOffer) (pack *cachedPack, isWriter bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pack = c.packs[offer]; pack == nil {
		if offer.Size <= 0 || offer.Size > c.maxBytes || !c.makeRoom(offer.Size) {
			return nil, false
		}
		file, err := tempfile.Create(c.directory, "pack-")
		if err != nil {
			return nil, false
		}
		pack, isWriter = &cachedPack{offer: offer, file: file, ended: make(chan struct{}), createdAt: time.Now()}, true
		c.packs[offer] = pack
		c.usedBytes += offer.Size
	}
	pack.userCount++
	return pack, isWriter
}

// makeRoom removes the packs that have been unused for longest.
func (c *packCache) makeRoom(size int64) bool {
	for c.usedBytes+size > c.maxBytes || len(c.packs) >= maxCachedPackCount {
		var oldest *cachedPack
		for _, pack := range c.packs {
			if pack.userCount == 0 && (oldest == nil || pack.usedAt.Before(oldest.usedAt)) {
				oldest = pack
			}
		}
		if oldest == nil {
			return false
		}
		c.removePack(oldest)
	}
	return true
}

// removePack frees pack unless it is in use. The caller holds mutex.
func (c *packCache) removePack(pack *cachedPack) {
	if c.packs[pack.offer] == pack {
		delete(c.packs, pack.offer)
	}
	if pack.userCount == 0 {
		pack.file.Close()
		c.usedBytes -= pack.offer.Size
	}
}

// releasePack removes a pack that is not intact.
func (c *packCache) releasePack(pack *cachedPack, isIntact bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pack.userCount, pack.usedAt = pack.userCount-1, time.Now()
	if !isIntact || c.packs[pack.offer] != pack {
		c.removePack(pack)
	}
}

// runExpiry runs until ctx ends.
func (c *packCache) runExpiry(ctx context.Context) {
	for ticks := time.Tick(packIdleTimeout / 10); ctx.Err() == nil; {
		select {
		case now := <-ticks:
			c.removeExpiredPacks(now)
		case <-ctx.Done():
		}
	}
}

func (c *packCache) removeExpiredPacks(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pack := range c.packs {
		if pack.userCount == 0 && now.Sub(pack.usedAt) >= packIdleTimeout || now.Sub(pack.createdAt) >= maxPackAge {
			c.removePack(pack)
		}
	}
}

func (c *packCache) getUsedBytes() int64 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// answerOffer follows a frame with an offer. Unless the cache has no room, it passes the pack to c.relay, and leaves in frame what follows the pack.
func (c *call) answerOffer(stream *tunnel.Stream, frame *tunnel.Frame) (outcome, error) {
	pack, isWriter := c.packs.acquirePack(*frame.Offer)
	if pack == nil || isWriter {
		_ = c.acquireTransferSlot() // If the request has ended, the stream fails too.
	} else {
		c.releaseTransferSlot() // The writer may need it.
	}
	*frame = tunnel.Frame{SkipsOffer: pack != nil && !isWriter}
	_ = stream.Send(frame) // Receive fails too if this does.
	if pack == nil {
		return answered, nil
	}
	isIntact := false
	defer func() { c.packs.releasePack(pack, isIntact) }()
	if isWriter {
		if err := c.receivePack(stream, pack, frame); err != nil {
			return interrupted, err
		}
		c.releaseTransferSlot()
	}
	select {
	case <-pack.ended:
	case <-c.ctx.Done():
		isIntact = true
		return abandoned, c.ctx.Err()
	}
	if pack.file.Size() < pack.offer.Size {
		// The failures of other calls must not use up the retries of this one, so it waits for at most two writers.
		c.head.HasPackCache, c.retryDeadline = !pack.hasWriteFailed && c.interruptionCount == 0, time.Time{}
		return interrupted, fmt.Errorf("receive a shared pack: %w", io.ErrUnexpectedEOF)
	}
	c.relay.isUnpaced = true
	err := copyInBlocks(io.NewSectionReader(pack.file, 0, pack.offer.Size), func(block []byte) error { return c.relay.addFrame(&tunnel.Frame{Data: block}) })
	if isIntact = !errors.Is(err, tempfile.ErrDamaged); !isIntact {
		c.head.HasPackCache = false
		return interrupted, errors.Join(errCacheFailed, err)
	}
	if err != nil {
		return abandoned, err
	}
	if !isWriter {
		c.metrics.cacheHitBytes.Add(float64(pack.offer.Size))
	}
	return answered, nil
}

// receivePack fills pack at the pace of the node, because other clients wait for it.
func (c *call) receivePack(stream *tunnel.Stream, pack *cachedPack, frame *tunnel.Frame) error {
	defer close(pack.ended)
	for missingBytes := pack.offer.Size; ; {
		if err := stream.Receive(frame); err != nil {
			return c.describeFailure(err)
		}
		count := min(missingBytes, int64(len(frame.Data)))
		if err := pack.file.Append(frame.Data[:count]); err != nil {
			c.head.HasPackCache, pack.hasWriteFailed = false, true
			return errors.Join(errCacheFailed, err)
		}
		if missingBytes -= count; missingBytes == 0 {
			frame.Data = frame.Data[count:]
			return nil
		}
		if frame.IsLast || frame.IsFlushed {
			return c.describeFailure(errors.New("the response ends within its pack"))
		}
	}
}
