package actor

import (
	"cmp"
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// A fork takes a later commit of its parent without copying objects: the parent's current layers
// replace the restricted ancestors of the fork, and the commit becomes the root of the restriction.
// Restricted ancestors contribute no refs and only what the root reaches, so nothing else becomes
// visible. The unrestricted ancestors stay. See journal/design/fork-updates.md.

// addParentUpdate decides a landing whose source is in the parent. It is the only mutation of its batch.
func (d *effectBuilder) addParentUpdate(ctx context.Context, mutation *actorapi.Mutation) (model.PushResult, error) {
	updated, err := d.loadUpdatedVersion(ctx, mutation)
	if updated == nil {
		return model.PushResult{Rejections: []string{protocol.CannotShareReason}}, err
	}
	d.store = updated.getStore(ctx)
	result, err := d.addPush(ctx, 0, mutation, nil)
	if !d.isEmpty() {
		d.inherited, d.change.Lineage, d.change.InheritedBytes = updated.inherited, &updated.inherited.lineage, mutation.Parent.SizeBytes
	}
	return result, err
}

// loadUpdatedVersion returns the committed version with the new lineage, or nil if that cannot replace the old one.
func (d *effectBuilder) loadUpdatedVersion(ctx context.Context, mutation *actorapi.Mutation) (*version, error) {
	if mutation.Parent == nil {
		return nil, nil
	}
	old, parent, source := d.inherited.lineage, mutation.Parent.Lineage, mutation.Updates[0].New
	lineage := model.Lineage{
		Ancestors:       slices.Concat(parent.Ancestors, old.Ancestors[old.RestrictedCount:]),
		RestrictedCount: len(parent.Ancestors), Root: &source, TagList: old.TagList,
	}
	// A flattening can be in progress for a lineage that is too long.
	if isLineageTooLong(d.inherited.layers) || len(lineage.Ancestors) > maxSkippedAncestors+actorapi.MaxAncestors {
		return nil, nil
	}
	inherited, err := d.host.loadInheritance(ctx, d.state.Format, lineage)
	if err != nil || isLineageTooLong(inherited.layers) {
		return nil, err
	}
	updated, err := d.host.buildVersion(ctx, inherited, d.base)
	if err != nil {
		return nil, err
	}
	store := updated.getStore(ctx)
	// The parent's ref proves that these layers have the whole history of source.
	parentRefs, err := d.host.loadAncestorRefs(ctx, inherited, parent.RestrictedCount, len(parent.Ancestors))
	if err != nil {
		return nil, err
	}
	parentRef, _ := parentRefs.Find(mutation.Landing.ParentRef)
	isValid, err := descendsFrom(ctx, store, cmp.Or(parentRef.Peeled, parentRef.ID), source)
	if isValid {
		isValid, err = d.canShareLFSObjects(ctx, parent, source)
	}
	if isValid && old.RestrictedCount > 0 {
		if isValid, err = replacesRestriction(ctx, store, &old); isValid {
			// The parent may have collected a pointer, and received it again without its object.
			isValid, err = housekeeping.KeepsRestrictedLFSObjects(ctx, d.store, store)
		}
	}
	if !isValid || err != nil {
		return nil, err
	}
	return updated, nil
}

// descendsFrom reports whether both ids are commits of store, and tipID is or descends from ancestorID.
func descendsFrom(ctx context.Context, store *odb.Store, tipID, ancestorID object.ID) (bool, error) {
	tip, hasTip := store.Find(tipID)
	ancestor, hasAncestor := store.Find(ancestorID)
	if !hasTip || !hasAncestor || store.GetType(tip) != object.TypeCommit || store.GetType(ancestor) != object.TypeCommit {
		return false, nil
	}
	return revwalk.NewWalker(store, revwalk.NewContextMonitor(ctx)).HasAncestor(tip, ancestor)
}

// replacesRestriction reports whether store has everything that the fork used of the restricted ancestors
// of old: the history of the root, the listed tags, and the delta bases of the later packs.
func replacesRestriction(ctx context.Context, store *odb.Store, old *model.Lineage) (bool, error) {
	restriction := store.GetRestriction()
	if isDescendant, err := descendsFrom(ctx, store, restriction.Root, *old.Root); !isDescendant {
		return false, err
	}
	if old.TagList != nil {
		_, tags, err := store.ReadObject(*old.TagList)
		if err != nil {
			return false, err
		}
		for hash := range slices.Chunk(tags, store.GetFormat().Size()) {
			// Nothing proves that the parent's new layers have the whole history of a further root.
			if location, found := store.FindHash(hash); !found || store.GetType(location) == object.TypeCommit {
				return false, nil
			}
		}
	}
	const lookupWorkBytes = 128
	for packIndex := restriction.PackCount; packIndex < len(store.ListPacks()); packIndex++ {
		index := store.ListPacks()[packIndex].Index
		if err := store.GetAccount().Spend(lookupWorkBytes * int64(index.CountExternals())); err != nil {
			return false, err
		}
		for external := range index.CountExternals() {
			if location, found := store.FindHash(index.GetHash(index.Len() + external)); !found || location.Pack >= packIndex {
				return false, nil
			}
		}
	}
	return true, nil
}
