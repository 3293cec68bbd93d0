package operations

import (
	"net/http"
	"testing"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestRepair_usesADrainedNodeAsTheLastDestination(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, NodeFlags: []string{"--grace-period=1s"}})
	gateway, failed, drained := c.Nodes[0], c.Nodes[2], c.Nodes[3]
	data := createDataset(t, gateway.Client)
	isDrained := func(status *api.Cluster) bool {
		return status.Nodes[drained.Index].State == api.NodeDrained && status.UnderReplicatedShards == 0
	}
	gateway.Call(http.MethodPost, getNodePath(drained)+"/drain", nil, nil)
	c.WaitForStatus(isDrained)

	failed.Kill()
	c.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[failed.Index].ReplicaCount == 0 && status.Nodes[drained.Index].State == api.NodeDraining && status.UnderReplicatedShards == 0
	})
	drained.Stop() // The drain has told the operator that this is safe.
	data.verifyClones(gateway.Client)

	startNodes(drained, failed)
	c.WaitForStatus(isDrained)
	data.verifyClones(failed.Client)
}
