package actor

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"

	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// newRestriction returns nil unless the lineage is restricted. It reads nothing.
func (h *Host) newRestriction(inherited *inheritance) *odb.Restriction {
	format, lineage := inherited.format, inherited.lineage
	if lineage.RestrictedCount == 0 {
		return nil
	}
	restriction := &odb.Restriction{PackCount: inherited.countPacks(lineage.RestrictedCount), Root: *lineage.Root}
	if lineage.TagList != nil {
		restriction.TagList = *lineage.TagList
	}
	listAncestors := func() []model.LayerID {
		return slices.Concat(lineage.Ancestors[:lineage.RestrictedCount], lineage.Flattened)
	}
	restriction.LoadReachable = func(ctx context.Context, furtherRoots []object.ID) (func(odb.Location) bool, error) {
		return h.loadReachable(ctx, format, listAncestors(), *lineage.Root, furtherRoots)
	}
	restriction.HasSharedWalk = func(ctx context.Context) bool {
		// A history that includes its large packs completely needs no change table.
		if _, found := h.derived.walkedFamilies.GetIfPresent(lineage.Ancestors[0].Repo); found {
			return true
		}
		isCached, _ := h.hasChangeTable(ctx, format, listAncestors(), *lineage.Root) // After an error, the caller searches further.
		return isCached
	}
	return restriction
}

// hasChangeTable reports whether the cluster has the change table of the largest pack that root may reach.
func (h *Host) hasChangeTable(ctx context.Context, format object.Format, ancestors []model.LayerID, root object.ID) (bool, error) {
	store, err := h.openLineage(ctx, format, model.Lineage{Ancestors: ancestors})
	if err != nil {
		return false, err
	}
	defer runtime.KeepAlive(store)
	rootLocation, err := store.Locate(root)
	if err != nil {
		return false, err
	}
	packs, largestIndex := store.ListPacks(), 0
	for packIndex, stored := range packs[:rootLocation.Pack+1] {
		if stored.Index.Len() > packs[largestIndex].Index.Len() {
			largestIndex = packIndex
		}
	}
	key, err := (&deriveSpec{ChangeTablePack: &largestIndex}).computeKey(store)
	if err != nil {
		return false, err
	}
	table, err := actorapi.FindDerived.Call(ctx, h.node, &actorapi.DeriveRequest{Key: key})
	return err == nil && len(table.Data) > 0, err
}

// loadReachable returns the test for reachability from root and furtherRoots in the packs of ancestors.
func (h *Host) loadReachable(ctx context.Context, format object.Format, ancestors []model.LayerID, root object.ID, furtherRoots []object.ID) (func(odb.Location) bool, error) {
	spec := &deriveSpec{Format: format, Lineage: model.Lineage{Ancestors: ancestors}, Root: root, FurtherRoots: furtherRoots}
	store, err := h.openLineage(ctx, format, spec.Lineage)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(store)
	key, err := spec.computeKey(store)
	if err != nil {
		return nil, err
	}
	if reachable, found := h.derived.reachableSets.GetIfPresent(key); found {
		return reachable.Contains, nil
	}
	data, err := h.requestDerived(ctx, spec, key, actorapi.HistoryPosition{})
	if err != nil {
		return nil, err
	}
	reachable := &revwalk.Set{}
	if err := reachable.UnmarshalBinary(data); err != nil {
		return nil, err
	}
	h.derived.walkedFamilies.Set(ancestors[0].Repo, true)
	h.derived.reachableSets.Set(key, reachableSet{reachable, uint32(len(data) + len(store.ListPacks())*packOverheadBytes)})
	return reachable.Contains, nil
}

// buildReachableSet encodes the objects that spec.Root and spec.FurtherRoots reach.
func (e *fetchEnvironment) buildReachableSet(store *odb.Store, spec *deriveSpec) ([]byte, error) {
	root, err := store.Locate(spec.Root)
	if err != nil {
		return nil, err
	}
	furtherRoots := make([]odb.Location, len(spec.FurtherRoots))
	for index, id := range spec.FurtherRoots {
		if furtherRoots[index], err = store.Locate(id); err != nil {
			return nil, err
		}
	}
	reachable, err := revwalk.NewWalker(store, e.CheckCost).SelectReachable(root, e.newChangeTableOpener(store, spec), furtherRoots...)
	if err != nil {
		return nil, err
	}
	parts, err := lfsstore.SelectLinked(e.ctx, store, reachable.All())
	if err != nil {
		return nil, err
	}
	reachable.AddAll(&parts)
	return reachable.MarshalBinary()
}

func (e *fetchEnvironment) newChangeTableOpener(store *odb.Store, spec *deriveSpec) revwalk.ChangeTableOpener {
	return func(packIndex int) (io.ReadCloser, error) {
		return e.openDerivedExtent(store, &deriveSpec{Format: spec.Format, Lineage: spec.Lineage, ChangeTablePack: &packIndex})
	}
}

// newInheritedTableOpener opens no table for the packs of store that follow those of inherited.
func (h *Host) newInheritedTableOpener(ctx context.Context, store *odb.Store, inherited *inheritance) revwalk.ChangeTableOpener {
	spec := &deriveSpec{Format: inherited.format, Lineage: model.Lineage{Ancestors: inherited.lineage.Ancestors}}
	openTable := (&fetchEnvironment{ctx: ctx, host: h}).newChangeTableOpener(store, spec)
	return func(packIndex int) (io.ReadCloser, error) {
		if packIndex >= len(inherited.packs) {
			return nil, nil
		}
		return openTable(packIndex)
	}
}

// openDerivedExtent opens a result that is one extent. It returns nil if spec has no result, or if that is unavailable.
func (e *fetchEnvironment) openDerivedExtent(store *odb.Store, spec *deriveSpec) (io.ReadCloser, error) {
	data, err := e.requestOptional(store, spec, actorapi.HistoryPosition{})
	if len(data) == 0 {
		return nil, err
	}
	var extent model.Extent
	if _, err := extent.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	file, err := e.OpenExtent(extent)
	if err != nil {
		return nil, e.ctx.Err()
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, extent.Size), file}, nil
}

// buildChangeTable returns the extent of a pack's change table, and no data if the pack has none.
func (e *fetchEnvironment) buildChangeTable(store *odb.Store, packIndex int) (*actorapi.DeriveResponse, error) {
	output, err := e.createSpool(e.host.extents.CreateLongLived)
	if err != nil {
		return nil, err
	}
	defer output.Abort()
	if err := revwalk.NewWalker(store, e.CheckCost).WriteChangeTable(output, packIndex); errors.Is(err, revwalk.ErrTooManyChanges) {
		return &actorapi.DeriveResponse{}, nil
	} else if err != nil {
		return nil, err
	}
	return commitDerivedExtent(output)
}

func commitDerivedExtent(output uploadpack.ExtentWriter) (*actorapi.DeriveResponse, error) {
	extent, err := output.Commit()
	if err != nil {
		return nil, err
	}
	data, err := extent.MarshalMsg(nil)
	return &actorapi.DeriveResponse{Data: data, Extents: []model.Extent{extent}}, err
}
