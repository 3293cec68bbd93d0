package upgrade

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestUpgrade_withoutRestoreWindowRestoresAReusedNameInOrder(t *testing.T) {
	t.Parallel()
	const name = "team/reused"
	d := startRelease(t, testcluster.Version5Release, testcluster.Options{NodeCount: 1, ShardCount: 1, NodeFlags: []string{"--restore-window=1h"}})
	node := d.cluster.Nodes[0]
	node.CreateRepository(name)
	node.DeleteRepository(name)
	node.Command = append(node.Command, "--restore-window=0s")
	restartWithCurrentBinary(d)

	later := node.CreateRepository(name)
	node.DeleteRepository(name)
	node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/expiring", TTLSeconds: 1}, nil)
	testcluster.WaitUntil(t, func() error {
		if node.Send(http.MethodGet, "/v1/repos/team/expiring", nil).StatusCode != http.StatusNotFound {
			return errors.New("no expiry has followed the deletion")
		}
		return nil
	})
	require.Equal(t, http.StatusNotFound, node.Send(http.MethodPost, "/v1/repos/team/expiring/restore", nil).StatusCode)
	var restored api.Repository
	node.Call(http.MethodPost, "/v1/repos/"+name+"/restore", nil, &restored)
	require.Equal(t, later.ID, restored.ID)
}
