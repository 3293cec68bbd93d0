package uploadpack

import (
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
)

const entryCost revwalk.Cost = 60

// encodedEntry describes the bytes of an entry in a stored pack or in a derived one.
type encodedEntry struct {
	// offset is among the entries of holder or, if holder is nil, in the pack with packIndex.
	holder         *derivedEntries
	packIndex      int
	offset, length int64
	headerLength   int
	kind           pack.Kind
	dataSize       int64
	// base is the canonical copy of the delta base. baseDistance is set for an offset delta.
	base         odb.Location
	baseDistance int64
}

// chosenDelta has the length of a zlib stream and its inflated dataSize. stream is nil for an encoded
// entry that is reused. The zero value stands for the whole object.
type chosenDelta struct {
	base             deltaBase
	stream           []byte
	length, dataSize int64
}

// entryWriter adds the pack entries of selected objects to a segmentWriter, in storage order
// except that a base precedes its deltas. It reuses an encoded delta whenever the client can
// resolve it, and otherwise tries a new delta on another version of its path or a similar object. A delta
// whose base is in the pack is an offset delta if the client accepts those.
type entryWriter struct {
	segmentWriter
	store   *odb.Store
	encoder objectEncoder
	// derived, unless nil, has entries that replace the stored ones.
	derived            *derivedEntries
	neighbors          neighborList
	allowsOffsetDeltas bool
	// isThinBase reports whether a delta may depend on an object outside the pack. It is nil
	// for a self-contained pack.
	isThinBase func(base odb.Location) bool
	similar    similarBases
	// recordEntry, unless nil, receives each written entry, with its offset among the entries.
	recordEntry func(ordinal int, written encodedEntry)

	// entryCount is the number of entries so far.
	entryCount uint32

	// table and counterparts are valid during addObjects.
	table        entryTable
	counterparts counterpartTable
}

// addObjects writes each of objects once. counterparts may be nil.
func (w *entryWriter) addObjects(objects *revwalk.Set, counterparts *counterpartLog) (err error) {
	if w.table, err = newEntryTable(w.store, objects); err != nil {
		return err
	}
	defer w.table.release()
	if w.counterparts, err = counterparts.buildTable(&w.table); err != nil {
		return err
	}
	defer w.counterparts.release()
	w.entryCount += uint32(w.table.countEntries())
	stack := make([]int, 0, 16)
	for ordinal := range w.table.countEntries() {
		if w.table.getOffset(ordinal) == unwrittenOffset {
			stack = append(stack, ordinal)
		}
		for len(stack) > 0 {
			base, err := w.tryAddEntry(stack[len(stack)-1])
			if err != nil {
				return err
			}
			if base.state == unwrittenBase {
				stack = append(stack, base.ordinal)
			} else {
				stack = stack[:len(stack)-1]
			}
		}
	}
	return nil
}

// tryAddEntry writes an entry, unless the returned base is an unwrittenBase that must precede it.
func (w *entryWriter) tryAddEntry(ordinal int) (base deltaBase, err error) {
	if err := w.walker.Spend(entryCost); err != nil {
		return base, err
	}
	w.table.setPending(ordinal)
	entry, baseOrdinal := w.findEntry(ordinal)
	location := w.table.getLocation(ordinal)
	if entry.kind.IsDelta() && !isEmptyDelta(w.store.GetEntry(location)) {
		base, err = w.describeBase(entry.base, baseOrdinal)
	}
	// Whoever stored an object whole has compared it with its other versions, but not with the client's.
	isReused := base.state != unusableBase
	if !isReused && err == nil && (entry.kind.IsDelta() || w.isThinBase != nil) {
		base, err = w.chooseNewBase(ordinal)
	}
	if err != nil || base.state == unwrittenBase {
		return base, err
	}

	offset := w.size
	var delta chosenDelta
	if isReused {
		delta = chosenDelta{base: base, length: entry.length - int64(entry.headerLength), dataSize: entry.dataSize}
	} else if base.state != unusableBase {
		delta, err = w.tryNewDelta(location, base, delta)
	}
	if err == nil && (!isReused || w.isThinBase != nil) {
		delta, err = w.improveDelta(ordinal, delta)
	}
	if err != nil || delta.base.state == unwrittenBase {
		return delta.base, err
	}
	base, isReused = delta.base, isReused && delta.stream == nil
	header := w.buildHeader(location, &base, delta.dataSize)
	var headerLength int
	if shared, found := w.neighbors.findEntry(location, header, base.location); found {
		headerLength, err = w.copyEntry(&shared, header)
	} else if isReused || !header.Kind.IsDelta() && !entry.kind.IsDelta() {
		headerLength, err = w.copyEntry(&entry, header)
	} else {
		headerLength, err = w.addNewEntry(location, header, delta.stream)
	}
	written, depth := encodedEntry{offset: offset, length: w.size - offset, headerLength: headerLength, kind: header.Kind, dataSize: header.DataSize, base: noBase}, 0
	if header.Kind.IsDelta() {
		written.base, depth = base.location, base.depth+1
	}
	if w.table.setWritten(ordinal, offset, depth); w.recordEntry != nil {
		w.recordEntry(ordinal, written)
	}
	return base, err
}

// isEmptyDelta reports whether stored is a delta without instructions, which some clients cannot apply.
func isEmptyDelta(stored pack.Entry) bool { return stored.Size == 0 && stored.Kind.IsDelta() }

// tryNewDelta returns the smaller of best and a new delta of the object at location on base.
func (w *entryWriter) tryNewDelta(location odb.Location, base deltaBase, best chosenDelta) (chosenDelta, error) {
	stream, dataSize, err := w.encoder.encodeDelta(location, base.location)
	if dataSize > 0 && (best.dataSize == 0 || int64(len(stream)) < best.length) {
		best = chosenDelta{base: base, stream: stream, length: int64(len(stream)), dataSize: dataSize}
	}
	return best, err
}

// buildHeader returns the header of a delta of deltaSize bytes, or of the whole object if base is unusable.
func (w *entryWriter) buildHeader(location odb.Location, base *deltaBase, deltaSize int64) pack.EntryHeader {
	switch {
	case base.state == unusableBase:
		stored := w.store.GetEntry(location)
		return pack.EntryHeader{Kind: pack.Kind(stored.Type), DataSize: stored.Size}
	case base.state == writtenBase && w.allowsOffsetDeltas:
		return pack.EntryHeader{Kind: pack.OffsetDelta, DataSize: deltaSize, BaseDistance: w.size - base.offset}
	case base.location == noBase: // The store of a chain of pushes has only the id.
		index := w.packs[location.Pack].Index
		return pack.EntryHeader{Kind: pack.RefDelta, DataSize: deltaSize, BaseID: index.GetID(index.GetEntry(location.Position).Base)}
	default:
		return pack.EntryHeader{Kind: pack.RefDelta, DataSize: deltaSize, BaseID: w.store.GetID(base.location)}
	}
}

// findEntry returns the encoding of an object, and the ordinal of its base or -1.
func (w *entryWriter) findEntry(ordinal int) (entry encodedEntry, baseOrdinal int) {
	location := w.table.getLocation(ordinal)
	if w.derived != nil && !w.derived.isCopiedWhole {
		if entry, found := w.derived.findEntry(location); found {
			return entry, w.table.findOrdinal(entry.base, ordinal)
		}
	}
	index := w.packs[location.Pack].Index
	stored := index.GetEntry(location.Position)
	entry = encodedEntry{
		packIndex: location.Pack, offset: stored.Offset, length: stored.Length, headerLength: stored.HeaderLength,
		kind: stored.Kind, dataSize: stored.DataSize, base: noBase,
	}
	if !stored.Kind.IsDelta() {
		return entry, -1
	}
	if !index.IsExternal(stored.Base) {
		base := odb.Location{Pack: location.Pack, Position: stored.Base}
		entry.baseDistance = stored.Offset - index.GetOffset(stored.Base)
		if baseOrdinal = w.table.findOrdinal(base, ordinal); baseOrdinal >= 0 {
			entry.base = base
			return entry, baseOrdinal
		}
	}
	if base, found := w.store.FindHash(index.GetHash(stored.Base)); found {
		entry.base = base
	}
	return entry, w.table.findOrdinal(entry.base, ordinal)
}

// copyEntry writes the zlib stream of entry behind header, as one range if entry has that header.
func (w *entryWriter) copyEntry(entry *encodedEntry, header pack.EntryHeader) (headerLength int, err error) {
	if header.Kind == entry.kind && (header.Kind != pack.OffsetDelta || header.BaseDistance == entry.baseDistance) {
		return entry.headerLength, w.addEntryRange(entry, 0)
	}
	if headerLength, err = w.writeHeader(header); err != nil {
		return 0, err
	}
	return headerLength, w.addEntryRange(entry, int64(entry.headerLength))
}

// addEntryRange adds the bytes of entry that follow its first skippedBytes.
func (w *entryWriter) addEntryRange(entry *encodedEntry, skippedBytes int64) error {
	if entry.holder != nil {
		return entry.holder.copyRange(&w.segmentWriter, entry.offset+skippedBytes, entry.offset+entry.length)
	}
	return w.addRange(entry.packIndex, entry.offset+skippedBytes, entry.length-skippedBytes)
}

// addNewEntry writes header and then delta or, if header is not that of a delta, the whole object.
func (w *entryWriter) addNewEntry(location odb.Location, header pack.EntryHeader, delta []byte) (headerLength int, err error) {
	if headerLength, err = w.writeHeader(header); err != nil {
		return 0, err
	}
	if !header.Kind.IsDelta() {
		return headerLength, w.encoder.writeWhole(&w.segmentWriter, location)
	}
	_, err = w.Write(delta)
	return headerLength, err
}
