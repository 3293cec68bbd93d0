package operations

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// waitUntilDeferred returns the status once the placement leader has seen the grace period of each of nodes end.
func waitUntilDeferred(t *testing.T, c *testcluster.Cluster, nodes ...*testcluster.Node) *api.Cluster {
	testcluster.WaitUntil(t, func() error {
		if count := c.GetRunningNode().ReadMetric("gitfleet_placement_deferred_nodes"); int(count) != len(nodes) {
			return fmt.Errorf("the repair of %v nodes is deferred, expected %d", count, len(nodes))
		}
		return nil
	})
	return c.WaitForStatus(func(status *api.Cluster) bool {
		return status.LeaderlessShards+status.UnknownShards == 0 && !slices.ContainsFunc(nodes, func(node *testcluster.Node) bool {
			return status.Nodes[node.Index].State != api.NodeDown || status.Nodes[node.Index].RepairDeferredUntil == nil
		})
	})
}

func TestMaintenance_movesLeadersAndKeepsReplicas(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, NodeFlags: []string{"--grace-period=3s"}})
	gateway, node := c.Nodes[0], c.Nodes[3]
	runCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), append(arguments, "--url", gateway.URL, "--token", c.AdminToken)...).CombinedOutput()
		return string(output), err
	}
	data, path := createDataset(t, gateway.Client), getNodePath(node)+"/maintenance?duration_seconds="
	for _, query := range []string{"", "-1", "1.5", "604801"} {
		require.Equal(t, http.StatusBadRequest, gateway.Send(http.MethodPost, path+query, nil).StatusCode, query)
	}
	output, err := runCommand("maintenance", node.ID)
	require.Error(t, err, output)
	c.WaitUntilBalanced()

	require.Equal(t, http.StatusAccepted, sendWithKey(t, gateway, http.MethodPost, path+"0"))
	output, err = runCommand("maintenance", node.ID, "--duration", "1h")
	require.NoError(t, err, output)
	require.Equal(t, http.StatusAccepted, sendWithKey(t, gateway, http.MethodPost, path+"0"), "a replay ends nothing")
	listed := c.WaitForStatus(func(status *api.Cluster) bool { return status.Recovery.Balanced && status.Nodes[3].LeaderCount == 0 }).Nodes[3]
	require.True(t, listed.Maintenance)
	require.WithinDuration(t, time.Now().Add(time.Hour), *listed.RepairDeferredUntil, 10*time.Minute)

	node.Stop()
	require.Positive(t, waitUntilDeferred(t, c, node).UnderReplicatedShards)
	data.pushCommits(gateway.Client)
	output, err = runCommand("status")
	require.NoError(t, err, output)
	require.Contains(t, output, "n3 is in maintenance until ")
	require.Positive(t, gateway.GetStatus().Nodes[3].ReplicaCount)

	output, err = runCommand("maintenance", node.ID, "--duration", "0")
	require.NoError(t, err, output)
	c.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[3].ReplicaCount == 0 && status.UnderReplicatedShards == 0
	})
	data.verifyClones(gateway.Client)
}

func TestLostZone_isNotCopied(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NodeCount: 6, NodeFlags: []string{"--grace-period=8s"}, ConfigureNode: func(node *testcluster.Node) {
		node.Command = append(node.Command, fmt.Sprintf("--zone=z%d", node.Index/2))
	}})
	gateway, zone := c.Nodes[0], c.Nodes[4:]
	data := createDataset(t, gateway.Client)
	c.WaitUntilBalanced()
	for _, node := range zone {
		node.Kill()
	}
	waitUntilDeferred(t, c, zone...)
	data.pushCommits(gateway.Client)
	status := gateway.GetStatus()
	require.GreaterOrEqual(t, status.Nodes[4].ReplicaCount+status.Nodes[5].ReplicaCount, status.ShardCount+1)

	zone[0].Start()
	require.Positive(t, waitUntilDeferred(t, c, zone[1]).Nodes[5].ReplicaCount, "a machine that starts later than its zone")
	zone[1].Start()
	require.Nil(t, c.WaitUntilBalanced().Nodes[5].RepairDeferredUntil)
	data.verifyClones(zone[1].Client)
}
