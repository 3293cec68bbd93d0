package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

// A replica that gets status.Corrupt from all of its peers stops trying to copy the database.
func TestStore_serveDatabase_reportsNoDamageWhileLagging(t *testing.T) {
	r := newTestReplica(t, Config{}, catalog.MemoryStore{})
	id := model.NewRepoID(r.id)
	require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: id}}}).Err)
	body, err := (&model.LayerID{Repo: id, Seq: 1}).MarshalMsg(nil)
	require.NoError(t, err)

	err = r.store.serveDatabase(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, databasePath, bytes.NewReader(body)))
	require.Equal(t, status.Unavailable, status.GetCode(err), "%v", err)
}

func TestRepairDatabase_keepsNoCopyOfARepositoryThatWasReleasedMeanwhile(t *testing.T) {
	cluster, directory := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}, t.TempDir()
	r := newTestReplica(t, Config{DataDirectory: directory, Directory: cluster, Network: cluster.StartNetwork(t, 2)}, catalog.MemoryStore{})
	id := model.NewRepoID(r.id)
	require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: id, Seq: 1}}}).Err)
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(func(http.ResponseWriter, *http.Request) error {
		r.mutex.Lock()
		outcome := r.catalog.Apply(2, &catalog.Command{Delete: &id})
		r.mutex.Unlock()
		return errors.Join(outcome.Err, r.removeDatabase(id)) // The next checkpoint does this, and only once.
	}))
	require.Equal(t, status.NotFound, status.GetCode(r.repairDatabase(t.Context(), id, nil)))
	require.NoFileExists(t, repodb.GetPath(directory, id))
}

func TestRepairDatabase_reportsDamageUnlessALaterEntryReleasesTheRepository(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(logFile, nil)))

	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1, 2}}
	peer := newTestReplica(t, Config{}, catalog.MemoryStore{})
	cluster.StartNetwork(t, 1).HandleHTTP("POST "+databasePath, transport.StreamHandler(peer.store.serveDatabase))
	r := newTestReplica(t, Config{DataDirectory: t.TempDir(), Directory: cluster, Network: cluster.StartNetwork(t, 2)}, catalog.MemoryStore{})
	id := model.NewRepoID(r.id)
	createRepository := func(c *catalog.Catalog) error {
		return c.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: id, Seq: 1}}}).Err
	}
	countReports := func() int {
		content, err := os.ReadFile(logFile.Name())
		require.NoError(t, err)
		return bytes.Count(content, []byte("damaged repository database"))
	}
	require.NoError(t, createRepository(r.catalog))
	require.Eventually(t, func() bool { return errors.Is(r.repairDatabase(t.Context(), id, nil), errDatabaseAbsent) }, time.Minute, time.Millisecond)
	reportCount := countReports()
	require.NotZero(t, reportCount, "the peer has not applied the creation, so its NotFound proves no release")

	peer.mutex.Lock()
	err = errors.Join(createRepository(peer.catalog), peer.catalog.Apply(2, &catalog.Command{Delete: &id}).Err)
	peer.mutex.Unlock()
	require.NoError(t, err)
	require.ErrorIs(t, r.repairDatabase(t.Context(), id, nil), errDatabaseAbsent, "the replica is incomplete until it applies entry 2")
	require.Equal(t, reportCount, countReports())
}
