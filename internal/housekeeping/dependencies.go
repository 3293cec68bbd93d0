package housekeeping

import (
	"context"
	"errors"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
)

// HasObjects reports whether each of ids is visible in store.
func HasObjects(ctx context.Context, store *odb.Store, ids []object.ID) (bool, error) {
	for _, id := range ids {
		if _, found := store.Find(id); !found {
			return false, nil
		}
	}
	hidden, err := visibility.NewChecker(ctx, store).SelectHidden(ids)
	return err == nil && hidden.Len() == 0, err
}

// HasDependencies reports whether the older packs of store have a visible copy of every
// delta base and every other object that its newest pack names. It is for a pack that was validated
// before a collection, whichever of the two commits second.
func HasDependencies(ctx context.Context, store *odb.Store) (bool, error) {
	dependencies, err := listDependencies(ctx, store)
	if errors.Is(err, revwalk.ErrMissingLink) || errors.Is(err, odb.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return HasObjects(ctx, store, dependencies)
}

// listDependencies returns objects outside the newest pack that together reach all of its links.
func listDependencies(ctx context.Context, store *odb.Store) (dependencies []object.ID, err error) {
	packIndex := len(store.ListPacks()) - 1
	index := store.ListPacks()[packIndex].Index
	if dependencies, err = listIndexedDependencies(store, packIndex); err != nil {
		return nil, err
	}
	var start roots
	var commits []odb.Location
	walker := revwalk.NewWalker(store, revwalk.NewContextMonitor(ctx))
	for location := range iteratePack(store, packIndex) {
		oldest := findOldest(store, location)
		if store.GetType(location) == object.TypeCommit {
			commits = append(commits, oldest)
		} else if err := start.addObject(store, walker, oldest); err != nil {
			return nil, err
		}
	}
	selection := revwalk.Selection{Objects: start.commits}
	if err := walker.SelectDifferences(&selection.Objects, commits); err != nil {
		return nil, err
	}
	for location := range iteratePack(store, packIndex) {
		// In a connected pack, a tree or blob that no commit reaches has an older copy.
		if index.IsConnected() && start.contents.Contains(location) && !selection.Objects.Contains(location) {
			return nil, odb.ErrNotFound
		}
	}
	if _, err := start.selectContents(walker, &selection); err != nil {
		return nil, err
	}
	selection.Objects.AddAll(&start.tags)
	for location := range selection.Objects.All() {
		if _, isInPack := index.FindHash(store.GetHash(location)); !isInPack {
			dependencies = append(dependencies, store.GetID(location))
		}
	}
	return dependencies, nil
}

// listIndexedDependencies returns the external delta bases, parents and root trees of a pack. It fails with
// odb.ErrNotFound if one of them is absent, without which no traversal of the pack is valid.
func listIndexedDependencies(store *odb.Store, packIndex int) (dependencies []object.ID, err error) {
	index := store.ListPacks()[packIndex].Index
	addLink := func(link uint32) {
		if index.IsExternal(link) && err == nil {
			dependencies = append(dependencies, index.GetID(link))
			_, err = store.Locate(index.GetID(link))
		}
	}
	for location := range iteratePack(store, packIndex) {
		entry := store.GetEntry(location)
		if entry.Kind.IsDelta() {
			if _, baseErr := store.FindBase(location); baseErr != nil {
				return nil, odb.ErrNotFound
			}
			addLink(entry.Base)
		}
		if entry.Type == object.TypeCommit {
			commit := store.GetCommit(location)
			addLink(commit.Tree)
			for parent := range commit.CountParents() {
				addLink(commit.GetParent(parent))
			}
		}
	}
	return dependencies, err
}
