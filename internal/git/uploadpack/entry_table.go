package uploadpack

import (
	"math"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
)

// tableMemoryBytes is the heap that a table with a row for each object takes before it spills.
const tableMemoryBytes = 2 << 20

// The offsets of an entry that is not written. A pending entry waits for its base.
const (
	unwrittenOffset = -2
	pendingOffset   = -1
)

// entryTable records where the entries of a set of objects were written. The ordinal of an
// object is its index in storage order.
type entryTable struct {
	// keys ascends. A placement is (offset - unwrittenOffset) << 8 | depth.
	keys, placements []uint64
	buffer           *spill.Buffer
}

func encodeLocation(location odb.Location) uint64 {
	return uint64(location.Pack)<<32 | uint64(location.Position)
}

func decodeLocation(key uint64) odb.Location {
	return odb.Location{Pack: int(int32(key >> 32)), Position: uint32(key)}
}

func newEntryTable(store *odb.Store, objects *revwalk.Set) (entryTable, error) {
	count := objects.Len()
	words, buffer, err := spill.NewCheckedArray[uint64](store.NewSpace(tableMemoryBytes), 2*count)
	if err != nil {
		return entryTable{}, err
	}
	table := entryTable{keys: words[:count], placements: words[count:], buffer: buffer}
	ordinal := 0
	for location := range objects.All() {
		spill.Store(buffer, &table.keys[ordinal], encodeLocation(location))
		ordinal++
	}
	return table, nil
}

func (t *entryTable) release() { t.buffer.Release() }

func (t *entryTable) countEntries() int { return len(t.keys) }

func (t *entryTable) getLocation(ordinal int) odb.Location { return decodeLocation(t.keys[ordinal]) }

func (t *entryTable) getOffset(ordinal int) int64 {
	return int64(t.placements[ordinal]>>8) + unwrittenOffset
}

// getDepth returns the length of the delta chain of a written entry, up to 255.
func (t *entryTable) getDepth(ordinal int) int { return int(uint8(t.placements[ordinal])) }

func (t *entryTable) setPending(ordinal int) { t.setWritten(ordinal, pendingOffset, 0) }

func (t *entryTable) setWritten(ordinal int, offset int64, depth int) {
	spill.Store(t.buffer, &t.placements[ordinal], uint64(offset-unwrittenOffset)<<8|uint64(min(depth, math.MaxUint8)))
}

// findOrdinal returns -1 if location is not in the table. It is fastest for a location shortly before near.
func (t *entryTable) findOrdinal(location odb.Location, near int) int {
	if location == noBase {
		return -1
	}
	key, first, end := encodeLocation(location), near, len(t.keys)
	if key < t.keys[near] {
		first, end = near-int(min(t.keys[near]-key, uint64(near))), near
	}
	if t.keys[first] == key {
		return first
	}
	if index, found := slices.BinarySearch(t.keys[first:end], key); found {
		return first + index
	}
	return -1
}
