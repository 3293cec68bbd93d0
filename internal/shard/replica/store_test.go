package replica

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

type ignoringObserver struct{}

func (ignoringObserver) OnNewTerm()             {}
func (ignoringObserver) OnRelease(model.RepoID) {}
func (ignoringObserver) OnReset()               {}
func (ignoringObserver) OnCollectionDue()       {}
func (ignoringObserver) OnExpiryChange(int64)   {}

// newTestReplica returns a replica of shard 1 without a Raft group or background work.
func newTestReplica(t *testing.T, config Config, rows catalog.Store) *Replica {
	store := &Store{config: config, databaseScanSlots: semaphore.NewWeighted(1), streamWriteSlot: semaphore.NewWeighted(1)}
	r := &Replica{id: 1, config: config, store: store, observer: ignoringObserver{}, ctx: t.Context(), watchers: map[model.RepoID]*watcher{}}
	r.store.replicas.Store(r.id, r)
	r.extents.reset()
	r.catalog = catalog.New(rows, 0, r)
	return r
}

func TestOpen_removesUnfinishedDatabaseCopies(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(getCopyDirectory(directory), "unfinished")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	store, err := Open(Config{DataDirectory: directory})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoFileExists(t, path)
}

func TestReplica_removeOtherDatabases(t *testing.T) {
	directory := t.TempDir()
	r := newTestReplica(t, Config{DataDirectory: directory}, catalog.MemoryStore{})
	require.NoError(t, repodb.CreateShardDirectory(repodb.GetShardDirectory(directory, r.id)))
	listed, unlisted := model.NewRepoID(r.id), model.NewRepoID(r.id)
	for _, id := range []model.RepoID{listed, unlisted} {
		require.NoError(t, os.WriteFile(repodb.GetPath(directory, id), nil, 0o600))
	}
	require.NoError(t, r.removeOtherDatabases([]model.LayerID{{Repo: listed}}))
	require.FileExists(t, repodb.GetPath(directory, listed))
	require.NoFileExists(t, repodb.GetPath(directory, unlisted))
}

func TestIsComplete_isFalseOnceExtentIsFoundDamaged(t *testing.T) {
	cluster, directory := new(transporttest.Cluster), t.TempDir()
	extents, err := filestore.Open(filepath.Join(directory, "blobs"), cluster.StartNetwork(t, 1), cluster)
	require.NoError(t, err)
	defer extents.Close()
	extent := model.Extent{ID: model.UploadID{Shard: 1, Index: 1}.NewExtentID(0)}
	file, err := chunkfile.NewWriter(extents.GetTemporaryDirectory(), 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Finish())
	require.NoError(t, extents.Install(extent.ID, file.Path()))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "blobs", "1", extent.ID.String()), []byte("no trailer"), 0o600))

	r := newTestReplica(t, Config{Extents: extents, Disk: diskspace.NewMonitor(directory)}, catalog.MemoryStore{})
	effect := catalog.Effect{Change: model.Change{AddedExtents: []model.Extent{extent}}}
	require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b"}}).Err)
	require.NoError(t, r.catalog.Apply(2, &catalog.Command{Commit: &catalog.Commit{Effect: effect}}).Err)
	require.False(t, r.store.IsComplete(r.id), "before the first scan")
	require.NoError(t, errors.Join(r.scanExtents(), r.syncExtents()))
	require.True(t, r.store.IsComplete(r.id))

	_, err = extents.Acquire(extent.ID)
	require.Error(t, err)
	require.Equal(t, []model.ExtentID{extent.ID}, extents.ListUnreliable(r.id))
	require.False(t, r.store.IsComplete(r.id))
}

func TestServeDatabase_doesNotReportReleaseBeforeApplyingTheCheckpoint(t *testing.T) {
	r := newTestReplica(t, Config{}, catalog.MemoryStore{})
	body, err := (&model.LayerID{Repo: model.NewRepoID(r.id), Seq: 1}).MarshalMsg(nil)
	require.NoError(t, err)
	requestDatabase := func() status.Code {
		request := httptest.NewRequest(http.MethodPost, "/database?min_applied_index=5", bytes.NewReader(body))
		return status.GetCode(r.store.serveDatabase(httptest.NewRecorder(), request))
	}
	require.Equal(t, status.Unavailable, requestDatabase())
	r.catalog.Apply(5, nil)
	require.Equal(t, status.NotFound, requestDatabase())
}
