package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"gitfleet/client"
	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
)

// checkLinks fails with a cluster error unless the layers of state have every commit, root tree and delta base that
// their packs name, and the objects of its own refs. The trees of the layers after the first intactCount
// need their entries too. A lineage that a catalog has recorded needs no such check. A missing LFS object
// is only reported, because the history is readable without it, and the pointer may never have had one.
func (s *salvager) checkLinks(ctx context.Context, record *model.Repository, intactCount int) error {
	state := &record.State
	missing, err := s.refs.listBrokenRefs(ctx, state)
	if root := state.Lineage.Root; root != nil && len(state.Lineage.Flattened) == 0 {
		missing = append(missing, model.Ref{ID: *root})
	}
	layerIDs := state.Lineage.Ancestors
	if state.Seq > 0 {
		layerIDs = append(slices.Clip(layerIDs), state.GetLayerID())
	}
	for _, layerID := range slices.Backward(layerIDs) {
		if err == nil {
			err = s.refs.visitIndexes(ctx, layerID, func(index *pack.Index) bool {
				for number := range index.CountExternals() {
					missing = append(missing, model.Ref{ID: index.GetID(index.Len() + number)})
				}
				return true
			})
		}
		if err == nil {
			missing, err = s.refs.deleteResolvedRefs(ctx, missing, layerID)
		}
	}
	var missingID object.ID
	var firstDangling lfs.Pointer
	danglingCount := 0
	if len(missing) > 0 {
		missingID = missing[0].ID
	} else if err == nil {
		missingID, err = s.refs.findMissingEntry(ctx, state, layerIDs, intactCount, func(pointer lfs.Pointer) {
			firstDangling, danglingCount = cmp.Or(firstDangling, pointer), danglingCount+1
		})
	}
	if danglingCount > 0 {
		s.addFinding(&s.report.Damage, "%s points to the LFS object %s and %d others that none of its known ancestors has; upload them after the restore",
			record.Name, firstDangling.OID, danglingCount-1)
	}
	if err != nil || missingID.IsZero() {
		return err
	}
	return clusterError{&client.Error{Message: fmt.Sprintf("it builds on object %s, which is in none of its known ancestors; "+
		"first salvage a node that has its record and its ancestors into this store", missingID)}}
}
