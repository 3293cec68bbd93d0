package replica

import (
	"context"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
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

// IsDatabaseAhead reports whether the local database has an effect after version.Seq.
func (r *Replica) IsDatabaseAhead(version model.LayerID) bool {
	return repodb.IsAhead(r.config.DataDirectory, version)
}

// CanPublish reports whether the extent is published, or has a local file. That file may be retired, which its publication cancels.
func (r *Replica) CanPublish(key catalog.ExtentKey) bool {
	if isPublished, _ := QueryCatalog(r, func(c *catalog.Catalog) bool { return c.IsPublished(key) }); isPublished {
		return true
	}
	file, err := r.config.Extents.Acquire(key.Extent)
	if err == nil {
		file.Release()
	}
	return err == nil
}
