package replica

import (
	"cmp"
	"math/rand/v2"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

// scrubInterval is the mean time between two database checks of one replica.
// A pass over a shard of 12,500 repositories takes 9 days.
const scrubInterval = time.Minute

// runScrub checks the databases in turn, so that damage is repaired while the other copies are intact.
func (r *Replica) runScrub() {
	findNext := r.newScrubCursor()
	for wait.Sleep(r.ctx, scrubInterval/2+rand.N(scrubInterval)) {
		if layerID := findNext(); layerID.Seq > 0 {
			// A failed repair is counted, and tried again on the next use or pass.
			_, _ = RunWithRepair(r.ctx, r, layerID.Repo, func() (*actorapi.Empty, error) {
				return nil, cmp.Or(r.verifyDatabase(r.ctx, layerID), r.checkPinnedVersions(layerID.Repo))
			})
			r.shrinkDatabase(r.ctx, layerID)
		}
	}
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
