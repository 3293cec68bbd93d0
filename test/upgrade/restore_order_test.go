package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The replicas of both releases must agree on the restorable repositories of a name, and on the usage of its audit records.
func TestScenario_reusedNameIsRestoredInOrder(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, namespace string) {
		name, node := namespace+"/reused", d.cluster.GetRunningNode()
		var last api.Repository
		for range 2 {
			last = node.CreateRepository(name)
			node.DeleteRepository(name)
		}
		d.checks = append(d.checks, func(node *testcluster.Node) {
			var restored api.Repository
			node.Call(http.MethodPost, "/v1/repos/"+name+"/restore", nil, &restored)
			require.Equal(t, last.ID, restored.ID)
			node.DeleteRepository(name)
		})
	})
}
