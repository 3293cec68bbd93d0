package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestGateway_learnsOfTransfersWithoutFailedCalls(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, ShardCount: 64})
	observer, gateway := c.Nodes[0], c.Nodes[1]
	readRefs := func(name string) {
		require.Equal(t, http.StatusOK, gateway.Send(http.MethodGet, "/"+name+".git/info/refs?service=git-upload-pack", nil).StatusCode)
	}
	owners := map[string]string{}
	for index := range 128 {
		name := fmt.Sprint("team/app", index)
		observer.CreateRepository(name)
		owners[name] = observer.GetPlacement(name).Owner
		readRefs(name)
	}
	c.AddNode()
	c.WaitUntilBalanced()
	var movedNames []string
	for name, owner := range owners {
		if observer.GetPlacement(name).Owner == owner {
			readRefs(name)
		} else {
			movedNames = append(movedNames, name)
		}
	}
	require.GreaterOrEqual(t, len(movedNames), 10)

	countRetries := func() float64 {
		return gateway.ReadMetric(`gitfleet_router_retries_total{code="not_leader"}`) + gateway.ReadMetric(`gitfleet_router_retries_total{code="witness"}`)
	}
	earlierCount := countRetries()
	for _, name := range movedNames {
		readRefs(name)
	}
	// A starved node can cause a further election.
	require.Less(t, countRetries()-earlierCount, 3.0, "%d repositories have moved", len(movedNames))
}
