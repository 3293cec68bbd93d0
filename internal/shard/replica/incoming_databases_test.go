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
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/repodb"
)

const previousIndex, snapshotIndex = 1, 5

// copyOneDatabase returns a replica at previousIndex that has copied a database, and the final path of that.
func copyOneDatabase(t *testing.T, freeBytes int64) (r *Replica, databases []model.Snapshot, path string) {
	cluster := new(transporttest.Cluster)
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(w http.ResponseWriter, _ *http.Request) error {
		_, err := io.WriteString(w, "database")
		return err
	}))
	directory := t.TempDir()
	r = newTestReplica(t, Config{DataDirectory: directory, Network: cluster.StartNetwork(t, 2), Disk: diskspace.NewFixedMonitor(freeBytes)}, catalog.MemoryStore{})
	r.config.Extents = newExtentFixture(t).config.Extents
	r.Apply(previousIndex, nil)
	databases = []model.Snapshot{{Repo: model.NewRepoID(r.id), Seq: 40}}
	require.Eventually(t, func() bool { // A dial can time out on a busy machine.
		return r.copyDatabases(t.Context(), 1, databases, snapshotIndex) == nil
	}, time.Minute, time.Millisecond)
	return r, databases, repodb.GetPath(directory, databases[0].Repo)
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
