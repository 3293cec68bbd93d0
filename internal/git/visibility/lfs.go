package visibility

import (
	"iter"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// An LFS object is visible if it has a copy after the restricted packs, or if the root reaches a pointer to it.
// A pointer that only a later commit has grants nothing.

// FindLFSObjects returns the visible object with each of oids, or the zero value.
func (c Checker) FindLFSObjects(oids []lfs.OID) ([]lfsstore.Object, error) {
	objects := make([]lfsstore.Object, len(oids))
	format, restriction := c.store.GetFormat(), c.store.GetRestriction()
	// restricted maps indexes of objects to their canonical pointers, if the restricted packs have those.
	restricted := map[int]*odb.Location{}
	var unreached revwalk.Set
	for index, oid := range oids {
		found := lfsstore.FindByKey(c.store, oid.GetKey(format))
		if objects[index] = found; restriction == nil || len(found.Parts) == 0 || c.store.HasUnrestrictedCopy(c.store.GetHash(found.Parts[0])) {
			continue
		}
		id, err := format.ComputeID(object.TypeBlob, lfs.Pointer{OID: oid, Size: found.Size}.Encode())
		if err != nil {
			return nil, err
		}
		restricted[index] = nil
		if pointer, isStored := c.store.Find(id); isStored && pointer.Pack < restriction.PackCount {
			restricted[index] = &pointer
			unreached.Add(pointer)
		}
	}
	if unreached.Len() > 0 { // This search usually ends near the root, and saves the walk of the whole history.
		root, err := c.store.Locate(restriction.Root)
		if err == nil {
			root, err = c.newWalker(c.store).Peel(root, new(revwalk.Set))
		}
		if err == nil {
			err = c.removeReachableContents(&unreached, root, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	var isReachable func(odb.Location) bool
	for index, pointer := range restricted {
		if pointer != nil && !unreached.Contains(*pointer) {
			continue
		}
		if isReachable == nil {
			furtherRoots, err := c.locateFurtherRoots()
			if err == nil {
				isReachable, err = c.loadReachable(furtherRoots)
			}
			if err != nil {
				return nil, err
			}
		}
		if !isReachable(objects[index].Parts[0]) {
			objects[index] = lfsstore.Object{}
		}
	}
	return objects, nil
}

// maxCheckedPointers bounds the memory of VisitDanglingPointers.
const maxCheckedPointers = 4096

// VisitDanglingPointers calls visit with each pointer blob among locations whose object is absent or hidden, until that fails.
func (c Checker) VisitDanglingPointers(locations iter.Seq[odb.Location], visit func(odb.Location, lfs.Pointer) error) error {
	var blobs []odb.Location
	var pointers []lfs.Pointer
	var oids []lfs.OID
	checkPointers := func() error {
		objects, err := c.FindLFSObjects(oids)
		for index := 0; index < len(pointers) && err == nil; index++ {
			if !objects[index].Matches(pointers[index]) {
				err = visit(blobs[index], pointers[index])
			}
		}
		blobs, pointers, oids = blobs[:0], pointers[:0], oids[:0]
		return err
	}
	err := lfsstore.VisitPointers(c.ctx, c.store, locations, func(blob odb.Location, pointer lfs.Pointer) error {
		blobs, pointers, oids = append(blobs, blob), append(pointers, pointer), append(oids, pointer.OID)
		if len(blobs) < maxCheckedPointers {
			return nil
		}
		return checkPointers()
	})
	if err != nil {
		return err
	}
	return checkPointers()
}

// CanRestrictTo reports whether root and furtherRoots may become those of a restriction of all packs. That would make the object
// of each pointer in its history visible. So it is false if a commit after the present root has a dangling pointer,
// which could name a hidden object. Whether it does is not revealed.
func (c Checker) CanRestrictTo(root object.ID, furtherRoots ...odb.Location) (bool, error) {
	restriction, packs := c.store.GetRestriction(), c.store.ListPacks()
	if restriction == nil || !lfsstore.HasEntries(packs[:restriction.PackCount]) {
		return true, nil
	}
	var dangling revwalk.Set
	err := c.VisitDanglingPointers(lfsstore.IteratePacks(c.store, restriction.PackCount, len(packs)), func(blob odb.Location, _ lfs.Pointer) error {
		oldest, _ := c.store.FindHash(c.store.GetHash(blob))
		dangling.Add(oldest)
		return nil
	})
	if err != nil || dangling.Len() == 0 {
		return err == nil, err
	}
	rootLocation, err := c.store.Locate(root)
	if err != nil {
		return false, err
	}
	reachable, err := c.newWalker(c.store).SelectReachable(rootLocation, nil, furtherRoots...)
	danglingCount := dangling.Len()
	dangling.RemoveAll(&reachable)
	return err == nil && dangling.Len() == danglingCount, err
}
