package faults

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// A gateway that has not written to a shard must still hide a failover during its first write,
// after the shard has dropped its oldest attempt records.
func TestFirstWriteOfGatewaySurvivesFailover(t *testing.T) {
	const repositoryCount = 17_000 // A shard retains at most 16,384 attempt records.
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.WaitUntilBalanced()
	const name = "team/app"
	writer := cluster.Nodes[0]
	writer.CreateRepository(name)
	owner := cluster.GetNode(writer.GetPlacement(name).Owner)
	var group errgroup.Group
	group.SetLimit(32)
	for index := range repositoryCount {
		request := api.CreateRequest{Name: fmt.Sprint("team/app-", index)}
		group.Go(func() error { return writer.TryCall(http.MethodPost, "/v1/repos", request, nil) })
	}
	require.NoError(t, group.Wait())

	gateway := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *testcluster.Node) bool { return node != owner && node != writer })]
	gateway.GetPlacement(name)
	owner.SendSignal(syscall.SIGSTOP)
	defer owner.SendSignal(syscall.SIGCONT)
	require.NoError(t, gateway.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/first"}, nil))
}
