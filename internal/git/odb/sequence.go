package odb

import (
	"encoding/binary"
	"math"
	"sync/atomic"
)

// hintCount covers the objects that two consecutive pushes look up.
const hintCount = 127

// packSequence is shared by stores that have the same visibility and whose pack lists are prefixes
// of one another. Such stores agree on the oldest visible copy of every object that they both
// contain, so they share the results of recent lookups, and one array of filters.
type packSequence struct {
	// packCount is that of the longest store.
	packCount atomic.Int64
	// A hint is tag << 48 | Location.Pack << 32 | Location.Position, or 0.
	hints [hintCount]atomic.Uint64
}

func newPackSequence(packCount int) *packSequence {
	sequence := new(packSequence)
	sequence.packCount.Store(int64(packCount))
	return sequence
}

// tryExtend reports whether the caller is the first to add a pack to a store of packCount packs.
func (s *packSequence) tryExtend(packCount int) bool {
	return s.packCount.CompareAndSwap(int64(packCount), int64(packCount)+1)
}

func (s *packSequence) getSlot(hash []byte) (slot *atomic.Uint64, tag uint64) {
	return &s.hints[binary.LittleEndian.Uint16(hash[8:])%hintCount], uint64(binary.LittleEndian.Uint16(hash[10:]) | 1)
}

// getHint returns the oldest visible copy of an object that probably has the id hash. The
// location may be in a pack that only a longer store has.
func (s *packSequence) getHint(hash []byte) (location Location, found bool) {
	slot, tag := s.getSlot(hash)
	hint := slot.Load()
	return Location{Pack: int(uint16(hint >> 32)), Position: uint32(hint)}, hint>>48 == tag
}

func (s *packSequence) setHint(hash []byte, location Location) {
	if slot, tag := s.getSlot(hash); location.Pack <= math.MaxUint16 {
		slot.Store(tag<<48 | uint64(location.Pack)<<32 | uint64(location.Position))
	}
}
