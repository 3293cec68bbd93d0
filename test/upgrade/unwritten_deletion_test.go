package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestScenario_ifUnwrittenIgnoresLFSUploadsFromVersion6(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, namespace string) {
		name, content := d.node.CreateRepository(namespace+"-lfs/uploaded").Name, []byte("weights")
		testcluster.WaitUntil(d.t, func() error { return d.node.TryUploadLFSObject(name, testcluster.NewLFSPointer(content), content) })
		deletionStatus, readStatus := http.StatusConflict, http.StatusOK
		if d.version >= model.ClusterVersion6 {
			deletionStatus, readStatus = http.StatusNoContent, http.StatusNotFound
		}
		require.Equal(d.t, deletionStatus, d.node.Send(http.MethodDelete, "/v1/repos/"+name+"?if_unwritten=true", nil).StatusCode)
		d.checks = append(d.checks, func(node *testcluster.Node) {
			require.Equal(d.t, readStatus, node.Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
		})
	})
}
