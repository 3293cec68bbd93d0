package uploadpack

import (
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
)

// maxComparedDistance is the number of generations beyond which comparing two commits reads more trees than one has.
const maxComparedDistance = 512

// neighbor is the DerivedPack of a nearby commit. A derivation refers to the neighbor's bytes for the
// entries that both have, so a batch of commits stores most entries once. The entries stay the same.
type neighbor struct {
	*derivedEntries
	// sharedPackCount is the number of leading packs that both stores have.
	sharedPackCount int
}

type neighborList []*neighbor

// openNeighbors returns a list that the caller releases, also after an error.
func openNeighbors(packs []*DerivedPack, store *odb.Store, shared *sharedSpools) (neighbors neighborList, err error) {
	for _, derived := range packs {
		entries, err := newDerivedEntries(derived, shared, false)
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

func (n *neighbor) getCommit() odb.Location { return decodeLocation(n.Commit - 1) }

// findNearest returns the neighbor from which selectObjects is cheapest for commit, or nil.
func (l neighborList) findNearest(store *odb.Store, commit odb.Location) (nearest *neighbor) {
	minDistance := int64(maxComparedDistance)
	for _, candidate := range l {
		if candidate.Commit == 0 || candidate.sharedPackCount < len(candidate.PackKeys) {
			continue
		}
		difference := int64(store.GetCommit(commit).Generation) - int64(store.GetCommit(candidate.getCommit()).Generation)
		if distance := max(difference, -difference); distance <= minDistance {
			nearest, minDistance = candidate, distance
		}
	}
	return nearest
}

// selectObjects returns the results of revwalk.Walker.SelectHistory for an unfiltered depth-1 clone of commit.
func (n *neighbor) selectObjects(walker *revwalk.Walker, commit odb.Location) (objects, repeated revwalk.Set, err error) {
	if err := repeated.UnmarshalBinary(n.Repeated); err != nil {
		return objects, repeated, err
	}
	return walker.ReplaceCommit(&n.objects, &repeated, n.getCommit(), commit, protocol.Filter{})
}

// findEntry returns a neighbor's entry that has the zlib stream which belongs behind header. base applies
// to a delta. It prefers the neighbor of the previous result, whose entries continue the same range.
func (l neighborList) findEntry(location odb.Location, header pack.EntryHeader, base odb.Location) (entry encodedEntry, found bool) {
	isDelta := header.Kind.IsDelta()
	for index, candidate := range l {
		if location.Pack >= candidate.sharedPackCount || isDelta && base.Pack >= candidate.sharedPackCount {
			continue
		}
		entry, found = candidate.findEntry(location)
		if found && entry.kind.IsDelta() == isDelta && entry.dataSize == header.DataSize && (!isDelta || entry.base == base) {
			l[0], l[index] = candidate, l[0]
			return entry, true
		}
	}
	return encodedEntry{}, false
}

// useOnlyPacks reports whether all neighbors were derived from the first packCount packs of the store. A result
// that shared the spool of another neighbor would keep its objects on disk after a garbage collection.
func (l neighborList) useOnlyPacks(packCount int) bool {
	return !slices.ContainsFunc(l, func(candidate *neighbor) bool {
		return len(candidate.PackKeys) > min(candidate.sharedPackCount, packCount)
	})
}

// getMaxSize returns the size of the largest neighbor's entries.
func (l neighborList) getMaxSize() (size int64) {
	for _, candidate := range l {
		size = max(size, candidate.Size)
	}
	return size
}
