package replica

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

// checkRecoveredHistory fails with status.Corrupt if the shard has had a forced recovery, and the database of id is ahead of
// the checkpoint and lacks the current version. The log may never reach such a file. See journal/bugs/database-ahead-of-log.md.
func (r *Replica) checkRecoveredHistory(ctx context.Context, id model.RepoID) error {
	var update catalog.DatabaseUpdate
	var current model.LayerID
	isRecovered := false
	err := r.viewUnreleased(id, func(c *catalog.Catalog, repository *model.Repository) {
		if isRecovered = c.GetPinRebuild().Epoch > 0; isRecovered {
			update, current = c.GetDatabaseUpdate(repository), repository.State.GetLayerID()
		}
	})
	if !isRecovered || !repodb.IsAhead(r.config.DataDirectory, model.LayerID{Repo: id, Seq: update.Effects.FirstSeq - 1}) {
		return err
	}
	if current.Seq == 0 {
		return status.Errorf(status.Corrupt, "repository %s has a database and no effect", id)
	}
	if err = r.writeEffects(ctx, update); err == nil {
		if err = repodb.CheckVersions(r.config.DataDirectory, current, nil); status.GetCode(err) == status.Unavailable {
			err = status.Errorf(status.Corrupt, "the current version is pruned after a forced recovery: %v", err)
		}
	}
	if logged, _ := r.getLoggedEffects(id); err != nil && logged.FirstSeq != update.Effects.FirstSeq {
		return r.checkRecoveredHistory(ctx, id) // A checkpoint has pruned the file or truncated the log meanwhile.
	}
	return err
}
