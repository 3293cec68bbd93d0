package packstream

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
)

const (
	maxCachedChecksums = 16384
	// minCachedPackBytes keeps small packs, which are cheap to hash, from evicting large ones.
	minCachedPackBytes = 64 << 10
)

type planKey [sha256.Size]byte

// checksumCache maps a pack's header and its segments up to the last extent segment to the
// hash state after them. Forks that append different inline entries to the same inherited
// part share a state if their object counts are equal.
type checksumCache struct {
	states *lru.Cache[planKey, hash.Hash]
	// hashing has the key of each prefix that a stream is hashing as it sends it.
	hashing sync.Map
	rereads singleflight.Group
}

func newChecksumCache() *checksumCache {
	states, _ := lru.New[planKey, hash.Hash](maxCachedChecksums) // Only a size below 1 is an error.
	return &checksumCache{states: states}
}

// cloneHash returns nil if state is nil or cannot be copied.
func cloneHash(state hash.Hash) hash.Hash {
	if cloner, ok := state.(hash.Cloner); ok {
		if clone, err := cloner.Clone(); err == nil {
			return clone
		}
	}
	return nil
}

func (c *checksumCache) getState(key planKey) hash.Hash {
	state, _ := c.states.Get(key)
	return cloneHash(state)
}

// loadState returns the result of compute and caches a copy.
func (c *checksumCache) loadState(key planKey, compute func() (hash.Hash, error)) (hash.Hash, error) {
	state, err := compute()
	if err == nil {
		c.states.Add(key, cloneHash(state))
	}
	return state, err
}

// computeKey identifies the pack's header followed by segments. A file is identified by its generation.
func (s *Stream) computeKey(segments []model.Segment) (key planKey) {
	digest := sha256.New()
	record := binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), byte(s.plan.Format)), s.plan.ObjectCount)
	digest.Write(record)
	for index := range segments {
		segment := &segments[index]
		fields := [3]uint64{0, 0, uint64(len(segment.Inline))} // No generation is 0.
		if !isInline(segment) {
			fields = [3]uint64{s.files[segment.ExtentIndex].GetGeneration(), uint64(segment.Offset), uint64(segment.Length)}
		}
		record = record[:0]
		for _, field := range fields {
			record = binary.AppendUvarint(record, field)
		}
		digest.Write(record)
		digest.Write(segment.Inline)
	}
	digest.Sum(key[:0])
	return key
}
