package replica

import (
	"context"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ListLostDatabases returns the repositories whose database lacks the current version, also after an attempt to copy it.
func (r *Replica) ListLostDatabases(ctx context.Context) (ids []model.RepoID, err error) {
	var mutex sync.Mutex
	err = r.visitDatabases(func(*model.Repository) bool { return ctx.Err() == nil }, func(_ context.Context, stored model.LayerID) error {
		damage := r.checkStoredDatabase(ctx, stored)
		if status.GetCode(damage) == status.Corrupt {
			_ = r.copyDatabaseIfMissing(ctx, stored) // The next check decides, whatever has prevented the copy.
			damage = r.checkStoredDatabase(ctx, stored)
		}
		if status.GetCode(damage) != status.Corrupt {
			return damage
		}
		mutex.Lock()
		defer mutex.Unlock()
		ids = append(ids, stored.Repo)
		return nil
	})
	if err == nil {
		err = ctx.Err()
	}
	return ids, err
}
