package replica

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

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
	body, err := (&model.Snapshot{Repo: id, Seq: 1}).MarshalMsg(nil)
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
