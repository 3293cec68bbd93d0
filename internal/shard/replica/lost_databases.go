package replica

import (
	"cmp"
	"context"
	"sync"

	"gitfleet/internal/model"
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

// CheckStoredVersion fails with status.Corrupt if neither the database nor the log has a version that the catalog
// retains, also after an attempt to copy the database.
func (r *Replica) CheckStoredVersion(ctx context.Context, version model.LayerID) error {
	damage := r.checkRetainedVersion(version)
	if status.GetCode(damage) != status.Corrupt {
		return damage
	}
	_ = r.repairDatabase(ctx, version.Repo, damage) // The next check decides, whatever has prevented the copy.
	return cmp.Or(ctx.Err(), r.checkRetainedVersion(version))
}

func (r *Replica) checkRetainedVersion(version model.LayerID) error {
	logged, err := r.getLoggedEffects(version.Repo)
	if err != nil || logged.FirstSeq == 1 {
		return err
	}
	return repodb.CheckVersions(r.config.DataDirectory, model.LayerID{Repo: version.Repo, Seq: logged.FirstSeq - 1}, []uint64{version.Seq})
}
