package replica

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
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
