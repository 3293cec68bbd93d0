package pack

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"gitfleet/internal/git/object"
)

const (
	// maxRandomAccessObjects is the size of the largest index that is assumed to stay in memory.
	maxRandomAccessObjects = 1 << 20
	// sweepQueryCount is the number of lookups that share one sweep over a larger index.
	sweepQueryCount = 1 << 20
	// maxSweepCandidates bounds the cost of ids that were crafted to share a prefix.
	maxSweepCandidates = 3
)

// bucketFilter is a Bloom filter over the id prefixes of one fanout bucket. It ends about 97% of
// the lookups of absent ids within one cache line.
type bucketFilter [3]uint32

// getFilterBit uses the low bits of prefix, since the high ones select the bucket.
func getFilterBit(prefix uint32, word int) uint32 { return 1 << (prefix >> (5 * word) & 31) }

func (f *bucketFilter) add(prefix uint32) {
	for word := range f {
		f[word] |= getFilterBit(prefix, word)
	}
}

// getBucket returns the range of lookup rows that may have the given id prefix.
func (x *Index) getBucket(prefix uint32) (low, high int) {
	const size = bucketSize + wordSize
	bucket := (*[size]byte)(x.reads.RecordRead(x.fanout[prefix>>(32-getFanoutBits(x.count))*bucketSize:][:size]))
	var missingBits uint32
	for word := range len(bucketFilter{}) {
		missingBits |= getFilterBit(prefix, word) &^ byteOrder.Uint32(bucket[(1+word)*wordSize:])
	}
	if missingBits != 0 {
		return 0, 0
	}
	return int(byteOrder.Uint32(bucket[:])), int(byteOrder.Uint32(bucket[bucketSize:]))
}

func (x *Index) getLookupRow(rank int) uint64 {
	return byteOrder.Uint64(x.reads.RecordRead(x.lookup[rank*lookupRowSize:][:lookupRowSize]))
}

// Find returns the position of id.
func (x *Index) Find(id object.ID) (position uint32, found bool) {
	return x.FindHash(id[:x.format.Size()])
}

// FindHash is Find for a binary id.
func (x *Index) FindHash(hash []byte) (position uint32, found bool) {
	prefix := binary.BigEndian.Uint32(hash)
	for low, high := x.getBucket(prefix); low < high; {
		middle := (low + high) / 2
		row := x.getLookupRow(middle)
		order := int(row>>32) - int(prefix)
		if order == 0 {
			if order = bytes.Compare(x.GetHash(uint32(row)), hash); order == 0 {
				return uint32(row), true
			}
		}
		if order < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return 0, false
}

// GetSortedPosition returns the position of the id with the given rank in id order.
func (x *Index) GetSortedPosition(rank uint32) uint32 {
	return uint32(x.getLookupRow(int(rank)))
}

// findOffset returns the position of the entry that starts at offset, which is below
// that of position limit. It searches backwards with doubling steps because bases are usually near.
func (x *Index) findOffset(offset int64, limit uint32) (position uint32, found bool) {
	low := limit
	for step := uint32(1); low > 0 && x.GetOffset(low) > offset; step *= 2 {
		low -= min(step, low)
	}
	position = low + uint32(sort.Search(int(limit-low), func(index int) bool {
		return x.GetOffset(low+uint32(index)) >= offset
	}))
	return position, position < limit && x.GetOffset(position) == offset
}

// Queries is a list of binary ids to look up.
type Queries struct {
	Count   int
	GetHash func(query int) []byte
	// AcceptResult is called once for each query, in any order. An error ends the lookup.
	AcceptResult func(query int, position uint32, found bool) error
}

// FindAll is FindHash for many ids. It reads a large index sequentially, because each
// random access to an index that exceeds the memory limit is a disk read.
func (x *Index) FindAll(queries Queries) (err error) {
	if x.count <= maxRandomAccessObjects {
		for query := 0; query < queries.Count && err == nil; query++ {
			position, found := x.FindHash(queries.GetHash(query))
			err = queries.AcceptResult(query, position, found)
		}
		return err
	}
	keys := make([]uint64, 0, min(queries.Count, sweepQueryCount)*17/16)
	for first := 0; first < queries.Count && err == nil; first += sweepQueryCount {
		err = x.sweepIndex(queries, first, keys[:min(sweepQueryCount, queries.Count-first)])
	}
	return err
}

// sweepIndex answers len(keys) queries from first. It visits the lookup rows in id order
// to find candidates by prefix, and then the candidates' ids in pack order. A key is
// an id prefix or a position << 32 | the query's distance from first.
func (x *Index) sweepIndex(queries Queries, first int, keys []uint64) error {
	isFound := make([]bool, len(keys))
	for number := range keys {
		keys[number] = uint64(binary.BigEndian.Uint32(queries.GetHash(first+number)))<<32 | uint64(number)
	}
	slices.Sort(keys)
	for slot, key := range keys {
		number := uint64(uint32(key))
		candidates, count := x.findCandidates(uint32(key>>32), queries.GetHash(first+int(number)))
		keys[slot] = uint64(candidates[0])<<32 | number // Position 0 cannot match if count is 0.
		for _, position := range candidates[1:max(count, 1)] {
			keys = append(keys, uint64(position)<<32|number)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		position, number := uint32(key>>32), int(uint32(key))
		if bytes.Equal(x.GetHash(position), queries.GetHash(first+number)) {
			isFound[number] = true
			if err := queries.AcceptResult(first+number, position, true); err != nil {
				return err
			}
		}
	}
	for number, found := range isFound {
		if found {
			continue
		}
		if err := queries.AcceptResult(first+number, 0, false); err != nil {
			return err
		}
	}
	return nil
}

// findCandidates returns the positions that may hold hash, whose first bytes are prefix.
func (x *Index) findCandidates(prefix uint32, hash []byte) (positions [maxSweepCandidates]uint32, count int) {
	low, high := x.getBucket(prefix)
	rank := low + sort.Search(high-low, func(index int) bool { return uint32(x.getLookupRow(low+index)>>32) >= prefix })
	for ; rank < high && uint32(x.getLookupRow(rank)>>32) == prefix; rank++ {
		if count == len(positions) {
			positions[0], _ = x.FindHash(hash)
			return positions, 1
		}
		positions[count] = uint32(x.getLookupRow(rank))
		count++
	}
	return positions, count
}
