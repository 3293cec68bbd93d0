package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/failpoint"
	"gitfleet/test/testcluster"
)

func TestFaultyNode_canBeDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	const faultyIndex = 0
	directory := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ConfigureNode: func(node *testcluster.Node) {
		if node.Index == faultyIndex {
			node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+directory)
		}
	}})
	faulty, healthy := c.Nodes[faultyIndex], c.Nodes[1]
	healthy.CreateRepository("fault/before")
	require.NoError(t, os.WriteFile(filepath.Join(directory, string(failpoint.DiskProbe)), nil, 0o600))
	waitForNode := func(isExpected func(api.Node) bool) {
		testcluster.WaitUntil(t, func() error {
			var status api.Cluster
			if err := healthy.TryCall(http.MethodGet, "/v1/cluster", nil, &status); err != nil || isExpected(status.Nodes[faultyIndex]) {
				return err
			}
			return fmt.Errorf("cluster status is %+v", status)
		})
	}
	waitForNode(func(node api.Node) bool { return node.State == api.NodeDown && node.Fault != "" })
	require.ErrorContains(t, faulty.TryCall(http.MethodGet, "/readyz", nil, nil), "no progress on its disk")
	require.ErrorContains(t, faulty.TryCall(http.MethodGet, "/v1/repos/fault/before", nil, nil), "no progress on its disk")
	faulty.Call(http.MethodGet, "/v1/cluster", nil, nil)

	healthy.Call(http.MethodPost, "/v1/cluster/nodes/"+faulty.ID+"/drain", nil, nil)
	waitForNode(func(node api.Node) bool { return node.ReplicaCount == 0 })
	healthy.Call(http.MethodDelete, "/v1/cluster/nodes/"+faulty.ID, nil, nil)
	waitForNode(func(node api.Node) bool { return node.ID != faulty.ID })
	healthy.Call(http.MethodGet, "/v1/repos/fault/before", nil, nil)
}
