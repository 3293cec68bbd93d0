package gc

import (
	"math"
	"math/rand/v2"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/worker/layer"
)

// retireUnpinnedPacks removes from the database of a deleted repository the packs that no pinned version has.
func (l Leader) retireUnpinnedPacks(id model.RepoID) error {
	repository, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.Repository {
		if repository := c.GetRepository(id); c.NeedsFinalCommit(repository) {
			return repository
		}
		return nil
	})
	if repository == nil || l.Config.Directory.GetClusterVersion() < model.ClusterVersion6 {
		return err
	}
	effect := &layer.Effect{
		ID: rand.Uint64() | 1, ParentID: repository.State.EffectID, Time: time.Now().UnixMilli(),
		RetiredPacks: layer.OrdinalRange{Start: math.MinInt64, End: math.MaxInt64}, Totals: layer.FinalTotals,
	}
	commit := &catalog.Commit{Repo: id, ExpectedSeq: repository.State.Seq, IsFinal: true}
	commit.Effect = catalog.Effect{Change: model.Change{EffectID: effect.ID}, Data: layer.Encode(effect)}
	_, err = l.Propose(&catalog.Command{Commit: commit})
	return err
}
