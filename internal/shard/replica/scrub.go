package replica

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	// scrubInterval is the least time between two database checks of a node. A pass over 600,000 databases takes 8 days.
	scrubInterval = 4 * wait.IdlePeriod
	// replicaScrubInterval is the least time between two checks of one replica.
	replicaScrubInterval = time.Minute
)

// runScrub checks the databases in turn, so that damage is repaired while the other copies are intact.
// Names hash evenly, so the passes over all shards take equally long.
func (s *Store) runScrub(ctx context.Context) {
	for startTime := time.Now(); wait.Sleep(ctx, replicaScrubInterval-time.Since(startTime)); {
		startTime = time.Now()
		for _, value := range s.replicas.Range {
			if !wait.Sleep(ctx, wait.GetAlignedDelay(scrubInterval)) {
				return
			}
			value.(*Replica).scrub.Notify()
		}
	}
}

// startScrub makes each notification of r.scrub check the next database.
func (r *Replica) startScrub() {
	findNext := r.newScrubCursor()
	r.AddTask(&r.scrub, 0, func() time.Duration {
		if layerID := findNext(); layerID.Seq > 0 {
			// A failed repair is counted, and tried again on the next use or pass.
			_, _ = RunWithRepair(r.ctx, r, layerID.Repo, func() (*actorapi.Empty, error) {
				return nil, cmp.Or(r.verifyDatabase(r.ctx, layerID), r.checkPinnedVersions(layerID.Repo))
			})
			r.shrinkDatabase(r.ctx, layerID)
		}
		return wait.Never
	})
}

// newScrubCursor returns a function that cycles through the results of getStoredLayerID. It starts
// at a random id, so that a node that restarts more often than a pass takes favors no database.
func (r *Replica) newScrubCursor() func() model.LayerID {
	lastID := model.NewRepoID(r.id)
	return func() model.LayerID {
		layerID, _ := QueryCatalog(r, func(c *catalog.Catalog) model.LayerID {
			for _, afterID := range []model.RepoID{lastID, {}} {
				for repository := range c.ListByID(afterID) {
					return getStoredLayerID(c, repository)
				}
			}
			return model.LayerID{Repo: lastID}
		})
		lastID = layerID.Repo
		return layerID
	}
}
