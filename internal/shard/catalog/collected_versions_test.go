package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestCollectedVersions_containExactlyThePinsWithRemovedObjects(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, id := newCatalogWithRepository(t)
		pinnedSeqs, isRetaining := map[model.RepoID]uint64{}, map[model.RepoID]bool{}
		for step := range 200 {
			seq := c.GetRepository(id).State.Seq
			command := Command{Version: model.ClusterVersion4, Commit: &Commit{Repo: id, ExpectedSeq: seq}}
			switch fork := (model.RepoID{1, 1, byte(step)}); random.IntN(6) {
			case 0, 1:
				command.Commit, command.Pin, pinnedSeqs[fork] = nil, &AddPins{Parent: id, Forks: []model.RepoID{fork}}, seq
			case 2:
				fork[2] = byte(random.IntN(step + 1))
				command.Commit, command.Unpin = nil, &PinKey{Parent: id, Fork: fork}
				delete(pinnedSeqs, fork)
			case 3:
				firstSeq := seq - min(seq, random.Uint64N(3))
				command.Commit.Effect.Change.Collection = &model.CollectionChange{FirstSeq: firstSeq}
				for fork, pinnedSeq := range pinnedSeqs {
					isRetaining[fork] = isRetaining[fork] || pinnedSeq >= firstSeq
				}
			}
			require.NoError(t, applyNext(t, c, command).Err)
			for fork, pinnedSeq := range pinnedSeqs {
				require.Equal(t, isRetaining[fork], c.GetRepository(id).State.Collected.Contains(pinnedSeq), "seed %d, step %d, seq %d", seed, step, pinnedSeq)
			}
		}
	}
}

func TestDelete_reviewsAnAncestorWhoseFewForksHaveManyPins(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	forks := []model.RepoID{{1, 1}, {1, 2}, {1, 3}}
	for index := range MaxUpdatePins {
		require.NoError(t, commitChangeAt(t, c, id, 1, model.Change{}))
		applyNext(t, c, Command{Version: model.ClusterVersion4, Pin: &AddPins{Parent: id, Forks: forks, IsUpdate: index > 0}})
	}
	require.Greater(t, c.GetRepository(id).PinCount, MaxReviewedForks)
	applyNext(t, c, Command{Version: model.ClusterVersion4, Delete: &id})
	require.Len(t, c.ListHousekeepingTasks(HousekeepingTask{}, 0, 10), 1)
}
