package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestScenario_refusedForkReleasesItsKeyFromVersion6(t *testing.T) {
	t.Parallel()
	runScenarios(t, func(d *dataSet, namespace string) {
		parent := d.node.CreateRepository(namespace + "-keys/parent").Name
		for index := range 4 { // Only a name in another shard than the parent needs a reservation.
			name := fmt.Sprint(namespace, "-keys/fork-", index)
			sendFork := func(node *testcluster.Node, request api.ForkRequest) int {
				response, err := node.TrySend(http.MethodPost, "/v1/repos/"+parent+"/forks", request, http.Header{api.IdempotencyKeyHeader: {name}})
				require.NoError(d.t, err)
				return response.StatusCode
			}
			if d.version >= model.ClusterVersion6 {
				require.Equal(d.t, http.StatusConflict, sendFork(d.node, api.ForkRequest{Name: d.node.CreateRepository(name + "-taken").Name}))
			}
			require.Equal(d.t, http.StatusCreated, sendFork(d.node, api.ForkRequest{Name: name}))
			d.checks = append(d.checks, func(node *testcluster.Node) {
				require.Equal(d.t, http.StatusCreated, sendFork(node, api.ForkRequest{Name: name}))
				require.Equal(d.t, http.StatusConflict, sendFork(node, api.ForkRequest{Name: name + "-other"}))
			})
		}
	})
}
