package shard

import (
	"iter"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/filestore"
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

// blobFixture is a replica without a Raft group or background work, whose catalog has one repository.
type blobFixture struct {
	*replica
	t         *testing.T
	store     *countingStore
	directory string
}

func newBlobFixture(t *testing.T) *blobFixture {
	cluster, directory := new(transporttest.Cluster), t.TempDir()
	blobs, err := filestore.Open(directory, cluster.StartNetwork(t, 1), cluster)
	require.NoError(t, err)
	t.Cleanup(blobs.Close)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "1"), 0o700))
	f := &blobFixture{t: t, store: &countingStore{MemoryStore: catalog.MemoryStore{}}, directory: directory}
	f.replica = &replica{Service: &Service{config: Config{Blobs: blobs}, disk: diskMonitor{directory: directory}}, id: 1, ctx: t.Context()}
	f.replicas.Store(f.id, f.replica)
	f.blobs.reset()
	f.catalog = catalog.New(f.store, 0, f.replica)
	f.applyCommand(catalog.Command{Create: &model.Repository{Name: "a/b"}})
	require.NoError(t, f.scanBlobs())
	return f
}

func (f *blobFixture) applyCommand(command catalog.Command) uint64 {
	command.Version = model.ClusterVersion2
	outcome := f.catalog.Apply(f.catalog.GetAppliedIndex()+1, &command)
	require.NoError(f.t, outcome.Err)
	return outcome.Index
}

func (f *blobFixture) openStage() model.Stage {
	const nonce = 77
	return model.Stage{Shard: f.id, Index: f.applyCommand(catalog.Command{OpenStage: nonce}), Nonce: nonce}
}

func (f *blobFixture) writeFile(id model.BlobID) model.BlobID {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "1", id.String()), nil, 0o600))
	return id
}

func (f *blobFixture) commitChange(change model.Change, stages ...uint64) {
	f.applyCommand(catalog.Command{Commit: &catalog.Commit{ExpectedSeq: f.catalog.GetRepository(model.RepoID{}).State.Seq, Effect: catalog.Effect{Change: change}, Stages: stages}})
}

func TestSyncBlobs_followsEventsWithoutReadingOtherBlobs(t *testing.T) {
	f := newBlobFixture(t)
	var others model.Change
	for ordinal := range uint64(50_000) {
		others.AddedBlobs = append(others.AddedBlobs, model.Blob{ID: model.Stage{Shard: f.id, Index: 1}.NewBlobID(ordinal)})
	}
	f.commitChange(others)
	checkpoint := f.catalog.BeginCheckpoint()
	f.store.Write(checkpoint.ListRows())
	f.catalog.FinishCheckpoint(checkpoint)
	clear(f.blobs.unchecked) // As if they had been copied. A scan would find them missing.
	f.store.rowCount = 0

	committed, discarded := f.openStage(), f.openStage()
	published, unpublished := committed.NewBlobID(0), f.writeFile(committed.NewBlobID(1))
	abandoned := f.writeFile(discarded.NewBlobID(2))
	f.commitChange(model.Change{AddedBlobs: []model.Blob{{ID: published}}}, committed.Index)
	require.False(t, f.config.Blobs.Has(unpublished))
	require.Error(t, f.syncBlobs(), "no other replica has the blob")
	require.False(t, f.IsComplete(f.id))
	f.writeFile(published)
	require.True(t, f.IsComplete(f.id))
	require.NoError(t, f.syncBlobs())
	require.Empty(t, f.blobs.unchecked)

	require.True(t, f.config.Blobs.Has(abandoned))
	f.applyCommand(catalog.Command{DiscardStage: discarded.Index})
	require.False(t, f.config.Blobs.Has(abandoned))
	f.applyCommand(catalog.Command{DiscardStage: committed.Index})
	require.True(t, f.config.Blobs.Has(published), "a discard that follows the commit changes nothing")
	f.commitChange(model.Change{RetiredBlobs: []model.BlobID{published}})
	require.False(t, f.config.Blobs.Has(published))
	require.Zero(t, f.store.rowCount)
}

func TestScanBlobs_findsMissingBlobsAndGarbageOnEveryPage(t *testing.T) {
	f := newBlobFixture(t)
	closed, open := f.openStage(), f.openStage()
	var change model.Change
	for ordinal := range uint64(2*blobPageSize + 1) {
		change.AddedBlobs = append(change.AddedBlobs, model.Blob{ID: f.writeFile(closed.NewBlobID(ordinal))})
	}
	f.commitChange(change, closed.Index)
	require.NoError(t, f.syncBlobs())
	missing := change.AddedBlobs[2*blobPageSize].ID
	require.NoError(t, os.Remove(filepath.Join(f.directory, "1", missing.String())))
	garbage, staged := f.writeFile(closed.NewBlobID(1<<20)), f.writeFile(open.NewBlobID(0))
	future := f.writeFile(model.Stage{Shard: f.id, Index: 100}.NewBlobID(0))

	require.NoError(t, f.scanBlobs())
	require.False(t, f.IsComplete(f.id))
	require.Len(t, f.blobs.unchecked, 1)
	stored, err := f.config.Blobs.List(f.id)
	require.NoError(t, err)
	require.Len(t, stored, 2*blobPageSize+2)
	require.Subset(t, stored, []model.BlobID{staged, future})
	require.NotContains(t, stored, garbage)

	f.applyCommand(catalog.Command{MarkLost: []catalog.BlobKey{{Blob: missing}}})
	require.True(t, f.IsComplete(f.id))
}
