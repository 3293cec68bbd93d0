package owner

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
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

// classifyLostSnapshot returns the error of a request whose repository could not load an inherited
// layer. A released repository has no pin, so its request is repeated and finds it deleted.
func (s *shard) classifyLostSnapshot(ctx context.Context, id model.RepoID, cause error) error {
	l, err := s.getLeader()
	if err != nil {
		return err
	}
	return l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		repository := c.GetRepository(id)
		if catalog.IsReleased(repository) {
			return status.Errorf(status.Unavailable, "%v", cause)
		}
		return status.Errorf(status.Conflict, "repository %s inherits data that a forced recovery dropped, and can only be deleted: %v", repository.Name, cause)
	})
}
