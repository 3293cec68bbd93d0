package catalog

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func (c *Catalog) markLostLayers(lostLayers []LostLayer) {
	for _, lost := range lostLayers {
		if current := c.GetRepository(lost.Fork); current != nil && slices.Contains(current.State.Lineage.ListLayerIDs(), lost.Layer) {
			fork := *current
			fork.LostLayer = &lost.Layer
			c.putRepository(&fork)
		}
	}
}

// CheckLineage returns Conflict if repository inherits its LostLayer. Caches may still serve that layer, but
// whatever is written on top of it becomes unreadable with them.
func CheckLineage(repository *model.Repository) error {
	if lost := repository.LostLayer; lost != nil && slices.Contains(repository.State.Lineage.ListLayerIDs(), *lost) {
		return NewLostLayerError(repository.Name, *lost)
	}
	return nil
}

// NewLostLayerError returns the error of a repository that inherits the dropped layer lost.
func NewLostLayerError(name string, lost model.LayerID) error {
	return status.Errorf(status.Conflict, "repository %s inherits data that a forced recovery dropped, and can only be deleted: version %d of repository %s no longer exists",
		name, lost.Seq, lost.Repo)
}
