package pack

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

// IndexBuilder builds an index within the budget of a spill.Space. Errors of the
// space are reported by Finish.
type IndexBuilder struct {
	index        Index
	space        *spill.Space
	ids, entries *spill.Buffer
	buffers      []*spill.Buffer

	// mutex guards the buffers to which concurrent delta resolution appends.
	mutex          sync.Mutex
	externals      *spill.Buffer
	pendingCommits *spill.Buffer
	pendingLinks   *spill.Buffer
}

// NewIndexBuilder starts the index of a pack with objectCount entries.
func NewIndexBuilder(format object.Format, objectCount uint32, space *spill.Space) *IndexBuilder {
	b := &IndexBuilder{index: Index{format: format, count: objectCount}, space: space, buffers: make([]*spill.Buffer, 0, 16)}
	_, _ = rand.Read(b.index.key[:]) // crypto/rand.Read never fails.
	b.ids, b.entries, b.externals = b.newBuffer(), b.newBuffer(), b.newBuffer()
	b.pendingCommits, b.pendingLinks = b.newBuffer(), b.newBuffer()
	return b
}

func (b *IndexBuilder) newBuffer() *spill.Buffer {
	buffer := b.space.NewBuffer(0)
	b.buffers = append(b.buffers, buffer)
	return buffer
}

// Release frees the builder and the index that Finish returned.
func (b *IndexBuilder) Release() {
	for _, buffer := range b.buffers {
		buffer.Release()
	}
}

// Add records the next entry in pack order. It ignores entry.Length.
func (b *IndexBuilder) Add(hash []byte, entry *Entry) {
	var record [entryRecordSize]byte
	encodeEntry(&record, entry)
	b.entries.Append(record[:])
	b.ids.Append(hash)
	if entry.LFSTag != 0 {
		b.index.flags |= lfsFlag
	}
}

// AddExternal returns a link to an object in an older pack.
func (b *IndexBuilder) AddExternal(hash []byte) uint32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	link := b.index.count + uint32(b.externals.Len()/int64(len(hash)))
	b.externals.Append(hash)
	return link
}

// Finish returns the index, which is valid until Release. endOffset is the offset of the
// pack's checksum.
func (b *IndexBuilder) Finish(endOffset int64, older History) (*Index, error) {
	if err := b.mapEntries(endOffset); err != nil {
		return nil, err
	}
	if err := b.buildLookup(); err != nil {
		return nil, err
	}
	if err := b.buildGraph(older); err != nil {
		return nil, err
	}
	return &b.index, nil
}

// mapEntries ends Add and makes the ids and entries of b.index accessible.
func (b *IndexBuilder) mapEntries(endOffset int64) error {
	var idsErr, entriesErr error
	b.index.endOffset, b.index.entriesBuffer = endOffset, b.entries
	b.index.ids, idsErr = b.ids.MapWritable()
	b.index.entries, entriesErr = b.entries.MapWritable()
	return cmp.Or(idsErr, entriesErr)
}

// buildLookup sorts only the 8-byte rows, which are the smallest possible working set.
func (b *IndexBuilder) buildLookup() error {
	x := &b.index
	rows, rowsBuffer, err := spill.NewCheckedArray[uint64](b.space, int(x.count))
	if err != nil {
		return err
	}
	defer rowsBuffer.Release()
	for position := range x.count {
		spill.Store(rowsBuffer, &rows[position], uint64(binary.BigEndian.Uint32(x.GetHash(position)))<<32|uint64(position))
	}
	slices.Sort(rows)
	b.ids.SetRandomAccess(true)
	defer b.ids.SetRandomAccess(false)
	if err := x.sortEqualPrefixes(rows); err != nil {
		return err
	}

	fanout, lookup := b.newBuffer(), b.newBuffer()
	encodeLookup(fanout, lookup, rows)
	if x.fanout, err = fanout.Map(); err != nil {
		return err
	}
	x.lookup, err = lookup.Map()
	return err
}

// encodeLookup writes the fanout and lookup sections for the sorted rows.
func encodeLookup(fanout, lookup *spill.Buffer, rows []uint64) {
	var scratch [bucketSize]byte
	rank, fanoutBits := 0, getFanoutBits(uint32(len(rows)))
	for bucket := range uint64(1) << fanoutBits {
		firstRank, filter := rank, bucketFilter{}
		for ; rank < len(rows) && rows[rank]>>(64-fanoutBits) == bucket; rank++ {
			filter.add(uint32(rows[rank] >> 32))
			lookup.Append(byteOrder.AppendUint64(scratch[:0], rows[rank]))
		}
		record := byteOrder.AppendUint32(scratch[:0], uint32(firstRank))
		for _, word := range filter {
			record = byteOrder.AppendUint32(record, word)
		}
		fanout.Append(record)
	}
	fanout.Append(byteOrder.AppendUint32(scratch[:0], uint32(rank)))
}

// sortEqualPrefixes orders each run of rows with one prefix by full id and rejects duplicates.
func (x *Index) sortEqualPrefixes(rows []uint64) error {
	compareIDs := func(left, right uint64) int {
		return bytes.Compare(x.GetHash(uint32(left)), x.GetHash(uint32(right)))
	}
	for len(rows) > 0 {
		length := 1
		for length < len(rows) && rows[length]>>32 == rows[0]>>32 {
			length++
		}
		slices.SortFunc(rows[:length], compareIDs)
		for index, row := range rows[1:length] {
			if compareIDs(rows[index], row) == 0 {
				return newInvalidError("object %s appears twice", x.GetID(uint32(row)))
			}
		}
		rows = rows[length:]
	}
	return nil
}
