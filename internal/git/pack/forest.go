package pack

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"gitfleet/internal/git/spill"
)

// deltaForest maps each base to the deltas that depend on it. Deltas are numbered from 1
// in pack order, and 0 ends a list. An OffsetDelta is in the list of its base's position;
// a RefDelta is in the list of the hash bucket of its base's id.
type deltaForest struct {
	index *Index
	space *spill.Space

	count, refCount uint32
	// A record is a position u32 and an id-sized field with the base's id or distance.
	records       []byte
	recordsBuffer *spill.Buffer

	positionHeads, bucketHeads, next []uint32
	listsBuffer                      *spill.Buffer
	// claimed has a bit for each delta.
	claimed []uint32
}

// bucketSeed prevents a client from choosing base ids that share a bucket.
var bucketSeed = maphash.MakeSeed()

func (f *deltaForest) initialize(index *Index, space *spill.Space) {
	f.index, f.space, f.recordsBuffer = index, space, space.NewBuffer(0)
}

func (f *deltaForest) release() {
	f.recordsBuffer.Release()
	f.listsBuffer.Release()
}

func (f *deltaForest) add(position uint32, header EntryHeader) {
	var record [wordSize + len(header.BaseID)]byte
	byteOrder.PutUint32(record[:], position)
	f.count++
	if header.Kind == RefDelta {
		f.refCount++
		copy(record[wordSize:], header.BaseID[:])
	} else {
		byteOrder.PutUint64(record[wordSize:], uint64(header.BaseDistance))
	}
	f.recordsBuffer.Append(record[:wordSize+f.index.format.Size()])
}

func (f *deltaForest) getRecord(number uint32) (position uint32, base []byte) {
	size := wordSize + f.index.format.Size()
	record := f.records[int(number-1)*size:][:size]
	return byteOrder.Uint32(record), record[wordSize:]
}

func (f *deltaForest) getBucketHead(hash []byte) *uint32 {
	return &f.bucketHeads[maphash.Bytes(bucketSeed, hash)%uint64(len(f.bucketHeads))]
}

// buildLists links the added deltas. The entries of the index must be accessible.
func (f *deltaForest) buildLists() (err error) {
	if f.records, err = f.recordsBuffer.Map(); err != nil {
		return err
	}
	sizes := [...]int{int(f.index.count), 2*int(f.refCount) + 1, int(f.count) + 1}
	words, buffer, err := spill.NewCheckedArray[uint32](f.space, sizes[0]+sizes[1]+sizes[2])
	if f.listsBuffer = buffer; err != nil {
		return err
	}
	for index, array := range [...]*[]uint32{&f.positionHeads, &f.bucketHeads, &f.next} {
		*array, words = words[:sizes[index]], words[sizes[index]:]
	}
	f.claimed = make([]uint32, f.count/32+1)
	for number := f.count; number > 0; number-- {
		head, err := f.findHead(number)
		if err != nil {
			return err
		}
		spill.Store(buffer, &f.next[number], *head)
		spill.Store(buffer, head, number)
	}
	return nil
}

func (f *deltaForest) findHead(number uint32) (*uint32, error) {
	position, base := f.getRecord(number)
	entry := f.index.GetEntry(position)
	if entry.Kind == RefDelta {
		return f.getBucketHead(base), nil
	}
	baseOffset := entry.Offset - int64(byteOrder.Uint64(base))
	basePosition, found := f.index.findOffset(baseOffset, position)
	if !found {
		return nil, newInvalidError("delta at offset %d has no base at offset %d", entry.Offset, baseOffset)
	}
	return &f.positionHeads[basePosition], nil
}

func (f *deltaForest) isClaimed(number uint32) bool {
	return atomic.LoadUint32(&f.claimed[number/32])&(1<<(number%32)) != 0
}

// claimDelta reports whether the caller is the first to resolve a RefDelta, whose base may
// be found twice: in the pack and in the repository.
func (f *deltaForest) claimDelta(number uint32) bool {
	bit := uint32(1) << (number % 32)
	return atomic.OrUint32(&f.claimed[number/32], bit)&bit == 0
}

// childCursor iterates over the deltas on one base.
type childCursor struct {
	baseHash                []byte
	offsetNumber, refNumber uint32
}

// listChildren returns a cursor for the base at link, whose id is hash.
func (f *deltaForest) listChildren(link uint32, hash []byte) childCursor {
	cursor := childCursor{baseHash: hash}
	if !f.index.IsExternal(link) {
		cursor.offsetNumber = f.positionHeads[link]
	}
	if f.refCount > 0 {
		cursor.refNumber = *f.getBucketHead(hash)
	}
	return cursor
}

// takeChild returns the position of the next delta, which the caller must resolve.
func (f *deltaForest) takeChild(cursor *childCursor) (position uint32, found bool) {
	if number := cursor.offsetNumber; number != 0 {
		cursor.offsetNumber = f.next[number]
		position, _ = f.getRecord(number)
		return position, true
	}
	for cursor.refNumber != 0 {
		number := cursor.refNumber
		cursor.refNumber = f.next[number]
		if position, base := f.getRecord(number); bytes.Equal(base, cursor.baseHash) && f.claimDelta(number) {
			return position, true
		}
	}
	return 0, false
}
