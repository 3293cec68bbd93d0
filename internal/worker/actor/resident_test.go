package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
)

func TestResidentSet_resizeActor_largeActorsDoNotEvictSmallOnes(t *testing.T) {
	set := newResidentSet(Config{MaxResidentBytes: budget.ResidentBytes, Quota: budget.NewPool(nil)}, odb.NewCache(1<<20, t.TempDir()))
	activateActors := func(count int, size int64) (repos []model.RepoID) {
		for range count {
			repo := model.NewRepoID(1)
			require.NoError(t, set.resizeActor(repo, set.pinActor(t.Context(), repo, nil), size))
			repos = append(repos, repo)
		}
		return repos
	}
	small := activateActors(1000, 10<<10)
	large := activateActors(100, 2<<20)
	for _, repo := range append(small, large[len(large)-8:]...) {
		require.True(t, set.entries.Contains(model.LayerID{Repo: repo}))
	}
	require.LessOrEqual(t, set.statistics.ResidentBytes, int64(budget.ResidentBytes))
}
