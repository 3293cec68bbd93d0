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
func (s *Service) ExportRetainedLayer(ctx context.Context, snapshot model.Snapshot, base *layer.Layer) (*layer.Layer, error) {
	l, leaderError := s.findLeader(func(int) model.ShardID { return snapshot.Repo.Shard() })
	exported, exportError := s.config.Replicas.ExportLayer(ctx, snapshot, base)
	if exportError == nil || leaderError != nil {
		return exported, exportError
	}
	isLost := false
	_ = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, exportError stands.
		// NotFound for a retained sequence number means that it has another effect id.
		isLost = !c.RetainsVersion(snapshot.Repo, snapshot.Seq) || status.GetCode(exportError) == status.NotFound
		return nil
	})
	if isLost {
		return nil, status.Errorf(status.SnapshotLost, "version %d of repository %s no longer exists", snapshot.Seq, snapshot.Repo)
	}
	return nil, exportError
}

// checkLayer implements checkLayerMethod.
func (l leader) checkLayer(ctx context.Context, call *checkLayerCall) (*actorapi.Empty, error) {
	snapshot, isOriginal := call.Layer, false
	err := l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		isOriginal = isOriginalVersion(c, snapshot)
		return nil
	})
	if err == nil && !isOriginal {
		_, err = l.service.ExportRetainedLayer(ctx, snapshot, new(layer.Layer))
	}
	return nil, err
}

// findLayer implements findLayerMethod. A forced recovery keeps every entry that a replica which is not banned has
// applied, so a layer that this one has exists. One that it lacks may exist too.
func (s *Service) findLayer(ctx context.Context, call *findLayerCall) (*actorapi.Empty, error) {
	snapshot := call.Layer
	held, err := s.getShard(snapshot.Repo.Shard())
	if err != nil {
		return nil, err
	}
	isOriginal := false
	err = held.replica.ViewCatalog(func(c *catalog.Catalog) error {
		if c.GetRecovery().Epoch < call.MinEpoch || !c.RetainsVersion(snapshot.Repo, snapshot.Seq) {
			return status.Errorf(status.Unavailable, "the replica lacks version %d of repository %s in epoch %d", snapshot.Seq, snapshot.Repo, call.MinEpoch)
		}
		isOriginal = isOriginalVersion(c, snapshot)
		return nil
	})
	if err == nil && !isOriginal {
		_, err = s.config.Replicas.ExportLayer(ctx, snapshot, new(layer.Layer))
	}
	return &actorapi.Empty{}, err
}

// isOriginalVersion reports whether c retains the sequence number of snapshot, and that precedes every forced recovery.
// Only a later version can have another effect id.
func isOriginalVersion(c *catalog.Catalog, snapshot model.Snapshot) bool {
	return c.RetainsVersion(snapshot.Repo, snapshot.Seq) && c.GetRepository(snapshot.Repo).State.Epochs.FindEpoch(snapshot.Seq) == 0
}

// isLayerLost asks the shard of snapshot whether that no longer exists.
func (l leader) isLayerLost(ctx context.Context, snapshot model.Snapshot) (bool, error) {
	_, err := router.Call(ctx, l.service.router, checkLayerMethod, &checkLayerCall{Layer: snapshot})
	if status.GetCode(err) == status.SnapshotLost {
		return true, nil
	}
	return false, err
}

// markLostLayers makes each of forks refuse writes if the forced recovery of a shard has dropped one of its layers.
func (l leader) markLostLayers(ctx context.Context, forks []*model.Repository, recovered model.ShardID) error {
	var lostLayers []catalog.LostLayer
	isLost := map[model.Snapshot]bool{}
	for _, fork := range forks {
		for _, snapshot := range fork.State.Lineage.ListSnapshots() {
			if _, isChecked := isLost[snapshot]; !isChecked && snapshot.Repo.Shard() == recovered {
				var err error
				// The pins of the other forks must be restored even if this layer cannot be read now.
				if isLost[snapshot], err = l.isLayerLost(ctx, snapshot); err != nil {
					slog.Warn("cannot check an inherited layer after a forced recovery", "repository_id", fork.State.ID, "error", err)
				}
			}
			if isLost[snapshot] {
				lostLayers = append(lostLayers, catalog.LostLayer{Fork: fork.State.ID, Layer: snapshot})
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
	readLayers := func() (layers []model.Snapshot) {
		_ = l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { // Without a confirmation, the request is repeated.
			if repository = c.GetRepository(id); !catalog.IsReleased(repository) {
				layers = repository.State.Lineage.ListSnapshots()
			}
			return nil
		})
		return layers
	}
	for _, snapshot := range slices.Backward(readLayers()) {
		if isLost, _ := l.isLayerLost(ctx, snapshot); isLost && slices.Contains(readLayers(), snapshot) {
			return catalog.NewLostLayerError(repository.Name, snapshot)
		}
	}
	return status.Errorf(status.Unavailable, "%v", cause)
}
