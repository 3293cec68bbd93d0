package recovery

import (
	"context"
	"log/slog"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// ExportRetainedLayer is replica.Store.ExportLayer, except that the leader reports a permanent failure as SnapshotLost.
func (s *Service) ExportRetainedLayer(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	l, leaderError := s.FindLeader(func(int) model.ShardID { return layerID.Repo.Shard() })
	exported, exportError := s.Config.Replicas.ExportLayer(ctx, layerID, base)
	if exportError == nil || leaderError != nil {
		return exported, exportError
	}
	isLost := false
	_ = l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, exportError stands.
		// NotFound for a retained sequence number means that it has another effect id.
		isLost = !c.RetainsVersion(layerID.Repo, layerID.Seq) || status.GetCode(exportError) == status.NotFound
		return nil
	})
	if isLost {
		return nil, status.Errorf(status.SnapshotLost, "version %d of repository %s no longer exists", layerID.Seq, layerID.Repo)
	}
	return nil, exportError
}

// checkLayer implements CheckLayerMethod.
func (l Leader) checkLayer(ctx context.Context, call *kernel.CheckLayerCall) (*actorapi.Empty, error) {
	layerID, isOriginal := call.Layer, false
	err := l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		isOriginal = isOriginalVersion(c, layerID)
		return nil
	})
	if err != nil || isOriginal {
		return nil, err
	}
	exported, err := l.service.ExportRetainedLayer(ctx, layerID, new(layer.Layer))
	if err != nil {
		return nil, err
	}
	// A database can have a version that release 0.5 has skipped with catalog.SkipEffects, whose files no pin would keep.
	return nil, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		for _, stored := range exported.Packs {
			for _, extent := range stored.ListFiles() {
				if !c.RetainsExtent(catalog.ExtentKey{Repo: layerID.Repo, Extent: extent.ID}, layerID.Seq) {
					return status.Errorf(status.SnapshotLost, "version %d of repository %s no longer retains extent %s", layerID.Seq, layerID.Repo, extent.ID)
				}
			}
		}
		return nil
	})
}

// FindLayer implements findLayerMethod. A forced recovery keeps every entry that a replica which is not banned has
// applied, so a layer that this one has exists. One that it lacks may exist too.
func (s *Service) FindLayer(ctx context.Context, call *FindLayerCall) (*actorapi.Empty, error) {
	layerID := call.Layer
	held, err := s.GetShard(layerID.Repo.Shard())
	if err != nil {
		return nil, err
	}
	isOriginal := false
	err = held.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		if c.GetPinRebuild().Epoch < call.MinEpoch || !c.RetainsVersion(layerID.Repo, layerID.Seq) {
			return status.Errorf(status.Unavailable, "the replica lacks version %d of repository %s in epoch %d", layerID.Seq, layerID.Repo, call.MinEpoch)
		}
		isOriginal = isOriginalVersion(c, layerID)
		return nil
	})
	if err == nil && !isOriginal {
		_, err = s.Config.Replicas.ExportLayer(ctx, layerID, new(layer.Layer))
	}
	return &actorapi.Empty{}, err
}

// isOriginalVersion reports whether c retains the sequence number of snapshot, and that precedes every forced recovery.
// Only a later version can have another effect id.
func isOriginalVersion(c *catalog.Catalog, layerID model.LayerID) bool {
	return c.RetainsVersion(layerID.Repo, layerID.Seq) && c.GetRepository(layerID.Repo).State.Epochs.FindEpoch(layerID.Seq) == 0
}

// markLostLayers makes each of forks refuse writes if the forced recovery of a shard has dropped one of its layers.
func (l Leader) markLostLayers(ctx context.Context, forks []*model.Repository, call *ClaimPinsCall) error {
	var lostLayers []catalog.LostLayer
	isLost := map[model.LayerID]bool{}
	for _, fork := range forks {
		for _, layerID := range fork.State.Lineage.ListLayerIDs() {
			if _, isChecked := isLost[layerID]; !isChecked && call.includesRecovered(layerID.Repo.Shard()) {
				var err error
				// The pins of the other forks must be restored even if this layer cannot be read now.
				if isLost[layerID], err = l.IsLayerLost(ctx, layerID); err != nil {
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
	_, err := l.Propose(&catalog.Command{MarkLostLayers: lostLayers})
	return err
}
