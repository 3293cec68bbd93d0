package revwalk

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"gitfleet/internal/git/odb"
)

const lowPositionCount = 64

// positionSet holds positions of one pack. A small push fits in low and allocates nothing.
type positionSet struct {
	low  uint64
	high *roaring.Bitmap
}

// Set is a set of locations that takes at most about one bit per stored object.
// The zero value is empty.
type Set struct {
	// packs is indexed by odb.Location.Pack.
	packs []positionSet
}

func (s *Set) getOrCreatePack(packIndex int) *positionSet {
	if missing := packIndex + 1 - len(s.packs); missing > 0 {
		s.packs = append(s.packs, make([]positionSet, missing)...)
	}
	return &s.packs[packIndex]
}

// Add inserts location and reports whether it was absent.
func (s *Set) Add(location odb.Location) bool {
	positions := s.getOrCreatePack(location.Pack)
	if location.Position < lowPositionCount {
		previous := positions.low
		positions.low |= 1 << location.Position
		return positions.low != previous
	}
	if positions.high == nil {
		positions.high = roaring.New()
	}
	return positions.high.CheckedAdd(location.Position)
}

// Remove deletes location and reports whether it was present.
func (s *Set) Remove(location odb.Location) bool {
	if !s.Contains(location) {
		return false
	}
	if positions := &s.packs[location.Pack]; location.Position < lowPositionCount {
		positions.low &^= 1 << location.Position
	} else {
		positions.high.Remove(location.Position)
	}
	return true
}

// Contains reports whether location is in s.
func (s *Set) Contains(location odb.Location) bool {
	if location.Pack >= len(s.packs) {
		return false
	}
	positions := &s.packs[location.Pack]
	if location.Position < lowPositionCount {
		return positions.low>>location.Position&1 != 0
	}
	return positions.high != nil && positions.high.Contains(location.Position)
}

// Len returns the number of locations.
func (s *Set) Len() (count int) {
	for _, positions := range s.packs {
		count += bits.OnesCount64(positions.low)
		if positions.high != nil {
			count += int(positions.high.GetCardinality())
		}
	}
	return count
}

func (s *Set) estimateSize() int {
	const packBytes, bitmapBytes = 16, 256
	size := cap(s.packs) * packBytes
	for _, positions := range s.packs {
		if positions.high != nil {
			size += bitmapBytes + int(positions.high.GetSizeInBytes())
		}
	}
	return size
}

// CountBefore returns the number of locations that precede location, which must be in s.
func (s *Set) CountBefore(location odb.Location) int {
	positions := &s.packs[location.Pack]
	count := (&Set{packs: s.packs[:location.Pack]}).Len()
	if location.Position < lowPositionCount {
		return count + bits.OnesCount64(positions.low&(1<<location.Position-1))
	}
	return count + bits.OnesCount64(positions.low) + int(positions.high.Rank(location.Position)) - 1
}

// Clear removes every location and keeps the capacity.
func (s *Set) Clear() {
	clear(s.packs)
	s.packs = s.packs[:0]
}

// AddAll inserts the locations of other.
func (s *Set) AddAll(other *Set) {
	for packIndex, added := range slices.Backward(other.packs) {
		positions := s.getOrCreatePack(packIndex)
		positions.low |= added.low
		if added.high != nil && positions.high != nil {
			positions.high.Or(added.high)
		} else if added.high != nil {
			positions.high = added.high.Clone()
		}
	}
}

// RemoveAll deletes the locations of other.
func (s *Set) RemoveAll(other *Set) {
	for packIndex := range min(len(s.packs), len(other.packs)) {
		positions, removed := &s.packs[packIndex], other.packs[packIndex]
		positions.low &^= removed.low
		if positions.high != nil && removed.high != nil {
			positions.high.AndNot(removed.high)
		}
	}
}

// All iterates in storage order: by pack, then by position.
func (s *Set) All() iter.Seq[odb.Location] { return s.iteratePacks(0, math.MaxInt) }

// IteratePack is All for the locations in one pack.
func (s *Set) IteratePack(packIndex int) iter.Seq[odb.Location] {
	return s.iteratePacks(packIndex, packIndex+1)
}

func (s *Set) iteratePacks(first, end int) iter.Seq[odb.Location] {
	return func(yield func(odb.Location) bool) {
		for packIndex := first; packIndex < min(end, len(s.packs)); packIndex++ {
			positions := s.packs[packIndex]
			for word := positions.low; word != 0; word &= word - 1 {
				if !yield(odb.Location{Pack: packIndex, Position: uint32(bits.TrailingZeros64(word))}) {
					return
				}
			}
			if positions.high == nil {
				continue
			}
			for iterator := positions.high.Iterator(); iterator.HasNext(); {
				if !yield(odb.Location{Pack: packIndex, Position: iterator.Next()}) {
					return
				}
			}
		}
	}
}

// encodedPackHeaderSize covers the pack index u32, low u64 and the size u32 of the bitmap that follows.
const encodedPackHeaderSize = 16

// MarshalBinary implements encoding.BinaryMarshaler.
func (s *Set) MarshalBinary() (encoded []byte, err error) {
	for packIndex, positions := range s.packs {
		var bitmap []byte
		if positions.high != nil && !positions.high.IsEmpty() {
			positions.high.RunOptimize()
			if bitmap, err = positions.high.ToBytes(); err != nil {
				return nil, err
			}
		} else if positions.low == 0 {
			continue
		}
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(packIndex))
		encoded = binary.LittleEndian.AppendUint64(encoded, positions.low)
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(bitmap)))
		encoded = append(encoded, bitmap...)
	}
	return encoded, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Set) UnmarshalBinary(encoded []byte) error {
	s.Clear()
	for len(encoded) >= encodedPackHeaderSize {
		end := encodedPackHeaderSize + int(binary.LittleEndian.Uint32(encoded[12:]))
		if end > len(encoded) {
			break
		}
		positions := s.getOrCreatePack(int(binary.LittleEndian.Uint32(encoded)))
		positions.low = binary.LittleEndian.Uint64(encoded[4:])
		if end > encodedPackHeaderSize {
			positions.high = roaring.New()
			if err := positions.high.UnmarshalBinary(encoded[encodedPackHeaderSize:end]); err != nil {
				return err
			}
		}
		encoded = encoded[end:]
	}
	if len(encoded) > 0 {
		return fmt.Errorf("encoded object set has %d trailing bytes", len(encoded))
	}
	return nil
}
