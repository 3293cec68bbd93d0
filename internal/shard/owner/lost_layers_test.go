package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/status"
)

func TestLostLayers_affectOnlyTheForksThatInheritThem(t *testing.T) {
	t.Parallel()
	ancestors, forks := startTwoShards(t)
	retained := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	dropped := model.Snapshot{Repo: retained.Repo, Seq: 2, EffectID: 2}
	addFork := func(layer model.Snapshot) model.RepoID {
		return addRecord(t, forks, model.Repository{ParentID: layer.Repo, State: model.RepoState{Lineage: model.Lineage{Ancestors: []model.Snapshot{layer}}}})
	}
	healthy, damaged := addFork(retained), addFork(dropped)
	cause := status.Errorf(status.SnapshotLost, "a layer no longer exists")
	require.Equal(t, status.Unavailable, status.GetCode(forks.shard.classifyLostSnapshot(t.Context(), healthy, cause)))
	require.Equal(t, status.Conflict, status.GetCode(forks.shard.classifyLostSnapshot(t.Context(), damaged, cause)))

	unmarked := queryCatalog(t, forks, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(damaged) })
	knownbug.ExpectFailure(t, "a fork of a dropped version accepts pushes until its shard learns of the recovery", func(t require.TestingT) {
		require.Error(t, catalog.CheckWritable(unmarked))
	})

	_, err := forks.claimPins(t.Context(), &claimPinsCall{Shard: forks.shard.id, Recovered: ancestors.shard.id})
	require.NoError(t, err)
	for id, expected := range map[model.RepoID]status.Code{healthy: "", damaged: status.Conflict} {
		fork := queryCatalog(t, forks, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
		require.Equal(t, expected, status.GetCode(catalog.CheckWritable(fork)))
		_, err := forks.commitPins(t.Context(), &catalog.AddPins{Parent: id, Forks: []model.RepoID{model.NewRepoID(forks.shard.id)}})
		require.Equal(t, expected, status.GetCode(err))
	}
}
