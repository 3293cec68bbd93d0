package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// This covers the command keys uv, co.fi and dn.w.
func TestScenario_purgedAncestorsKeepOnlyWhatForksRead(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, namespace string) {
		parent := d.forkRepository(d.repositories["stored/small"], api.ForkRequest{Name: namespace + "/purged-parent"})
		d.pushCommit(parent, smallPushBytes)
		fork := d.forkRepository(parent, api.ForkRequest{Name: namespace + "/updated"})
		d.pushCommit(parent, 2*model.MaxInlinePackBytes)
		d.node.Call(http.MethodPost, "/v1/repos/"+fork.Name+"/merges", api.MergeRequest{SourceRepo: parent.Name, SourceRef: "main", Strategy: api.StrategyFastForward}, nil)
		fork.RunGit("pull", "--ff-only", d.node.GetRemote(fork.Name), "main")
		d.pushCommit(parent, smallPushBytes)
		d.purgeRepository(parent)

		deleted := d.node.CreateRepository(namespace + "-purged/deleted").Name
		d.node.DeleteRepository(deleted)
		d.node.Call(http.MethodDelete, "/v1/namespaces/"+namespace+"-purged?purge=true", nil, nil)
		if d.version >= model.ClusterVersion6 {
			d.checks = append(d.checks, func(node *testcluster.Node) {
				require.Equal(d.t, http.StatusNotFound, node.Send(http.MethodPost, "/v1/repos/"+deleted+"/restore", api.RestoreRequest{}).StatusCode)
			})
		}
	})
}
