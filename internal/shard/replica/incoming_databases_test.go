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

func requireDatabaseCopies(t *testing.T, r *Replica, databases []model.Snapshot) {
	require.Eventually(t, func() bool { // A dial can time out on a busy machine.
		return r.copyDatabases(t.Context(), 1, databases, snapshotIndex) == nil
	}, time.Minute, time.Millisecond)
}

// copyOneDatabase returns a replica at previousIndex that has copied a database, and the final path of that.
func copyOneDatabase(t *testing.T, freeBytes int64) (r *Replica, databases []model.Snapshot, path string) {
	r = startSnapshotReceiver(t, freeBytes, "database")
	r.Apply(previousIndex, nil)
	databases = []model.Snapshot{{Repo: model.NewRepoID(r.id), Seq: 40}}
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

func TestCopyDatabases_keepsTheLocalVersionOnALowDisk(t *testing.T) {
	for sourceSeq, hasSecondCopy := range map[uint64]bool{housekeeping.RecentVersionCount: false, housekeeping.RecentVersionCount + 1: true} {
		local := model.RepoState{ID: model.NewRepoID(1), Seq: 1, EffectID: 1}
		r := startSnapshotReceiver(t, diskspace.MinForExtents-1, writeDatabase(t, t.TempDir(), local.ID, sourceSeq))
		require.NoError(t, r.catalog.Apply(previousIndex, &catalog.Command{Create: &model.Repository{Name: "a/b", State: local}}).Err)
		writeDatabase(t, r.config.DataDirectory, local.ID, local.Seq)
		workers, err := worker.NewPool(worker.Config{DataDirectory: r.config.DataDirectory, Mux: transport.NewMux(), Counts: worker.ComputeCounts(8<<30, 2, 1, 0)})
		require.NoError(t, err)
		t.Cleanup(workers.Close)
		r.config.Workers = workers

		requireDatabaseCopies(t, r, []model.Snapshot{{Repo: local.ID, Seq: sourceSeq}})
		require.NoError(t, repodb.Verify(r.config.DataDirectory, local.GetSnapshot()))
		_, err = os.Stat(repodb.GetPath(r.getIncomingDirectory(), local.ID))
		require.Equal(t, hasSecondCopy, err == nil)
	}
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
		_, err := os.Stat(path)
		require.Equal(t, loadedIndex == snapshotIndex, err == nil)
		require.NoDirExists(t, r.getIncomingRoot())
	}
}
