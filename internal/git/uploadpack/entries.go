package uploadpack

import (
	"bytes"
	"io"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
)

const (
	entryCost       revwalk.Cost = 60
	rebuildCost     revwalk.Cost = 20_000
	rebuildByteCost revwalk.Cost = 20
)

// noBase is the base of an entry that is not a delta, or whose base is hidden.
var noBase = odb.Location{Pack: -1}

// encodedEntry describes the bytes of an entry in a source of a segmentWriter.
type encodedEntry struct {
	source         int
	offset, length int64
	headerLength   int
	kind           pack.Kind
	dataSize       int64
	// base is the canonical copy of the delta base. baseDistance is set for an offset delta.
	base         odb.Location
	baseDistance int64
}

// entryWriter adds the pack entries of selected objects to a segmentWriter, in storage order
// except that a base precedes its deltas. It reuses an encoded entry whenever the client can
// resolve it. A delta whose base is in the pack is an offset delta if the client accepts those.
type entryWriter struct {
	segmentWriter
	store *odb.Store
	// derived, unless nil, has entries that replace the stored ones.
	derived *derivedEntries
	// rebuiltEntries may be nil.
	rebuiltEntries     *odb.Cache
	allowsOffsetDeltas bool
	// isThinBase reports whether a delta may depend on an object outside the pack. It is nil
	// for a self-contained pack.
	isThinBase func(base odb.Location) bool
	// recordEntry, unless nil, receives each written entry, with its offset among the entries.
	recordEntry func(ordinal int, written encodedEntry)

	table entryTable
}

// addObjects writes each of objects once.
func (w *entryWriter) addObjects(objects *revwalk.Set) (err error) {
	if w.table, err = newEntryTable(w.store, objects); err != nil {
		return err
	}
	defer w.table.release()
	stack := make([]int, 0, 16)
	for ordinal := range w.table.countEntries() {
		if w.table.getOffset(ordinal) == unwrittenOffset {
			stack = append(stack, ordinal)
		}
		for len(stack) > 0 {
			unwrittenBase, err := w.tryAddEntry(stack[len(stack)-1])
			if err != nil {
				return err
			}
			if unwrittenBase >= 0 {
				stack = append(stack, unwrittenBase)
			} else {
				stack = stack[:len(stack)-1]
			}
		}
	}
	return nil
}

// tryAddEntry writes an entry and returns -1, or returns the ordinal of a base that must precede it.
func (w *entryWriter) tryAddEntry(ordinal int) (unwrittenBase int, err error) {
	if err := w.walker.Spend(entryCost); err != nil {
		return -1, err
	}
	w.table.setOffset(ordinal, pendingOffset)
	location := w.table.getLocation(ordinal)
	entry, baseOrdinal := w.findEntry(ordinal)
	baseOffset := int64(unwrittenOffset)
	if baseOrdinal >= 0 {
		if baseOffset = w.table.getOffset(baseOrdinal); baseOffset == unwrittenOffset {
			return baseOrdinal, nil
		}
	} else if entry.base != noBase && w.derived != nil && w.derived.isCopiedWhole && w.derived.objects.Contains(entry.base) {
		if baseOffset, err = w.derived.findOffset(w.store, entry.base); err != nil {
			return -1, err
		}
	}

	written := encodedEntry{offset: w.size, base: entry.base}
	header := pack.EntryHeader{Kind: entry.kind, DataSize: entry.dataSize}
	switch {
	case !entry.kind.IsDelta():
	case baseOffset >= 0 && w.allowsOffsetDeltas:
		header.Kind, header.BaseDistance = pack.OffsetDelta, w.size-baseOffset
	case baseOffset >= 0 || baseOffset == unwrittenOffset && w.isThinBase != nil && w.isThinBase(entry.base):
		if header.Kind = pack.RefDelta; entry.kind != pack.RefDelta {
			header.BaseID = w.store.GetID(entry.base)
		}
	default: // The base is not sent, or waits for this entry because their deltas form a cycle.
		stored := w.store.GetEntry(location)
		header, written.base = pack.EntryHeader{Kind: pack.Kind(stored.Type), DataSize: stored.Size}, noBase
	}
	if header.Kind.IsDelta() == entry.kind.IsDelta() {
		written.headerLength, err = w.copyEntry(&entry, header)
	} else {
		written.headerLength, err = w.addRebuilt(location, header)
	}
	w.table.setOffset(ordinal, written.offset)
	if w.recordEntry != nil {
		written.length, written.kind, written.dataSize = w.size-written.offset, header.Kind, header.DataSize
		w.recordEntry(ordinal, written)
	}
	return -1, err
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
		source: location.Pack, offset: stored.Offset, length: stored.Length, headerLength: stored.HeaderLength,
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
		return entry.headerLength, w.addSourceRange(entry.source, entry.offset, entry.length)
	}
	if headerLength, err = w.writeHeader(header); err != nil {
		return 0, err
	}
	return headerLength, w.addSourceRange(entry.source, entry.offset+int64(entry.headerLength), entry.length-int64(entry.headerLength))
}

func (w *entryWriter) addSourceRange(source int, offset, length int64) error {
	if source == derivedEntriesSource {
		return w.derived.copyRange(&w.segmentWriter, offset, offset+length)
	}
	return w.addRange(source, offset, length)
}

// addRebuilt resolves a delta and writes the whole object behind header.
func (w *entryWriter) addRebuilt(location odb.Location, header pack.EntryHeader) (headerLength int, err error) {
	if headerLength, err = w.writeHeader(header); err != nil {
		return 0, err
	}
	if w.rebuiltEntries == nil || !w.rebuiltEntries.CanHold(header.DataSize) {
		return headerLength, w.deflateObject(&w.segmentWriter, location)
	}
	packKey := w.packs[location.Pack].Index.GetKey()
	rebuilt, found := w.rebuiltEntries.Get(packKey, location.Position)
	if !found {
		var buffer bytes.Buffer
		if err := w.deflateObject(&buffer, location); err != nil {
			return 0, err
		}
		rebuilt = buffer.Bytes()
		w.rebuiltEntries.Add(packKey, location.Position, rebuilt)
	}
	_, err = w.Write(rebuilt)
	return headerLength, err
}

func (w *entryWriter) deflateObject(output io.Writer, location odb.Location) error {
	base, err := w.store.FindBase(location)
	if err != nil {
		return err
	}
	entry := w.store.GetEntry(location)
	size := revwalk.Cost(max(entry.Size, w.store.GetEntry(base).Size))
	if err := w.walker.Spend(rebuildCost + rebuildByteCost*size + size*revwalk.Cost(entry.Depth)/16); err != nil {
		return err
	}
	content, err := w.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	if w.isThinBase != nil { // Only an incremental fetch is thin.
		return pack.DeflateFast(output, content)
	}
	return pack.Deflate(output, content)
}
