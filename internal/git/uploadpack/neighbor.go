package uploadpack

import (
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
)

// neighbor is the DerivedPack of a nearby commit. A derivation copies from it the objects
// that both have to rebuild, which gives the same bytes as rebuilding them.
type neighbor struct {
	*derivedEntries
	// sharedPackCount is the number of leading packs that both stores have.
	sharedPackCount int
	window          pack.Window
}

type neighborList []*neighbor

// openNeighbors returns a list that the caller releases, also after an error.
func openNeighbors(packs []*DerivedPack, store *odb.Store, environment Environment) (neighbors neighborList, err error) {
	for _, derived := range packs {
		entries, err := newDerivedEntries(derived, environment, false)
		if err != nil {
			return neighbors, err
		}
		opened := &neighbor{derivedEntries: entries}
		for index, stored := range store.ListPacks() {
			if index == len(derived.PackKeys) || stored.Index.GetKey() != derived.PackKeys[index] {
				break
			}
			opened.sharedPackCount++
		}
		neighbors = append(neighbors, opened)
		if err := opened.loadEntryRows(store); err != nil {
			return neighbors, err
		}
	}
	return neighbors, nil
}

func (l neighborList) release() {
	for _, opened := range l {
		opened.release()
	}
}

// findWholeEntry returns the rebuilt entry of a stored delta. holder is nil if no neighbor has one.
func (l neighborList) findWholeEntry(location odb.Location) (holder *neighbor, entry encodedEntry) {
	for _, candidate := range l {
		if entry, found := candidate.findEntry(location); found && location.Pack < candidate.sharedPackCount && !entry.kind.IsDelta() {
			return candidate, entry
		}
	}
	return nil, entry
}

// copyStream writes the zlib stream of a result of findWholeEntry as literal bytes, so that
// output does not depend on the neighbor's spool.
func (n *neighbor) copyStream(output *segmentWriter, entry *encodedEntry) error {
	write := func(data []byte) error {
		_, err := output.Write(data)
		return err
	}
	for part := range n.iterateRange(entry.offset+int64(entry.headerLength), entry.offset+entry.length) {
		var err error
		if part.Inline != nil {
			err = write(part.Inline)
		} else { // Rebuilt bytes are in no stored pack.
			err = n.window.CopyRange(write, n.derivedEntries, part.Offset, part.Offset+part.Length)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
