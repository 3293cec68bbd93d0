package backup

import (
	"cmp"
	"context"
	"fmt"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// linkResult is what the packs of a lineage name, but do not have.
type linkResult struct {
	// missingID is the first such Git object, or zero.
	missingID     object.ID
	firstDangling lfs.Pointer
	danglingCount int
}

// checkLinks describes the objects that the refs and packs of state name, and that none of its layers has.
// A lineage that a catalog has recorded needs no such check.
func (s *salvager) checkLinks(ctx context.Context, state *model.RepoState) (damage []string, _ error) {
	brokenRef, err := s.refs.describeBrokenRef(ctx, state)
	if err != nil {
		return nil, err
	}
	if brokenRef != "" {
		damage = append(damage, "it cannot be cloned until its broken refs are deleted: "+brokenRef)
	}
	result, err := s.checkLayers(ctx, state, listReadableLayers(state))
	if root := state.Lineage.Root; root != nil && result.missingID.IsZero() && err == nil {
		var missing []model.Ref
		if missing, err = s.refs.selectUnresolvedRefs(ctx, []model.Ref{{ID: *root}}, state.Lineage.ListLayerIDs()); len(missing) > 0 {
			result.missingID = *root
		}
	}
	if !result.missingID.IsZero() {
		damage = append(damage, fmt.Sprintf("it builds on object %s, which is in none of its known ancestors; "+
			"first salvage a node that has its record and its ancestors into this store", result.missingID))
	}
	if result.danglingCount > 0 {
		damage = append(damage, fmt.Sprintf("it points to the LFS object %s and %d others that none of its known ancestors has; upload them after the restore",
			result.firstDangling.OID, result.danglingCount-1))
	}
	return damage, err
}

// checkLayers checks each of layerIDs against itself and the earlier ones, once for all forks that inherit it.
func (s *salvager) checkLayers(ctx context.Context, state *model.RepoState, layerIDs []model.LayerID) (result linkResult, err error) {
	if len(layerIDs) == 0 {
		return result, nil
	}
	key := makeLineageKey(layerIDs, state.LFSMode == model.LFSUnset)
	defer s.linkLocks.lock(key)()
	if cached, found := s.linkResults.Load(key); found {
		return cached.(linkResult), nil
	}
	if result, err = s.checkLayers(ctx, state, layerIDs[:len(layerIDs)-1]); err == nil && result.missingID.IsZero() {
		result.missingID, err = s.refs.findMissingEntry(ctx, state, layerIDs, len(layerIDs)-1, func(pointer lfs.Pointer) {
			result.firstDangling = cmp.Or(result.firstDangling, pointer)
			result.danglingCount++
		})
	}
	if err == nil {
		s.linkResults.Store(key, result)
	}
	return result, err
}
