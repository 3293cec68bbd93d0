package revwalk

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"gitfleet/internal/git/odb"
)

// denseSet has one bit for each position up to the highest one of each pack. For a set that holds
// much of a history, it is several times faster than a Set. The zero value is empty.
type denseSet struct{ packs [][]uint64 }

// add inserts location and reports whether it was absent.
func (s *denseSet) add(location odb.Location) bool {
	if missing := location.Pack + 1 - len(s.packs); missing > 0 {
		s.packs = append(s.packs, make([][]uint64, missing)...)
	}
	words, index, bit := s.packs[location.Pack], int(location.Position/64), uint64(1)<<(location.Position%64)
	if index >= len(words) {
		words = append(words, make([]uint64, index+1-len(words))...)
		s.packs[location.Pack] = words
	}
	isAbsent := words[index]&bit == 0
	words[index] |= bit
	return isAbsent
}

// convertToSet returns the locations as a Set.
func (s *denseSet) convertToSet() (converted Set) {
	for packIndex, words := range s.packs {
		if len(words) > 0 {
			high := slices.Clone(words)
			high[0] = 0
			*converted.getOrCreatePack(packIndex) = positionSet{low: words[0], high: roaring.FromDense(high, false)}
		}
	}
	return converted
}
