package odb

import (
	"encoding/binary"
	"math"
	"math/bits"

	"gitfleet/internal/git/pack"
)

const (
	// maxFilteredObjects covers the packs of which a repository has hundreds: those of one push, and of one batch.
	maxFilteredObjects = 8192
	// objectsPerWord keeps the false positives of a filter below 5%.
	objectsPerWord = 8
)

// filter is a blocked Bloom filter over the ids of a pack, with which a lookup skips most packs
// without touching their indexes. Its length is a power of two.
type filter []uint64

var saturatedFilter = filter{math.MaxUint64}

// filterProbe is the part of an id that every filter tests.
type filterProbe struct {
	wordIndex int
	mask      uint64
}

func newFilterProbe(hash []byte) filterProbe {
	return filterProbe{int(binary.LittleEndian.Uint16(hash[8:])), 1<<(hash[5]&63) | 1<<(hash[6]&63) | 1<<(hash[7]&63)}
}

// newFilter uses storage, which is zero, if that is large enough.
func newFilter(index *pack.Index, storage filter) filter {
	if index.Len() > maxFilteredObjects {
		return saturatedFilter
	}
	f := storage
	if int(index.Len()) > len(storage)*objectsPerWord {
		f = make(filter, 1<<bits.Len32((index.Len()-1)/objectsPerWord))
	}
	for position := range index.Len() {
		probe := newFilterProbe(index.GetHash(position))
		f[probe.wordIndex&(len(f)-1)] |= probe.mask
	}
	return f
}

// EstimateFilterBytes returns the memory of the filter of a pack whose index has indexBytes.
func EstimateFilterBytes(indexBytes int64) int64 {
	const minIndexBytesPerObject, maxFilterBytesPerObject = 53, 2
	if objectCount := indexBytes / minIndexBytesPerObject; objectCount <= 2*maxFilteredObjects { // External ids can double an index.
		return min(objectCount, maxFilteredObjects) * maxFilterBytesPerObject
	}
	return 0
}

func (f filter) mayContain(probe filterProbe) bool {
	return f[probe.wordIndex&(len(f)-1)]&probe.mask == probe.mask
}
