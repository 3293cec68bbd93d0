package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// Six nodes are the fewest with a cache peer. Whole layers would grow with the square of pushCount.
func TestFork_movingParentSendsDeltasAndSurvivesLostCaches(t *testing.T) {
	t.Parallel()
	const nodeCount, pushCount, fileBytes = 6, 60, 8 << 10
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, ShardCount: 12})
	cluster.WaitUntilBalanced()
	node, source := cluster.Nodes[0], testcluster.NewWorkTree(t)
	node.CreateRepository("team/parent")
	heads := map[string]string{}
	for index := range uint64(pushCount) {
		name := fmt.Sprint("team/fork-", index)
		heads[name] = source.CommitFile("file", testcluster.GenerateBytes(index, fileBytes))
		source.RunGit("push", node.GetRemote("team/parent"), "main")
		node.ForkRepository("team/parent", name)
		require.Contains(t, source.RunGit("ls-remote", node.GetRemote(name), "main"), heads[name])
	}
	receivedBytes := cluster.SumMetric("gitfleet_layer_received_bytes_total")
	t.Logf("the nodes received %.1f times the pushed bytes", receivedBytes/(pushCount*fileBytes))
	require.Less(t, receivedBytes, float64(10*pushCount*fileBytes))

	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitUntilHealthy()
	for index := pushCount - 1; index >= 0; index -= 4 { // Descending order needs deltas to older versions.
		name := fmt.Sprint("team/fork-", index)
		requireCompleteClone(t, node.GetRemote(name), heads[name])
	}
}
