package replica

import (
	"context"
	"errors"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// removeReleasedFiles makes space for the snapshot at index, whose databases are given. It removes the
// files of the repositories that were written before index and are released at index.
func (r *Replica) removeReleasedFiles(databases []model.LayerID, index uint64) error {
	keptIDs := make(map[model.RepoID]bool, len(databases))
	for _, layerID := range databases {
		keptIDs[layerID.Repo] = true
	}
	// Both visits call isReleased with the catalog locked.
	isReleased := func(id model.RepoID) bool { return !keptIDs[id] && r.catalog.GetAppliedIndex() < index }
	extentsErr := r.VisitExtents(nil, func(extent catalog.PublishedExtent) {
		if isReleased(extent.Key.Repo) {
			r.config.Extents.Retire(extent.Extent.ID)
		}
	})
	return errors.Join(extentsErr, r.visitDatabases(
		func(repository *model.Repository) bool { return isReleased(repository.State.ID) },
		func(_ context.Context, stored model.LayerID) error { return r.removeDatabase(stored.Repo) }))
}
