package packstream

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCachedChecksums = 16384
	// minCachedPackBytes keeps small packs, which are cheap to hash, from evicting large ones.
	minCachedPackBytes = 64 << 10
)

type prefixKey [sha256.Size]byte

// checksumCache maps a pack's header and its segments up to the last blob segment to the
// hash state after them. Forks that append different inline entries to the same inherited
// part share a state if their object counts are equal.
type checksumCache struct {
	states *lru.Cache[prefixKey, hash.Hash]
}

func newChecksumCache() *checksumCache {
	states, _ := lru.New[prefixKey, hash.Hash](maxCachedChecksums) // Only a size below 1 is an error.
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

func (c *checksumCache) getState(key prefixKey) hash.Hash {
	state, _ := c.states.Get(key)
	return cloneHash(state)
}

func (c *checksumCache) addState(key prefixKey, state hash.Hash) { c.states.Add(key, cloneHash(state)) }

// computePrefixKey identifies a file by its generation, so a state that was computed from
// a chunk damaged after its verification does not survive the repair.
func (s *Stream) computePrefixKey() (key prefixKey) {
	digest := sha256.New()
	record := binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), byte(s.plan.Format)), s.plan.ObjectCount)
	digest.Write(record)
	for index := range s.plan.Segments[:s.prefixLength] {
		segment := &s.plan.Segments[index]
		fields := [3]uint64{0, 0, uint64(len(segment.Inline))} // No generation is 0.
		if !isInline(segment) {
			fields = [3]uint64{s.files[segment.BlobIndex].GetGeneration(), uint64(segment.Offset), uint64(segment.Length)}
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
