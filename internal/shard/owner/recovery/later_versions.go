package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

// recoverLostDatabases advances each repository whose version no replica has to the later version of the leader's
// database, if that is complete. It returns the repositories that remain without a database.
func (l Leader) recoverLostDatabases(ctx context.Context) ([]model.RepoID, error) {
	l.databaseRecoveryMutex.Lock()
	defer l.databaseRecoveryMutex.Unlock()
	ids, err := l.Replica.ListLostDatabases(ctx)
	return slices.DeleteFunc(ids, func(id model.RepoID) bool {
		repository, _ := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
		if !catalog.CanSkipEffects(repository) || !l.Replica.IsDatabaseAhead(repository.State.GetLayerID()) {
			return false
		}
		err := l.skipEffects(ctx, repository)
		if err != nil {
			slog.Warn("cannot use the later version of a database after a forced recovery", "repository", repository.Name, "error", err)
		}
		return err == nil
	}), err
}

func (l Leader) skipEffects(ctx context.Context, repository *model.Repository) error {
	state := repository.GetActorState()
	if _, err := worker.Call(ctx, l.Config.Workers, state.ID, actorapi.VerifyDatabase, &model.LayerID{Repo: state.ID}); err != nil {
		return err
	}
	request := &actorapi.LaterVersionRequest{Repo: state, IsFork: !repository.ParentID.IsZero() || len(state.Lineage.Ancestors) > 0}
	later, err := worker.Call(ctx, l.Config.Workers, state.ID, actorapi.DescribeLaterVersion, request)
	if err != nil {
		return err
	}
	for _, extent := range later.Extents {
		if !l.Replica.CanPublish(catalog.ExtentKey{Repo: state.ID, Extent: extent.ID}) {
			return fmt.Errorf("seq %d needs extent %s, which this node lacks", later.Layer.Seq, extent.ID)
		}
	}
	if _, err = l.Propose(&catalog.Command{SkipEffects: &catalog.SkipEffects{ExpectedSeq: state.Seq, Version: *later}}); err == nil {
		slog.Warn("a forced recovery has advanced a repository to the later version of its database",
			"repository", repository.Name, "previous_seq", state.Seq, "seq", later.Layer.Seq)
	}
	return err
}
