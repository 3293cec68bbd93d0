package upgrade

import (
	"net/http"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// writeForkUpdate stores a fork point, an update pin on a deleted parent, and the record of a merge.
func writeForkUpdate(d *dataSet, namespace string) {
	parent := d.createRepository(namespace+"/upstream", "sha1")
	forkPoint := d.pushCommit(parent, smallPushBytes)
	fork := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/updated"})
	d.pushCommit(parent, largePushBytes)
	input := api.MergeRequest{SourceRepo: parent.Name, SourceRef: "main", Strategy: api.StrategyFastForward}
	d.recordResponse(http.StatusCreated, request{method: http.MethodPost, path: "/v1/repos/" + fork.Name + "/merges", token: d.cluster.AdminToken, idempotencyKey: namespace + "-merge", body: input})
	fork.RunGit("pull", "--ff-only", d.node.GetRemote(parent.Name), "main")
	d.deleteRepository(parent)
	d.checks = append(d.checks, func(node *testcluster.Node) {
		var comparison api.Comparison
		node.Call(http.MethodGet, "/v1/repos/"+fork.Name+"/compare", nil, &comparison)
		require.Equal(d.t, forkPoint, comparison.Base)
	})
}
