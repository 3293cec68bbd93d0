package replica

import (
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb"
)

const previousIndex, snapshotIndex = 1, 5

// startSnapshotReceiver returns an empty replica whose peer 1 answers each request for a database with content.
func startSnapshotReceiver(t *testing.T, freeBytes int64, content string) *Replica {
	cluster := new(transporttest.Cluster)
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(w http.ResponseWriter, _ *http.Request) error {
		_, err := io.WriteString(w, content)
		return err
	}))
	r := newTestReplica(t, Config{DataDirectory: t.TempDir(), Network: cluster.StartNetwork(t, 2), Disk: diskspace.NewFixedMonitor(freeBytes)}, catalog.MemoryStore{})
	r.config.Extents = newExtentFixture(t).config.Extents
	return r
}

func requireDatabaseCopies(t *testing.T, r *Replica, databases []model.LayerID) {
	require.Eventually(t, func() bool { // A dial can time out on a busy machine.
		return r.copyDatabases(t.Context(), 1, databases, snapshotIndex) == nil
	}, time.Minute, time.Millisecond)
}

// createLocalRepository adds a repository with one effect to the catalog of r at previousIndex.
func createLocalRepository(t *testing.T, r *Replica, id model.RepoID) model.LayerID {
	state := model.RepoState{ID: id, Seq: 1, EffectID: 1}
	require.NoError(t, r.catalog.Apply(previousIndex, &catalog.Command{Create: &model.Repository{Name: "a/b", State: state}}).Err)
	return state.GetLayerID()
}

// copyOneDatabase returns a replica at previousIndex that has copied a database, and the final path of that.
func copyOneDatabase(t *testing.T, freeBytes int64) (r *Replica, databases []model.LayerID, path string) {
	r = startSnapshotReceiver(t, freeBytes, "database")
	databases = []model.LayerID{{Repo: model.NewRepoID(r.id), Seq: 40}}
	createLocalRepository(t, r, databases[0].Repo)
	requireDatabaseCopies(t, r, databases)
	return r, databases, repodb.GetPath(r.config.DataDirectory, databases[0].Repo)
}

// writeDatabase creates a database whose effect ids equal their seqs, and returns its content.
func writeDatabase(t *testing.T, dataDirectory string, id model.RepoID, lastSeq uint64) string {
	request := &actorapi.CheckpointRequest{Repo: id, FirstSeq: 1}
	for seq := range lastSeq {
		request.Effects = append(request.Effects, layer.Encode(&layer.Effect{ID: seq + 1, ParentID: seq}))
	}
	require.NoError(t, repodb.Checkpoint(dataDirectory, request, nil))
	content, err := os.ReadFile(repodb.GetPath(dataDirectory, id))
	require.NoError(t, err)
	return string(content)
}

// copyPrunedDatabase returns a replica that stored the version local, and has copied a database that has pruned it.
func copyPrunedDatabase(t *testing.T, freeBytes int64) (r *Replica, local model.LayerID) {
	return copyLaterDatabase(t, freeBytes, housekeeping.RecentVersionCount+1)
}

func copyLaterDatabase(t *testing.T, freeBytes int64, sourceSeq uint64) (r *Replica, local model.LayerID) {
	id := model.NewRepoID(1)
	r = startSnapshotReceiver(t, freeBytes, writeDatabase(t, t.TempDir(), id, sourceSeq))
	local = createLocalRepository(t, r, id)
	writeDatabase(t, r.config.DataDirectory, id, local.Seq)
	workers, err := worker.NewPool(worker.Config{DataDirectory: r.config.DataDirectory, Mux: transport.NewMux(), Counts: worker.ComputeCounts(8<<30, 2, 1, 0)})
	require.NoError(t, err)
	t.Cleanup(workers.Close)
	r.config.Workers = workers
	requireDatabaseCopies(t, r, []model.LayerID{{Repo: id, Seq: sourceSeq}})
	return r, local
}

func TestCopyDatabases_keepsTheLocalVersion(t *testing.T) {
	r, local := copyPrunedDatabase(t, diskspace.MinForExtents)
	require.NoError(t, repodb.Verify(r.config.DataDirectory, local))
}

func TestCopyDatabases_keepsAnUnprunedVersionOnALowDisk(t *testing.T) {
	r, local := copyLaterDatabase(t, diskspace.MinForExtents-1, housekeeping.RecentVersionCount)
	require.NoError(t, repodb.Verify(r.config.DataDirectory, local))
	require.NoFileExists(t, repodb.GetPath(r.getIncomingDirectory(), local.Repo))
}

func TestCopyDatabases_keepsTheLocalVersionOnALowDisk(t *testing.T) {
	for _, loadedIndex := range []uint64{previousIndex, snapshotIndex} {
		r, local := copyPrunedDatabase(t, diskspace.MinForExtents-1)
		require.NoError(t, repodb.Verify(r.config.DataDirectory, local))

		// A checkpoint of the previous state replaces the local file, and the fetch is resumed without its source.
		writeDatabase(t, r.config.DataDirectory, local.Repo, local.Seq+1)
		databases := []model.LayerID{{Repo: local.Repo, Seq: housekeeping.RecentVersionCount + 1}}
		r.config.Network = nil
		require.NoError(t, r.copyDatabases(t.Context(), 1, databases, snapshotIndex))
		require.NoError(t, r.sealIncomingDatabases(databases, snapshotIndex))
		require.NoError(t, r.installIncomingDatabases(loadedIndex))
		r.finishInstallation(loadedIndex)

		expected := map[uint64]model.LayerID{previousIndex: local, snapshotIndex: databases[0]}[loadedIndex]
		require.NoError(t, repodb.Verify(r.config.DataDirectory, expected))
		paths, err := listPaths(repodb.GetShardDirectory(r.config.DataDirectory, r.id))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoDirExists(t, r.getIncomingRoot())
	}
}

func TestCopyDatabases_keepsNoSecondCopyOfAPrunedDatabaseAtMinForWrites(t *testing.T) {
	r, local := copyPrunedDatabase(t, diskspace.MinForWrites)
	require.True(t, repodb.IsAhead(r.config.DataDirectory, local))
	require.NoFileExists(t, repodb.GetPath(r.getIncomingDirectory(), local.Repo))
	knownbug.ExpectFailure(t, "a snapshot replaces the local versions if the disk has no space for its new pages", func(t require.TestingT) {
		require.NoError(t, repodb.Verify(r.config.DataDirectory, local))
	})
}

func TestCopyDatabases_keepsNoSecondCopyOnALowDisk(t *testing.T) {
	r, databases, path := copyOneDatabase(t, diskspace.MinForExtents-1)
	require.FileExists(t, path)
	require.NoFileExists(t, repodb.GetPath(r.getIncomingDirectory(), databases[0].Repo))
}

func TestRemoveAbandonedFiles_waitsForTheNextFetchAndTheInstallation(t *testing.T) {
	r, databases, _ := copyOneDatabase(t, diskspace.MinForExtents)
	r.rows = new(catalogdb.Shard)
	path := repodb.GetPath(r.getIncomingDirectory(), databases[0].Repo)
	removeAfter := func(delay time.Duration, isInstalling bool) {
		r.fetchEndTime = time.Now().Add(-delay)
		require.NoError(t, r.removeAbandonedFiles(func() bool { return isInstalling }))
	}
	removeAfter(-time.Hour, false)
	removeAfter(fetchResumeTimeout, true)
	require.FileExists(t, path)
	removeAfter(fetchResumeTimeout, false)
	require.NoDirExists(t, r.getIncomingRoot())
}

func TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot(t *testing.T) {
	for _, loadedIndex := range []uint64{previousIndex, snapshotIndex} {
		r, databases, path := copyOneDatabase(t, diskspace.MinForExtents)
		require.NoError(t, r.sealIncomingDatabases(databases, snapshotIndex))
		require.NoFileExists(t, path)

		require.NoError(t, r.installIncomingDatabases(loadedIndex))
		r.finishInstallation(loadedIndex)
		_, err := os.Stat(path)
		require.Equal(t, loadedIndex == snapshotIndex, err == nil)
		require.NoDirExists(t, r.getIncomingRoot())
	}
}
