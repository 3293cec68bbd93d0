package kernel

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

// IsLayerLost asks the shard of snapshot whether that no longer exists.
func (l Leader) IsLayerLost(ctx context.Context, layerID model.LayerID) (bool, error) {
	_, err := router.Call(ctx, l.Router, CheckLayerMethod, &CheckLayerCall{Layer: layerID})
	if status.GetCode(err) == status.SnapshotLost {
		return true, nil
	}
	return false, err
}

// ClassifyLostSnapshot returns the error of a request whose repository could not load an inherited layer. The request
// is repeated unless the current lineage has a lost layer, because the repository may have released the one that it named.
func (s *Shard) ClassifyLostSnapshot(ctx context.Context, id model.RepoID, cause error) error {
	l, err := s.GetLeader()
	if err != nil {
		return err
	}
	var repository *model.Repository
	readLayers := func() (layers []model.LayerID) {
		_ = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, the request is repeated.
			if repository = c.GetRepository(id); !catalog.IsReleased(repository) {
				layers = repository.State.Lineage.ListLayerIDs()
			}
			return nil
		})
		return layers
	}
	for _, layerID := range slices.Backward(readLayers()) {
		if isLost, _ := l.IsLayerLost(ctx, layerID); isLost && slices.Contains(readLayers(), layerID) {
			return catalog.NewLostLayerError(repository.Name, layerID)
		}
	}
	return status.Errorf(status.Unavailable, "%v", cause)
}
