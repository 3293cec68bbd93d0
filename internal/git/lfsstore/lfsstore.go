// Package lfsstore reads the LFS objects and the pointers of an odb.Store. It ignores a fork's restriction, which
// package visibility applies. Package lfs describes the entries.
package lfsstore

import (
	"context"
	"iter"
	"slices"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// lookupWorkBytes is the cost of a search for one id, in the unit of budget.Account.Spend.
	lookupWorkBytes = 256
	// blobMemoryBytes is the heap for the delta bases of a small blob.
	blobMemoryBytes = 1 << 20
)

// Object is a stored LFS object. The zero value is an absent one.
type Object struct {
	Parts []odb.Location
	Size  int64
}

// Matches reports whether the object, which was found by the id in pointer, exists and has its size.
func (o Object) Matches(pointer lfs.Pointer) bool { return len(o.Parts) > 0 && o.Size == pointer.Size }

// AddTo adds the parts to set.
func (o Object) AddTo(set *revwalk.Set) {
	for _, part := range o.Parts {
		set.Add(part)
	}
}

// HasEntries reports whether one of packs has a part or a protection.
func HasEntries(packs []*odb.Pack) bool { return FindEntriesEnd(packs) > 0 }

// FindEntriesEnd returns the index after the last of packs that has a part or a protection, or 0.
func FindEntriesEnd(packs []*odb.Pack) int {
	end := len(packs)
	for end > 0 && !packs[end-1].Index.HasLFSEntries() {
		end--
	}
	return end
}

// FindByKey returns the object with the result key of lfs.OID.GetKey. Every pack has all parts of an object or none.
func FindByKey(store *odb.Store, key object.ID) (found Object) {
	for index := 0; found.Size == int64(index)*lfs.PartBytes; index++ {
		id := lfs.GetPartID(key, index)
		part, isStored := store.FindHash(id.Bytes())
		if !isStored || !IsPart(store, part) {
			break
		}
		found.Parts, found.Size = append(found.Parts, part), found.Size+store.GetEntry(part).Size
	}
	return found
}

// Find returns the object that pointer names, or the zero value.
func Find(store *odb.Store, pointer lfs.Pointer) Object {
	if found := FindByKey(store, pointer.OID.GetKey(store.GetFormat())); found.Matches(pointer) {
		return found
	}
	return Object{}
}

// IsPart reports whether location has a part of an LFS object.
func IsPart(store *odb.Store, location odb.Location) bool {
	tag := store.GetLFSTag(location)
	return tag == lfs.FirstPartTag || tag == lfs.LaterPartTag
}

// GetProtection returns the key of the object that the entry at location protects, and the end of the protection
// in Unix seconds. That is 0 for any other entry.
func GetProtection(store *odb.Store, location odb.Location) (key object.ID, until int64) {
	tag := store.GetLFSTag(location)
	if tag <= lfs.LaterPartTag {
		return key, 0
	}
	return lfs.MaskProtection(store.GetID(location), tag), int64(tag)
}

// ListProtectionEnds returns the distinct ends, after the Unix time now, of the protections in store.
func ListProtectionEnds(store *odb.Store, now int64) (ends []uint32) {
	for _, stored := range store.ListPacks() {
		if !stored.Index.HasLFSEntries() {
			continue
		}
		for position := range stored.Index.Len() {
			if tag := stored.Index.GetLFSTag(position); int64(tag) > max(now, lfs.LaterPartTag) && !slices.Contains(ends, tag) {
				ends = append(ends, tag)
			}
		}
	}
	return ends
}

// IteratePacks yields every entry of the packs [first, end) of store.
func IteratePacks(store *odb.Store, first, end int) iter.Seq[odb.Location] {
	return func(yield func(odb.Location) bool) {
		for packIndex := first; packIndex < end; packIndex++ {
			for position := range store.ListPacks()[packIndex].Index.Len() {
				if !yield(odb.Location{Pack: packIndex, Position: position}) {
					return
				}
			}
		}
	}
}

// ReadPointer returns the result of lfs.DecodePointer for the object at location. It keeps no memory.
func ReadPointer(store *odb.Store, location odb.Location) (pointer lfs.Pointer, isPointer bool, err error) {
	return parseBlob(store, location, lfs.DecodePointer)
}

func parseBlob(store *odb.Store, location odb.Location, parse func([]byte) (lfs.Pointer, bool)) (pointer lfs.Pointer, isPointer bool, err error) {
	if store.GetType(location) != object.TypeBlob {
		return pointer, false, nil
	}
	if entry := store.GetEntry(location); entry.Size < lfs.MinPointerBytes || entry.Size > lfs.MaxPointerBytes || entry.LFSTag != 0 {
		return pointer, false, nil
	}
	content, buffer, err := store.Load(location, store.NewSpace(blobMemoryBytes))
	if err != nil {
		return pointer, false, err
	}
	defer buffer.Release()
	pointer, isPointer = parse(content)
	return pointer, isPointer, store.GetAccount().Spend(lookupWorkBytes)
}

// VisitPointers calls visit with each blob among locations that lfs.ParseLink accepts, until that fails.
func VisitPointers(ctx context.Context, store *odb.Store, locations iter.Seq[odb.Location], visit func(odb.Location, lfs.Pointer) error) error {
	for location := range locations {
		pointer, isPointer, err := parseBlob(store, location, lfs.ParseLink)
		if err == nil && isPointer {
			err = visit(location, pointer)
		}
		if err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// SelectLinked returns the parts of the objects that the pointer blobs among locations name.
func SelectLinked(ctx context.Context, store *odb.Store, locations iter.Seq[odb.Location]) (parts revwalk.Set, err error) {
	if !HasEntries(store.ListPacks()) {
		return parts, nil
	}
	err = VisitPointers(ctx, store, locations, func(_ odb.Location, pointer lfs.Pointer) error {
		Find(store, pointer).AddTo(&parts)
		return nil
	})
	return parts, err
}
