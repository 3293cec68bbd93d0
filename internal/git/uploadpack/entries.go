package uploadpack

import (
	"bytes"
	"io"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
)

const (
	entryCost       revwalk.Cost = 40
	rebuildCost     revwalk.Cost = 20_000
	rebuildByteCost revwalk.Cost = 20
)

// entryWriter adds the pack entries of selected objects to a segmentWriter. It reuses
// a stored entry whenever the client can resolve it, and never searches for new deltas.
type entryWriter struct {
	segmentWriter
	store     *odb.Store
	selection *revwalk.Selection
	// rebuiltEntries may be nil.
	rebuiltEntries *odb.Cache
	// allowsThin and allowsOffsetDeltas are the client's capabilities.
	allowsThin, allowsOffsetDeltas bool

	// The entries from position runStart up to runEnd were the last ones written, all
	// verbatim, so the distances between them are unchanged.
	runStart uint32
	runEnd   odb.Location
}

// addEntry writes the object at location.
func (w *entryWriter) addEntry(location odb.Location) error {
	if err := w.walker.Spend(entryCost); err != nil {
		return err
	}
	if location != w.runEnd {
		w.runStart = location.Position
	}
	entry := w.store.GetEntry(location)
	isReusable := !entry.Kind.IsDelta() || w.canResolveBase(location, entry.Base)
	keepsDistance := w.allowsOffsetDeltas && entry.Base >= w.runStart
	if isReusable && (entry.Kind != pack.OffsetDelta || keepsDistance) {
		w.runEnd = odb.Location{Pack: location.Pack, Position: location.Position + 1}
		return w.addRange(location.Pack, entry.Offset, entry.Length)
	}
	if isReusable {
		return w.addAsRefDelta(location, &entry)
	}
	return w.addRebuilt(location, &entry)
}

// canResolveBase reports whether the client gets the base of the delta at location
// without depending on that delta.
func (w *entryWriter) canResolveBase(location odb.Location, link uint32) bool {
	base, isSent := findBaseIn(&w.selection.Objects, w.store, location, link)
	return isSent || w.allowsThin && base.Pack >= 0 && w.selection.Bases.Contains(base) && !w.selection.Objects.Contains(base)
}

// findBaseIn returns the canonical copy of the base of the delta at location, with Pack -1
// if the base is hidden. It reports whether that copy is in objects and is either the
// stored base itself or in an older pack. Those two relations cannot form a cycle.
func findBaseIn(objects *revwalk.Set, store *odb.Store, location odb.Location, link uint32) (base odb.Location, isUsable bool) {
	index := store.ListPacks()[location.Pack].Index
	if base = (odb.Location{Pack: location.Pack, Position: link}); !index.IsExternal(link) && objects.Contains(base) {
		return base, true
	}
	base, found := store.FindHash(index.GetHash(link))
	if !found {
		return odb.Location{Pack: -1}, false
	}
	return base, base.Pack < location.Pack && objects.Contains(base)
}

// addAsRefDelta writes the stored zlib stream of an offset delta behind a new header.
func (w *entryWriter) addAsRefDelta(location odb.Location, entry *pack.Entry) error {
	baseID := w.packs[location.Pack].Index.GetID(entry.Base)
	if err := writeHeader(&w.segmentWriter, pack.EntryHeader{Kind: pack.RefDelta, DataSize: entry.DataSize, BaseID: baseID}); err != nil {
		return err
	}
	headerLength := int64(entry.HeaderLength)
	return w.addRange(location.Pack, entry.Offset+headerLength, entry.Length-headerLength)
}

// addRebuilt resolves a delta and writes the whole object.
func (w *entryWriter) addRebuilt(location odb.Location, entry *pack.Entry) error {
	if w.rebuiltEntries == nil || !w.rebuiltEntries.CanHold(entry.Size) {
		return w.rebuildEntry(&w.segmentWriter, location, entry)
	}
	packKey := w.packs[location.Pack].Index.GetKey()
	rebuilt, found := w.rebuiltEntries.Get(packKey, location.Position)
	if !found {
		var buffer bytes.Buffer
		if err := w.rebuildEntry(&buffer, location, entry); err != nil {
			return err
		}
		rebuilt = buffer.Bytes()
		w.rebuiltEntries.Add(packKey, location.Position, rebuilt)
	}
	_, err := w.Write(rebuilt)
	return err
}

func (w *entryWriter) rebuildEntry(output io.Writer, location odb.Location, entry *pack.Entry) error {
	base, err := w.store.FindBase(location)
	if err != nil {
		return err
	}
	size := revwalk.Cost(max(entry.Size, w.store.GetEntry(base).Size))
	if err := w.walker.Spend(rebuildCost + rebuildByteCost*size + size*revwalk.Cost(entry.Depth)/16); err != nil {
		return err
	}
	content, err := w.store.Open(location)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := writeHeader(output, pack.EntryHeader{Kind: pack.Kind(entry.Type), DataSize: entry.Size}); err != nil {
		return err
	}
	if w.allowsThin { // Only an incremental fetch is thin.
		return pack.DeflateFast(output, content)
	}
	return pack.Deflate(output, content)
}

func writeHeader(output io.Writer, header pack.EntryHeader) error {
	_, err := output.Write(pack.AppendEntryHeader(make([]byte, 0, pack.MaxEntryHeaderSize), header))
	return err
}
