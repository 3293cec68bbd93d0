package shard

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
func TestService_serveDatabase_reportsNoDamageWhileLagging(t *testing.T) {
	r := &replica{Service: new(Service), id: 1, ctx: t.Context()}
	r.replicas.Store(r.id, r)
	r.catalog = catalog.New(catalog.MemoryStore{}, 0, r)
	id := model.NewRepoID(r.id)
	require.NoError(t, r.catalog.Apply(1, &catalog.Command{Create: &model.Repository{Name: "a/b", State: model.RepoState{ID: id}}}).Err)
	body, err := (&model.Snapshot{Repo: id, Seq: 1}).MarshalMsg(nil)
	require.NoError(t, err)

	err = r.serveDatabase(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, databasePath, bytes.NewReader(body)))
	require.Equal(t, status.Unavailable, status.GetCode(err), "%v", err)
}
