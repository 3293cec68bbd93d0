package pack

import (
	"fmt"
	"io"
)

// MatchPack fails unless source, of size bytes, is the pack that x describes. It compares the header
// of every entry, inflates its data, and hashes each whole object. It does not apply deltas, whose
// bases can be in other packs, so its memory is constant.
func (x *Index) MatchPack(source io.ReaderAt, size int64) error {
	if size != x.GetPackSize() {
		return fmt.Errorf("the pack has %d bytes, but its index expects %d", size, x.GetPackSize())
	}
	for position := range x.Len() {
		if err := x.matchEntry(source, position); err != nil {
			return fmt.Errorf("entry %d of the pack, object %s: %w", position, x.GetID(position), err)
		}
	}
	return nil
}

func (x *Index) matchEntry(source io.ReaderAt, position uint32) error {
	entry := x.GetEntry(position)
	encoded := make([]byte, entry.HeaderLength)
	if _, err := source.ReadAt(encoded, entry.Offset); err != nil {
		return err
	}
	header, _, err := ParseEntryHeader(x.format, encoded)
	if err != nil {
		return err
	}
	if header.Kind != entry.Kind || header.DataSize != entry.DataSize ||
		header.Kind == OffsetDelta && header.BaseDistance != entry.Offset-x.GetOffset(entry.Base) ||
		header.Kind == RefDelta && header.BaseID != x.GetID(entry.Base) {
		return fmt.Errorf("the header %x differs from the index", encoded)
	}
	if entry.LFSTag != 0 { // Its id is not the hash of its data.
		return nil
	}
	data := OpenEntry(source, entry)
	defer data.Close()
	if entry.Kind.IsDelta() {
		_, err := data.WriteTo(io.Discard)
		return err
	}
	hasher := x.format.NewHasher(entry.Type, entry.Size)
	if _, err := data.WriteTo(hasher); err != nil {
		return err
	}
	id, err := hasher.Finish()
	if err == nil && id != x.GetID(position) {
		return fmt.Errorf("the content has the id %s", id)
	}
	return err
}
