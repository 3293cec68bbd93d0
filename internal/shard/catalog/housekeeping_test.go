package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func commitChangeAt(t *testing.T, c *Catalog, id model.RepoID, now int64, change model.Change) error {
	commit := &Commit{Repo: id, ExpectedSeq: c.GetRepository(id).State.Seq, Effect: Effect{Change: change}}
	return applyNext(t, c, Command{Version: model.ClusterVersion3, Time: now, Commit: commit}).Err
}

func TestGarbageMark_pinsItsVersionUntilTheCollection(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	finish := func(now int64, seq uint64) {
		applyNext(t, c, Command{Version: model.ClusterVersion3, Time: now, FinishCollection: &model.LayerID{Repo: id, Seq: seq}})
	}
	replaceExtent(t, c, id)
	require.NoError(t, commitChangeAt(t, c, id, 100, model.Change{MayLeaveGarbage: true, AddedExtents: []model.Extent{{ID: model.ExtentID{2}}}, RetiredExtents: []model.ExtentID{{1}}}))
	replaceExtent(t, c, id)
	require.NoError(t, commitChangeAt(t, c, id, 200, model.Change{MayLeaveGarbage: true}))
	require.Equal(t, &model.GarbageMark{Seq: 2, Time: 100, LastGarbageSeq: 4}, c.GetRepository(id).GarbageMark)
	require.Len(t, listExtents(c), 2)
	require.Empty(t, c.ListHousekeepingTasks(HousekeepingTask{}, 99, 10))
	require.Len(t, c.ListHousekeepingTasks(HousekeepingTask{}, 100, 10), 1)

	finish(300, 2)
	require.Equal(t, &model.GarbageMark{Seq: 4, Time: 300, LastGarbageSeq: 4}, c.GetRepository(id).GarbageMark, "the later garbage gets its own retention")
	require.Len(t, listExtents(c), 1)
	finish(400, 4)
	require.Zero(t, c.GetRepository(id).PinCount)

	require.NoError(t, commitChangeAt(t, c, id, 500, model.Change{MayLeaveGarbage: true}))
	applyNext(t, c, Command{Version: model.ClusterVersion3, Delete: &id})
	require.True(t, IsReleased(c.GetRepository(id)))
	require.Empty(t, listExtents(c))
	require.Empty(t, c.ListHousekeepingTasks(HousekeepingTask{}, math.MaxInt64, 10))
}

func TestFrozenLineage_onlyLosesLayers(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	first, second := model.LayerID{Repo: model.RepoID{2}, Seq: 1}, model.LayerID{Repo: model.RepoID{3}, Seq: 1}
	setAncestors := func(ancestors ...model.LayerID) error {
		return commitChangeAt(t, c, id, 1, model.Change{Lineage: &model.Lineage{Ancestors: ancestors}})
	}
	require.NoError(t, setAncestors(first, second))
	applyNext(t, c, Command{Version: model.ClusterVersion3, FreezeLineage: &id})
	require.NoError(t, setAncestors(first))
	require.ErrorIs(t, setAncestors(first, second), ErrStale)
	require.ErrorIs(t, setAncestors(model.LayerID{Repo: first.Repo, Seq: 2}), ErrStale, "a later version of a kept ancestor")

	task := c.ListHousekeepingTasks(HousekeepingTask{}, 0, 10)[0]
	applyNext(t, c, Command{Version: model.ClusterVersion3, ReviewLineage: &id})
	applyNext(t, c, Command{Version: model.ClusterVersion3, FinishReview: &task})
	require.Len(t, c.ListHousekeepingTasks(HousekeepingTask{}, 0, 10), 1, "the review was requested again while it ran")
}

func TestListRequiredLayers_includesWhatEarlierForksInherit(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	layer := model.LayerID{Repo: model.RepoID{2}, Seq: 7}
	require.NoError(t, commitChangeAt(t, c, id, 1, model.Change{Lineage: &model.Lineage{Ancestors: []model.LayerID{layer}}}))
	applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{{3}}}})
	require.NoError(t, commitChangeAt(t, c, id, 1, model.Change{Lineage: new(model.Lineage)}))
	claims, isKnown := c.ListRequiredLayers(c.GetRepository(id))
	require.True(t, isKnown)
	require.Equal(t, []PinClaim{{Key: PinKey{Parent: layer.Repo, Fork: id}, Seq: 7, IsDirect: true}}, claims)

	applyNext(t, c, Command{Unpin: &PinKey{Parent: id, Fork: model.RepoID{3}}})
	for index, isDirect := range []bool{true, false} {
		applyNext(t, c, Command{RebuildPins: []PinClaim{{Key: PinKey{Parent: id, Fork: model.RepoID{4, byte(index)}}, Seq: 2, IsDirect: isDirect}}})
		claims, isKnown = c.ListRequiredLayers(c.GetRepository(id))
		require.Empty(t, claims)
		require.Equal(t, isDirect, isKnown)
	}
}
