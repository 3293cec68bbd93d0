package owner

import (
	"context"
	"log/slog"
	"slices"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// ExportRetainedLayer is replica.Store.ExportLayer, except that the leader reports a permanent failure as SnapshotLost.
func (s *Service) ExportRetainedLayer(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	l, leaderError := s.findLeader(func(int) model.ShardID { return layerID.Repo.Shard() })
	exported, exportError := s.config.Replicas.ExportLayer(ctx, layerID, base)
	if exportError == nil || leaderError != nil {
		return exported, exportError
	}
	isLost := false
	_ = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, exportError stands.
		// NotFound for a retained sequence number means that it has another effect id.
		isLost = !c.RetainsVersion(layerID.Repo, layerID.Seq) || status.GetCode(exportError) == status.NotFound
		return nil
	})
	if isLost {
		return nil, status.Errorf(status.SnapshotLost, "version %d of repository %s no longer exists", layerID.Seq, layerID.Repo)
	}
	return nil, exportError
}

// checkLayer implements checkLayerMethod.
func (l leader) checkLayer(ctx context.Context, call *checkLayerCall) (*actorapi.Empty, error) {
	layerID, isOriginal := call.Layer, false
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		isOriginal = isOriginalVersion(c, layerID)
		return nil
	})
	if err == nil && !isOriginal {
		_, err = l.service.ExportRetainedLayer(ctx, layerID, new(layer.Layer))
	}
	return nil, err
}

// findLayer implements findLayerMethod. A forced recovery keeps every entry that a replica which is not banned has
// applied, so a layer that this one has exists. One that it lacks may exist too.
func (s *Service) findLayer(ctx context.Context, call *findLayerCall) (*actorapi.Empty, error) {
	layerID := call.Layer
	held, err := s.getShard(layerID.Repo.Shard())
	if err != nil {
		return nil, err
	}
	isOriginal := false
	err = held.replica.ViewCatalog(func(c *catalog.Catalog) error {
		if c.GetPinRebuild().Epoch < call.MinEpoch || !c.RetainsVersion(layerID.Repo, layerID.Seq) {
			return status.Errorf(status.Unavailable, "the replica lacks version %d of repository %s in epoch %d", layerID.Seq, layerID.Repo, call.MinEpoch)
		}
		isOriginal = isOriginalVersion(c, layerID)
		return nil
	})
	if err == nil && !isOriginal {
		_, err = s.config.Replicas.ExportLayer(ctx, layerID, new(layer.Layer))
	}
	return &actorapi.Empty{}, err
}

// isOriginalVersion reports whether c retains the sequence number of snapshot, and that precedes every forced recovery.
// Only a later version can have another effect id.
func isOriginalVersion(c *catalog.Catalog, layerID model.LayerID) bool {
	return c.RetainsVersion(layerID.Repo, layerID.Seq) && c.GetRepository(layerID.Repo).State.Epochs.FindEpoch(layerID.Seq) == 0
}

// isLayerLost asks the shard of snapshot whether that no longer exists.
func (l leader) isLayerLost(ctx context.Context, layerID model.LayerID) (bool, error) {
	_, err := router.Call(ctx, l.service.router, checkLayerMethod, &checkLayerCall{Layer: layerID})
	if status.GetCode(err) == status.SnapshotLost {
		return true, nil
	}
	return false, err
}

// markLostLayers makes each of forks refuse writes if the forced recovery of a shard has dropped one of its layers.
func (l leader) markLostLayers(ctx context.Context, forks []*model.Repository, recovered model.ShardID) error {
	var lostLayers []catalog.LostLayer
	isLost := map[model.LayerID]bool{}
	for _, fork := range forks {
		for _, layerID := range fork.State.Lineage.ListLayerIDs() {
			if _, isChecked := isLost[layerID]; !isChecked && layerID.Repo.Shard() == recovered {
				var err error
				// The pins of the other forks must be restored even if this layer cannot be read now.
				if isLost[layerID], err = l.isLayerLost(ctx, layerID); err != nil {
					slog.Warn("cannot check an inherited layer after a forced recovery", "repository_id", fork.State.ID, "error", err)
				}
			}
			if isLost[layerID] {
				lostLayers = append(lostLayers, catalog.LostLayer{Fork: fork.State.ID, Layer: layerID})
				break
			}
		}
	}
	if lostLayers == nil {
		return nil
	}
	_, err := l.propose(&catalog.Command{MarkLostLayers: lostLayers})
	return err
}

// classifyLostSnapshot returns the error of a request whose repository could not load an inherited layer. The request
// is repeated unless the current lineage has a lost layer, because the repository may have released the one that it named.
func (s *shard) classifyLostSnapshot(ctx context.Context, id model.RepoID, cause error) error {
	l, err := s.getLeader()
	if err != nil {
		return err
	}
	var repository *model.Repository
	readLayers := func() (layers []model.LayerID) {
		_ = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, the request is repeated.
			if repository = c.GetRepository(id); !catalog.IsReleased(repository) {
				layers = repository.State.Lineage.ListLayerIDs()
			}
			return nil
		})
		return layers
	}
	for _, layerID := range slices.Backward(readLayers()) {
		if isLost, _ := l.isLayerLost(ctx, layerID); isLost && slices.Contains(readLayers(), layerID) {
			return catalog.NewLostLayerError(repository.Name, layerID)
		}
	}
	return status.Errorf(status.Unavailable, "%v", cause)
}
