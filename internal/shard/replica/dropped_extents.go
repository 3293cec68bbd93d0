package replica

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// A survivor of a forced recovery can have the pack of a stage whose log index the new history has not reached. If the
// shard stays idle, no entry ever closes that stage.

// retireDroppedExtents is called by each scan with the unpublished files whose stage is after the applied index. A stage
// is committed before it has a file, so none is after the leader's log unless it was dropped. A file has to be in two
// scans, because the leader that this replica knows can be deposed for a few seconds.
func (r *Replica) retireDroppedExtents(ids []model.ExtentID) {
	wasUnreached := r.unreachedExtents
	r.unreachedExtents = make(map[model.ExtentID]bool, len(ids))
	for _, id := range ids {
		r.unreachedExtents[id] = true
	}
	ids = slices.DeleteFunc(ids, func(id model.ExtentID) bool { return !wasUnreached[id] })
	if len(ids) == 0 || r.waitUntilCaughtUp(r.ctx) != nil {
		return
	}
	_ = r.ViewCatalog(func(c *catalog.Catalog) error { // It fails only once the replica has stopped.
		for _, id := range ids {
			if c.GetPinRebuild().Epoch > 0 && id.UploadID().Index > c.GetAppliedIndex() {
				r.config.Extents.Retire(id)
			}
		}
		return nil
	})
}
