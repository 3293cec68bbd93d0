package replica

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/prerequisite"
)

// countingStore counts the rows that scans read.
type countingStore struct {
	catalog.MemoryStore
	rowCount int
}

func (s *countingStore) Scan(prefix, start string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range s.MemoryStore.Scan(prefix, start) {
			if s.rowCount++; !yield(key, value) {
				return
			}
		}
	}
}

// extentFixture is a replica without a Raft group or background work, whose catalog has one repository.
type extentFixture struct {
	*Replica
	t           *testing.T
	countedRows *countingStore
	directory   string
}

func newExtentFixture(t *testing.T) *extentFixture {
	cluster, directory := new(transporttest.Cluster), t.TempDir()
	extents, err := filestore.Open(directory, cluster.StartNetwork(t, 1), cluster)
	require.NoError(t, err)
	t.Cleanup(extents.Close)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "1"), 0o700))
	f := &extentFixture{t: t, countedRows: &countingStore{MemoryStore: catalog.MemoryStore{}}, directory: directory}
	f.Replica = newTestReplica(t, Config{Extents: extents, Disk: diskspace.NewMonitor(directory)}, f.countedRows)
	f.applyCommand(catalog.Command{Create: &model.Repository{Name: "a/b"}})
	require.NoError(t, f.scanExtents())
	return f
}

func (f *extentFixture) applyCommand(command catalog.Command) uint64 {
	command.Version = model.ClusterVersion2
	outcome := f.catalog.Apply(f.catalog.GetAppliedIndex()+1, &command)
	require.NoError(f.t, outcome.Err)
	return outcome.Index
}

func (f *extentFixture) openStage() model.UploadID {
	const nonce = 77
	return model.UploadID{Shard: f.id, Index: f.applyCommand(catalog.Command{OpenStage: nonce}), Nonce: nonce}
}

func (f *extentFixture) writeFile(id model.ExtentID) model.ExtentID {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "1", id.String()), nil, 0o600))
	return id
}

func (f *extentFixture) commitChange(change model.Change, stages ...uint64) {
	f.applyCommand(catalog.Command{Commit: &catalog.Commit{ExpectedSeq: f.catalog.GetRepository(model.RepoID{}).State.Seq, Effect: catalog.Effect{Change: change}, Stages: stages}})
}

func TestSyncExtents_followsEventsWithoutReadingOtherExtents(t *testing.T) {
	f := newExtentFixture(t)
	var others model.Change
	for ordinal := range uint64(50_000) {
		others.AddedExtents = append(others.AddedExtents, model.Extent{ID: model.UploadID{Shard: f.id, Index: 1}.NewExtentID(ordinal)})
	}
	f.commitChange(others)
	checkpoint := f.catalog.BeginCheckpoint()
	f.countedRows.Write(checkpoint.ListRows())
	f.catalog.FinishCheckpoint(checkpoint)
	clear(f.extents.unchecked) // As if they had been copied. A scan would find them missing.
	f.countedRows.rowCount = 0

	committed, discarded := f.openStage(), f.openStage()
	published, unpublished := committed.NewExtentID(0), f.writeFile(committed.NewExtentID(1))
	abandoned := f.writeFile(discarded.NewExtentID(2))
	f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: published}}}, committed.Index)
	require.False(t, f.config.Extents.Has(unpublished))
	require.Error(t, f.syncExtents(), "no other replica has the extent")
	require.False(t, f.store.IsComplete(f.id))
	f.writeFile(published)
	require.True(t, f.store.IsComplete(f.id))
	require.NoError(t, f.syncExtents())
	require.Empty(t, f.extents.unchecked)

	require.True(t, f.config.Extents.Has(abandoned))
	f.applyCommand(catalog.Command{DiscardStage: discarded.Index})
	require.False(t, f.config.Extents.Has(abandoned))
	f.applyCommand(catalog.Command{DiscardStage: committed.Index})
	require.True(t, f.config.Extents.Has(published), "a discard that follows the commit changes nothing")
	f.commitChange(model.Change{RetiredExtents: []model.ExtentID{published}})
	require.False(t, f.config.Extents.Has(published))
	require.Zero(t, f.countedRows.rowCount)
}

func TestScanExtents_findsMissingExtentsAndGarbageOnEveryPage(t *testing.T) {
	f := newExtentFixture(t)
	closed, open := f.openStage(), f.openStage()
	var change model.Change
	for ordinal := range uint64(2*extentPageSize + 1) {
		change.AddedExtents = append(change.AddedExtents, model.Extent{ID: f.writeFile(closed.NewExtentID(ordinal))})
	}
	f.commitChange(change, closed.Index)
	require.NoError(t, f.syncExtents())
	missing := change.AddedExtents[2*extentPageSize].ID
	require.NoError(t, os.Remove(filepath.Join(f.directory, "1", missing.String())))
	garbage, pendingPack := f.writeFile(closed.NewExtentID(1<<20)), f.writeFile(open.NewExtentID(0))
	future := f.writeFile(model.UploadID{Shard: f.id, Index: 100}.NewExtentID(0))

	require.NoError(t, f.scanExtents())
	require.False(t, f.store.IsComplete(f.id))
	require.Len(t, f.extents.unchecked, 1)
	stored, err := f.config.Extents.List(f.id)
	require.NoError(t, err)
	require.Len(t, stored, 2*extentPageSize+2)
	require.Subset(t, stored, []model.ExtentID{pendingPack, future})
	require.NotContains(t, stored, garbage)

	f.applyCommand(catalog.Command{MarkLost: []catalog.ExtentKey{{Extent: missing}}})
	require.True(t, f.store.IsComplete(f.id))
}

func TestScanExtents_findsAFileOfAnotherSize(t *testing.T) {
	f := newExtentFixture(t)
	stage := f.openStage()
	installFile := func(id model.ExtentID, size int) {
		file, err := chunkfile.NewWriter(f.config.Extents.GetTemporaryDirectory(), 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(make([]byte, size))
		require.NoError(t, errors.Join(err, file.Finish()))
		require.NoError(t, os.Rename(file.Path(), filepath.Join(f.directory, "1", id.String())))
	}
	replayed, scanned := stage.NewExtentID(0), stage.NewExtentID(1)
	installFile(replayed, 2)
	installFile(scanned, 1)
	f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: replayed, Size: 1}, {ID: scanned, Size: 1}}}, stage.Index)
	require.Error(t, f.syncExtents(), "no other replica has the extent")
	require.NoError(t, f.scanExtents())
	require.Equal(t, []model.ExtentID{replayed}, f.config.Extents.ListUnreliable(f.id))
	installFile(scanned, 2)
	require.NoError(t, f.scanExtents())
	require.ElementsMatch(t, []model.ExtentID{replayed, scanned}, f.config.Extents.ListUnreliable(f.id))
	require.False(t, f.store.IsComplete(f.id))
}

func TestSyncExtents_keepsAMissingExtentPendingAfterAnyNumberOfFailures(t *testing.T) {
	prerequisite.SkipIfShort(t)
	f := newExtentFixture(t)
	stage := f.openStage()
	f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: stage.NewExtentID(0)}}}, stage.Index)
	for failureCount := 1; failureCount <= stalledCopyCount+2; failureCount++ {
		require.Error(t, f.syncExtents(), "no other replica has the extent")
		report, err := f.store.getReplicaStatus(t.Context(), &f.id)
		require.NoError(t, err)
		require.False(t, report.Complete, "after %d failures", failureCount)
		require.Equal(t, failureCount >= stalledCopyCount, report.IsStalled)
		unavailable, err := f.ListUnavailableExtents()
		require.NoError(t, err)
		require.Equal(t, report.IsStalled, len(unavailable) == 1)
	}
	f.writeFile(stage.NewExtentID(0))
	require.NoError(t, f.syncExtents())
	require.True(t, f.store.IsComplete(f.id))
}

func TestSyncExtents_keepsAnExtentPendingThatExceedsTheFreeSpace(t *testing.T) {
	f := newExtentFixture(t)
	stage := f.openStage()
	f.commitChange(model.Change{AddedExtents: []model.Extent{{ID: stage.NewExtentID(0), Size: 1 << 60}}}, stage.Index)
	require.ErrorContains(t, f.syncExtents(), "nearly full")
	require.False(t, f.store.IsComplete(f.id))
}
