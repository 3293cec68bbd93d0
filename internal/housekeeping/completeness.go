package housekeeping

import (
	"context"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
)

// lookupBatchSize bounds the memory of the ids whose visibility is checked together.
const lookupBatchSize = 1 << 14

// IsMergeComplete reports whether result, which ends with the merge of the packs [first, end) of source,
// has every visible object of those packs and every delta base of the merged pack.
func IsMergeComplete(ctx context.Context, source *odb.Store, first, end int, result *odb.Store) (bool, error) {
	var required revwalk.Set
	for packIndex := first; packIndex < end; packIndex++ {
		for location := range iteratePack(source, packIndex) {
			if source.IsVisible(location) {
				required.Add(location)
			}
		}
	}
	_, err := listIndexedDependencies(result, len(result.ListPacks())-1)
	hasLinks := err == nil
	hasRequired, err := hasCopies(ctx, source, &required, result)
	return hasLinks && hasRequired, err
}

// IsComplete reports whether result, the store after the plan, has every root, and every link of the rewritten pack.
// Unlike the selection from source, it reads the trees and uses no change table.
func (p *Plan) IsComplete(ctx context.Context, source, result *odb.Store) (bool, error) {
	if p.Copies.Len() > 0 {
		if hasDependencies, err := HasDependencies(ctx, result); !hasDependencies {
			return false, err
		}
	}
	var required revwalk.Set
	required.AddAll(&p.roots.commits)
	required.AddAll(&p.roots.tags)
	required.AddAll(&p.roots.contents)
	required.AddAll(&p.lfsEntries)
	return hasCopies(ctx, source, &required, result)
}

// KeepsInheritedObjects reports whether plan, whose store is result, neither removes nor hides an inherited object besides the tag list.
func (c *Collection) KeepsInheritedObjects(ctx context.Context, plan *Plan, result *odb.Store) (_ bool, err error) {
	for location := range plan.Garbage.All() {
		if location.Pack < c.getFirstOwnPack() && !c.IsTagList(location) {
			return false, nil
		}
	}
	// Commits and tags come first, because a hidden tree or blob takes a walk of the whole history.
	var commitsAndTags, contents revwalk.Set
	if c.Lineage.RestrictedCount > 0 {
		if commitsAndTags, err = visibility.NewChecker(ctx, c.Store).LocateListedTags(); err != nil {
			return false, err
		}
		root, err := c.Store.Locate(*c.Lineage.Root)
		if err != nil {
			return false, err
		}
		commitsAndTags.Add(root)
	}
	for packIndex := c.FirstPacks[c.Lineage.RestrictedCount]; packIndex < c.getFirstOwnPack(); packIndex++ {
		for location := range iteratePack(c.Store, packIndex) {
			if objectType := c.Store.GetType(location); objectType == object.TypeCommit || objectType == object.TypeTag {
				commitsAndTags.Add(location)
			} else if !c.Store.ListPacks()[packIndex].Index.IsConnected() && !c.IsTagList(location) && !isLFSProtection(c.Store, location) {
				contents.Add(location)
			}
		}
	}
	if isKept, err := hasCopies(ctx, c.Store, &commitsAndTags, result); !isKept {
		return false, err
	}
	return hasCopies(ctx, c.Store, &contents, result)
}

// IsTagList reports whether location has c.Lineage.TagList, which no client has pushed.
func (c *Collection) IsTagList(location odb.Location) bool {
	return c.Lineage.TagList != nil && c.Store.GetID(location) == *c.Lineage.TagList
}

// hasCopies reports whether each of the objects of source in required is visible in result.
func hasCopies(ctx context.Context, source *odb.Store, required *revwalk.Set, result *odb.Store) (bool, error) {
	var ids []object.ID
	lookup := lfsLookup{ctx: ctx, store: result}
	for location := range required.All() {
		if source.GetLFSTag(location) != 0 {
			if found, err := lookup.hasEntry(source.GetHash(location)); !found {
				return false, err
			}
			continue
		}
		ids = append(ids, source.GetID(location))
		if len(ids) == lookupBatchSize {
			if hasObjects, err := HasObjects(ctx, result, ids); !hasObjects {
				return false, err
			}
			ids = ids[:0]
		}
	}
	return HasObjects(ctx, result, ids)
}
