// Package visibility applies a store's odb.Restriction to the object ids that a client names.
//
// Every link of a visible object is visible, so a traversal needs no check: only its starting points
// do. A commit is searched for in the commit graph, down to its generation. A tree or blob is
// searched for first near the fork point, where nearly all are, and only then in the set of all
// reachable objects. See journal/design/restricted-forks.md and journal/design/old-objects.md.
package visibility

import (
	"context"
	"iter"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

// maxSearchedTrees bounds the time and memory of the search in the trees that a push replaces.
const maxSearchedTrees = 20_000

// Checker answers the questions of one request.
type Checker struct {
	ctx   context.Context
	store *odb.Store
}

// NewChecker returns a Checker of store.
func NewChecker(ctx context.Context, store *odb.Store) Checker { return Checker{ctx, store} }

// Find is odb.Store.Find for the visible objects.
func (c Checker) Find(id object.ID) (location odb.Location, found bool, err error) {
	if location, found = c.store.Find(id); !found {
		return location, false, nil
	}
	hidden, err := c.SelectHidden([]object.ID{id})
	return location, err == nil && !hidden.Contains(location), err
}

// SelectHidden returns the results of odb.Store.Find for those of ids that are stored but hidden.
func (c Checker) SelectHidden(ids []object.ID) (hidden revwalk.Set, err error) {
	if c.store.GetRestriction() == nil {
		return hidden, nil
	}
	return c.selectHidden(slices.Values(c.locateObjects(ids)), nil)
}

// SelectHiddenCommits is SelectHidden for a caller that ignores every object but a commit.
func (c Checker) SelectHiddenCommits(lists ...[]object.ID) (hidden revwalk.Set, err error) {
	if c.store.GetRestriction() == nil {
		return hidden, nil
	}
	isOtherType := func(location odb.Location) bool { return c.store.GetType(location) != object.TypeCommit }
	return c.selectHidden(slices.Values(slices.DeleteFunc(c.locateObjects(slices.Concat(lists...)), isOtherType)), nil)
}

func (c Checker) locateObjects(ids []object.ID) (locations []odb.Location) {
	for _, id := range ids {
		if location, found := c.store.Find(id); found {
			locations = append(locations, location)
		}
	}
	return locations
}

// selectHidden is SelectHidden for objects that a push depends on, unless pushed is nil.
func (c Checker) selectHidden(objects iter.Seq[odb.Location], pushed *odb.Pack) (hidden revwalk.Set, err error) {
	return c.selectUnreachable(func(yield func(odb.Location) bool) {
		for location := range objects {
			if location.Pack < c.store.GetRestriction().PackCount && !c.store.HasUnrestrictedCopy(c.store.GetHash(location)) && !yield(location) {
				return
			}
		}
	}, pushed)
}

// selectUnreachable is selectHidden for objects of the restricted packs, and ignores their copies in later packs.
func (c Checker) selectUnreachable(objects iter.Seq[odb.Location], pushed *odb.Pack) (hidden revwalk.Set, err error) {
	restriction := c.store.GetRestriction()
	var commits, tags, contents revwalk.Set
	for location := range objects {
		switch c.store.GetType(location) {
		case object.TypeCommit:
			commits.Add(location)
		case object.TypeTag:
			tags.Add(location)
		default:
			contents.Add(location)
		}
	}
	if commits.Len()+tags.Len()+contents.Len() == 0 {
		return hidden, nil
	}
	walker := c.newWalker(c.store)
	var rootTags, listedTags revwalk.Set
	root, err := c.store.Locate(restriction.Root)
	if err == nil {
		root, err = walker.Peel(root, &rootTags)
	}
	if tags.RemoveAll(&rootTags); err == nil && tags.Len() > 0 {
		listedTags, err = c.LocateListedTags()
		tags.RemoveAll(&listedTags)
	}
	if err == nil && commits.Len() > 0 && c.store.GetType(root) == object.TypeCommit {
		err = walker.RemoveAncestors(&commits, root)
	}
	if err == nil && commits.Len() > 0 {
		var furtherRoots []odb.Location
		if furtherRoots, err = c.locateFurtherRoots(); err == nil {
			err = walker.RemoveAncestors(&commits, furtherRoots...)
		}
	}
	if err == nil && contents.Len() > 0 {
		if commits.Len() > 0 {
			pushed = nil // Its parents may be hidden.
		}
		err = c.removeReachableContents(&contents, root, pushed)
	}
	contents.AddAll(&commits)
	contents.AddAll(&tags)
	return contents, err
}

func (c Checker) newWalker(store *odb.Store) *revwalk.Walker {
	return revwalk.NewWalker(store, revwalk.NewContextMonitor(c.ctx))
}

// removeReachableContents removes the trees and blobs that root or a further root reaches. The parents of
// pushed, which may be nil, must be visible.
func (c Checker) removeReachableContents(contents *revwalk.Set, root odb.Location, pushed *odb.Pack) (err error) {
	walker := c.newWalker(c.store)
	if pushed != nil {
		trees, err := c.listReplacedTrees(pushed)
		if err != nil {
			return err
		}
		if err := walker.RemoveTreeContents(contents, trees, maxSearchedTrees); err != nil || contents.Len() == 0 {
			return err
		}
	}
	isComplete, err := c.searchHistory(walker, contents, root)
	if err != nil || contents.Len() == 0 {
		return err
	}
	furtherRoots, err := c.locateFurtherRoots()
	if err != nil || isComplete && len(furtherRoots) == 0 {
		return err
	}
	isReachable, err := c.loadReachable(furtherRoots)
	if err != nil {
		return err
	}
	var reachable revwalk.Set
	for location := range contents.All() {
		if isReachable(location) {
			reachable.Add(location)
		}
	}
	contents.RemoveAll(&reachable)
	return nil
}

// HideObjects returns a view of the store whose lookups find no hidden object. It loads the reachable set.
func (c Checker) HideObjects() (*odb.Store, error) {
	restriction := c.store.GetRestriction()
	if restriction == nil {
		return c.store, nil
	}
	furtherRoots, err := c.locateFurtherRoots()
	if err != nil {
		return nil, err
	}
	isReachable, err := c.loadReachable(furtherRoots)
	if err != nil {
		return nil, err
	}
	tags, err := c.LocateListedTags()
	return c.store.WithVisibility(func(location odb.Location) bool {
		return location.Pack >= restriction.PackCount || isReachable(location) || tags.Contains(location)
	}), err
}

// PrepareMerge returns the view in which a merge of the packs from firstPack keeps exactly the visible objects visible.
func (c Checker) PrepareMerge(firstPack int) (*odb.Store, error) {
	restriction := c.store.GetRestriction()
	if restriction == nil || firstPack < restriction.PackCount {
		return c.HideObjects()
	}
	inheritedBases, err := c.selectResentBases(firstPack)
	// Every merged object is visible, and its copy is kept even if a restricted pack has an older one, which may be hidden.
	return c.store.WithVisibility(func(location odb.Location) bool {
		return location.Pack >= restriction.PackCount || inheritedBases.Contains(location) || !c.store.HasUnrestrictedCopy(c.store.GetHash(location))
	}), err
}

// selectResentBases returns the visible inherited objects that a delta in the packs from firstPack has as its base, and
// that the same or a later push has sent again, as a revert does. That copy cannot be the base, so the merge omits it.
func (c Checker) selectResentBases(firstPack int) (bases revwalk.Set, err error) {
	firstOwnPack := c.store.GetRestriction().PackCount
	ownObjects := c.store.WithVisibility(func(location odb.Location) bool { return location.Pack >= firstOwnPack })
	for offset, merged := range c.store.ListPacks()[firstPack:] {
		for position := range merged.Index.Len() {
			entry := merged.Index.GetEntry(position)
			if !entry.Kind.IsDelta() || !merged.Index.IsExternal(entry.Base) {
				continue
			}
			hash := merged.Index.GetHash(entry.Base)
			if resent, found := ownObjects.FindHash(hash); found && resent.Pack >= firstPack+offset {
				if oldest, _ := c.store.FindHash(hash); oldest.Pack < firstOwnPack {
					bases.Add(oldest)
				}
			}
		}
	}
	hidden, err := c.selectUnreachable(bases.All(), nil)
	bases.RemoveAll(&hidden)
	return bases, err
}
