package ingest

import (
	"math/bits"

	"gitfleet/internal/git/pack"
)

// positionSet has a bit for each object of a pack.
type positionSet []uint64

func newPositionSet(index *pack.Index) positionSet { return make(positionSet, index.Len()/64+1) }

func (s positionSet) add(position uint32) { s[position/64] |= 1 << (position % 64) }

func (s positionSet) remove(position uint32) { s[position/64] &^= 1 << (position % 64) }

func (s positionSet) contains(position uint32) bool { return s[position/64]>>(position%64)&1 != 0 }

// iterate yields the positions in ascending order. The caller may remove the current one.
func (s positionSet) iterate(yield func(uint32) bool) {
	for index, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}
