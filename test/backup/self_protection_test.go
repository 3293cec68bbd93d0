package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
)

func TestRestore_keepsTheProtectionsThatARepositoryTokenChose(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	node := f.Nodes[0]
	node.WithToken(node.CreateRepository("team/base").Token).Call(http.MethodPost, "/v1/repos/team/base/forks", api.ForkRequest{Name: "team/fork", DenyForcePush: true}, nil)
	node.Call(http.MethodPatch, "/v1/repos/team/fork", api.UpdateRequest{ReadOnly: new(true)}, nil)
	f.createBackup(f.admin)
	require.Empty(t, f.restoreBackup(f.admin, backup.RestoreOptions{Selection: "team", NewName: "copy"}).Failures)
	node.Call(http.MethodPatch, "/v1/repos/copy/fork", api.UpdateRequest{ReadOnly: new(false)}, nil)
	node.Call(http.MethodDelete, "/v1/namespaces/copy", nil, nil)
	require.Equal(t, http.StatusNotFound, node.Send(http.MethodGet, "/v1/repos/copy/fork", nil).StatusCode)
}
