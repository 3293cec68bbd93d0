package replica

import (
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
	var snapshot model.Snapshot
	for wait.Sleep(r.ctx, scrubInterval/2+rand.N(scrubInterval)) {
		snapshot, _ = QueryCatalog(r, func(c *catalog.Catalog) model.Snapshot {
			for repository := range c.ListByID(snapshot.Repo) {
				if catalog.IsReleased(repository) {
					return model.Snapshot{Repo: repository.State.ID}
				}
				return model.Snapshot{Repo: repository.State.ID, Seq: c.GetLoggedEffects(repository).FirstSeq - 1}
			}
			return model.Snapshot{}
		})
		if snapshot.Seq > 0 {
			// A failed repair is counted, and tried again on the next use or pass.
			_, _ = RunWithRepair(r.ctx, r, snapshot.Repo, func() (*actorapi.Empty, error) { return nil, r.verifyDatabase(r.ctx, snapshot) })
			r.shrinkDatabase(r.ctx, snapshot)
		}
	}
}
