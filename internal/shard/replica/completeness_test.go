package replica

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/layer"
)

func TestStore_reportsNoCopyOfAShardThatItLacksOrHasStopped(t *testing.T) {
	f := newExtentFixture(t)
	require.True(t, f.store.IsComplete(f.id))
	require.False(t, f.store.IsComplete(f.id+1))
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	f.ctx = stopped
	require.False(t, f.store.IsComplete(f.id))
	_, err := QueryCatalog(f.Replica, (*catalog.Catalog).GetAppliedIndex)
	require.Error(t, err)
}

func TestReplica_knowsNothingOfTheExtentsOfANewCatalogUntilItsScan(t *testing.T) {
	f := newExtentFixture(t)
	f.catalog = catalog.New(catalog.MemoryStore{}, 0, f.Replica)
	require.False(t, f.store.IsComplete(f.id))
	_, err := f.ListUnavailableExtents()
	require.Equal(t, status.Unavailable, status.GetCode(err))
}

func TestStore_GetExtentChangeIndex_followsEachEntryThatRequiresAnExtent(t *testing.T) {
	f := newExtentFixture(t)
	f.config.Directory = new(transporttest.Cluster)
	extent := model.Extent{ID: f.openStage().NewExtentID(0)}
	for _, command := range []catalog.Command{
		{Commit: &catalog.Commit{Effect: catalog.Effect{Change: model.Change{AddedExtents: []model.Extent{extent}}}}},
		{Version: model.ClusterVersion3, ClearLost: []catalog.ExtentKey{{Extent: extent.ID}}},
	} {
		index := f.catalog.GetAppliedIndex() + 1
		f.Apply(index, command.Encode())
		f.Apply(index+1, nil)
		require.Equal(t, index, f.store.GetExtentChangeIndex(f.id))
	}
}

// The owner counts a successful pull as a durable copy.
func TestStore_PullExtent_failsOnceTheStageIsClosedWithoutTheExtent(t *testing.T) {
	f := newExtentFixture(t)
	spool, err := f.config.Extents.CreateSpool()
	require.NoError(t, err)
	defer spool.Remove()
	spool.Finish(nil)
	stage := f.openStage()
	call := &PullExtentCall{ID: stage.NewExtentID(0), Source: spool.Extent()}
	_, err = f.store.PullExtent(t.Context(), call)
	require.NoError(t, err)
	f.applyCommand(catalog.Command{DiscardStage: stage.Index})
	_, err = f.store.PullExtent(t.Context(), call)
	require.ErrorContains(t, err, "is closed")
	require.False(t, f.config.Extents.Has(call.ID))
}

func TestStore_IsComplete_isFalseIfAnyOfSeveralExtentsIsDamaged(t *testing.T) {
	for damagedIndex := range 2 {
		f := newExtentFixture(t)
		stage := f.openStage()
		extents := []model.Extent{{ID: f.writeFile(stage.NewExtentID(0))}, {ID: f.writeFile(stage.NewExtentID(1))}}
		f.commitChange(model.Change{AddedExtents: extents}, stage.Index)
		require.NoError(t, f.syncExtents())
		_, err := f.config.Extents.Acquire(extents[damagedIndex].ID)
		require.Error(t, err, "the file has no trailer")
		require.False(t, f.store.IsComplete(f.id))
	}
}

func TestScanExtents_remembersALostExtentWhoseFileHasReturned(t *testing.T) {
	f := newExtentFixture(t)
	stage := f.openStage()
	id := f.writeFile(stage.NewExtentID(0))
	f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: id}}}, stage.Index)
	f.applyCommand(catalog.Command{MarkLost: []catalog.ExtentKey{{Extent: id}}})
	f.extents.reset()
	require.NoError(t, f.scanExtents())
	unavailable, err := f.ListUnavailableExtents()
	require.NoError(t, err)
	require.Len(t, unavailable, 1)
	require.True(t, f.config.Extents.Has(id))
}

func TestStore_refusesAVersionThatItHasNotApplied(t *testing.T) {
	r := newTestReplica(t, Config{}, catalog.MemoryStore{})
	version := model.LayerID{Repo: model.NewRepoID(r.id), Seq: 1}
	require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: version.Repo}}}).Err)
	_, err := r.store.readRows(t.Context(), &chunkcache.RowsRequest{Extent: model.NewRowExtent(version, 0, 1), End: 1})
	require.Equal(t, status.Unavailable, status.GetCode(err))
	_, err = r.store.ExportLayer(t.Context(), version, new(layer.Layer))
	require.Equal(t, status.Unavailable, status.GetCode(err))
}

func TestReplica_acquireWatcher_doesNotWaitForAChangeThatHasHappened(t *testing.T) {
	f := newExtentFixture(t)
	f.commitChange(model.Change{})
	require.Nil(t, f.acquireWatcher(&model.RepoState{}))
	f.applyCommand(catalog.Command{Delete: &model.RepoID{}})
	require.Nil(t, f.acquireWatcher(&model.RepoState{Seq: 1}))
}

func TestStore_GetCopyProgress_precedesEveryMissingExtent(t *testing.T) {
	f := newExtentFixture(t)
	requireCompleteIndex := func(expected uint64, reason string) {
		t.Helper()
		appliedIndex, completeIndex := f.store.GetCopyProgress(f.id)
		require.Equal(t, f.catalog.GetAppliedIndex(), appliedIndex)
		require.Equal(t, expected, completeIndex, reason)
	}
	stages := []model.UploadID{f.openStage(), f.openStage(), f.openStage()}
	for _, stage := range stages {
		f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: stage.NewExtentID(0)}}}, stage.Index)
	}
	requireCompleteIndex(stages[0].Index, "every extent is missing")
	stored := f.writeFile(stages[0].NewExtentID(0))
	requireCompleteIndex(stages[1].Index, "the first extent is stored")

	f.databaseScan.isIncomplete = true
	requireCompleteIndex(0, "a database is missing")
	f.databaseScan.isIncomplete = false

	failing := stages[2].NewExtentID(0)
	for range stalledCopyCount {
		f.extents.recordCopyResult(failing, context.DeadlineExceeded)
	}
	requireCompleteIndex(0, "the copy of an extent has stalled")
	f.writeFile(failing)
	requireCompleteIndex(stages[1].Index, "the stalled extent is stored")

	f.extents.recordCopyResult(stored, nil) // Otherwise it would also count as missing.
	_, err := f.config.Extents.Acquire(stored)
	require.Error(t, err, "the file has no trailer")
	requireCompleteIndex(stages[0].Index, "the first extent is damaged")
}
