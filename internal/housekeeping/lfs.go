package housekeeping

import (
	"context"
	"iter"
	"slices"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/visibility"
)

// A collection keeps a visible LFS object if it keeps a pointer blob to it visible, or if a protection of it has not ended.
// Only a prune overrides a protection.
// A protection that has ended is no garbage by itself. It disappears when its pack is rewritten for another reason.

// selectLFSEntries adds to reachable the LFS entries that have to stay, unless they stay visible through newRoot.
// That is nil, or the root to which the first keptPackCount packs become restricted. If it would make a hidden
// object visible, the result is false.
func (c *Collection) selectLFSEntries(ctx context.Context, plan *Plan, walker *revwalk.Walker, reachable *revwalk.Set, keptPackCount int, newRoot *odb.Location) (isSafe bool, _ error) {
	packs := c.Store.ListPacks()
	if !lfsstore.HasEntries(packs) || !plan.HidesInherited && !lfsstore.HasEntries(packs[keptPackCount:]) {
		return true, nil
	}
	visible, err := visibility.NewChecker(ctx, c.Store).HideObjects()
	if err != nil {
		return false, err
	}
	var inherited revwalk.Set
	if newRoot != nil {
		history, err := walker.SelectReachable(*newRoot, c.OpenChangeTable)
		if err == nil {
			inherited, err = lfsstore.SelectLinked(ctx, c.Store, history.All())
		}
		if err != nil {
			return false, err
		}
	}
	plan.lfsEntries, err = lfsstore.SelectLinked(ctx, c.Store, func(yield func(odb.Location) bool) {
		for location := range reachable.All() {
			if !yield(location) {
				return
			}
		}
		if !plan.HidesInherited {
			selectVisible(visible, lfsstore.IteratePacks(c.Store, 0, keptPackCount))(yield)
		}
	})
	if err != nil {
		return false, err
	}
	plan.lfsEntries.AddAll(&inherited)
	for part := range plan.lfsEntries.All() {
		if _, isVisible := visible.FindHash(c.Store.GetHash(part)); !isVisible && part.Pack < keptPackCount && inherited.Contains(part) {
			return false, nil
		}
	}
	c.addProtectedObjects(plan, visible)
	var required revwalk.Set
	for entry := range plan.lfsEntries.All() {
		if _, isVisible := visible.FindHash(c.Store.GetHash(entry)); !isVisible {
			continue
		}
		required.Add(entry)
		if entry.Pack >= keptPackCount || !inherited.Contains(entry) {
			reachable.Add(entry)
		}
	}
	plan.lfsEntries = required
	return true, nil
}

// addProtectedObjects adds the running protections and their objects to plan.lfsEntries, which has the linked objects.
func (c *Collection) addProtectedObjects(plan *Plan, visible *odb.Store) {
	var protected revwalk.Set
	for location := range selectVisible(visible, iterateLFSPacks(c.Store, 0)) {
		if key, until := lfsstore.GetProtection(c.Store, location); until > max(c.Time, 0) {
			if protected.Add(findOldest(c.Store, location)); c.OverridesProtections {
				continue
			}
			found := lfsstore.FindByKey(c.Store, key)
			plan.DefersGarbage = plan.DefersGarbage || len(found.Parts) > 0 && !plan.lfsEntries.Contains(found.Parts[0])
			found.AddTo(&protected)
		}
	}
	plan.lfsEntries.AddAll(&protected)
}

// iterateLFSPacks yields the entries of those packs from firstPack that have an LFS entry.
func iterateLFSPacks(store *odb.Store, firstPack int) iter.Seq[odb.Location] {
	return func(yield func(odb.Location) bool) {
		for packIndex, stored := range slices.All(store.ListPacks()) {
			if packIndex < firstPack || !stored.Index.HasLFSEntries() {
				continue
			}
			for location := range iteratePack(store, packIndex) {
				if !yield(location) {
					return
				}
			}
		}
	}
}

func selectVisible(visible *odb.Store, locations iter.Seq[odb.Location]) iter.Seq[odb.Location] {
	return func(yield func(odb.Location) bool) {
		for location := range locations {
			if visible.IsVisible(location) && !yield(location) {
				return
			}
		}
	}
}

func isLFSProtection(store *odb.Store, location odb.Location) bool {
	return store.GetLFSTag(location) > lfs.LaterPartTag
}

// lfsLookup finds the visible LFS entries of a store. It loads the reachable set only if it needs that.
type lfsLookup struct {
	ctx            context.Context
	store, visible *odb.Store
}

func (l *lfsLookup) hasEntry(hash []byte) (found bool, err error) {
	if _, found = l.store.FindHash(hash); !found || l.store.HasUnrestrictedCopy(hash) {
		return found, nil
	}
	if l.visible == nil {
		if l.visible, err = visibility.NewChecker(l.ctx, l.store).HideObjects(); err != nil {
			return false, err
		}
	}
	_, found = l.visible.FindHash(hash)
	return found, nil
}

// KeepsLFSDependencies reports whether result, the store after a collection, has each visible LFS object of
// source that a pointer or a protection in the newest packCount packs names. Both stores end with those packs.
func KeepsLFSDependencies(ctx context.Context, source, result *odb.Store, packCount int) (bool, error) {
	end := len(source.ListPacks())
	named, err := lfsstore.SelectLinked(ctx, source, lfsstore.IteratePacks(source, end-packCount, end))
	if err != nil {
		return false, err
	}
	for location := range iterateLFSPacks(source, end-packCount) {
		if key, until := lfsstore.GetProtection(source, location); until > 0 {
			lfsstore.FindByKey(source, key).AddTo(&named)
		}
	}
	before, after := lfsLookup{ctx: ctx, store: source}, lfsLookup{ctx: ctx, store: result}
	for part := range named.All() {
		isKept, err := after.hasEntry(source.GetHash(part))
		if err == nil && !isKept {
			var wasVisible bool
			wasVisible, err = before.hasEntry(source.GetHash(part))
			isKept = !wasVisible
		}
		if err != nil || !isKept {
			return false, err
		}
	}
	return true, nil
}

// KeepsRestrictedLFSObjects reports whether result stores each visible LFS object of the restricted packs of source.
// It reads no index that result has too.
func KeepsRestrictedLFSObjects(ctx context.Context, source, result *odb.Store) (bool, error) {
	const lookupWorkBytes = 128
	isShared := map[pack.Key]bool{}
	for _, stored := range result.ListPacks() {
		isShared[stored.Index.GetKey()] = true
	}
	before := lfsLookup{ctx: ctx, store: source}
	for packIndex, stored := range source.ListPacks()[:source.GetRestriction().PackCount] {
		if !stored.Index.HasLFSEntries() || isShared[stored.Index.GetKey()] {
			continue
		}
		if err := result.GetAccount().Spend(lookupWorkBytes * int64(stored.Index.Len())); err != nil {
			return false, err
		}
		for location := range iteratePack(source, packIndex) {
			if !lfsstore.IsPart(source, location) {
				continue
			}
			if _, isStored := result.FindHash(source.GetHash(location)); isStored {
				continue
			}
			if wasVisible, err := before.hasEntry(source.GetHash(location)); wasVisible || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}
