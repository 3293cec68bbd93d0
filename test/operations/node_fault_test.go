package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

const faultyIndex = 0

// startWithDiskProbeFailpoint returns a cluster, and a function that makes the node faultyIndex faulty.
func startWithDiskProbeFailpoint(t *testing.T, options testcluster.Options) (c *testcluster.Cluster, holdProbe func()) {
	directory := t.TempDir()
	options.ConfigureNode = func(node *testcluster.Node) {
		if node.Index == faultyIndex {
			node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+directory)
		}
	}
	return testcluster.Start(t, options), func() {
		require.NoError(t, os.WriteFile(filepath.Join(directory, string(failpoint.DiskProbe)), nil, 0o600))
	}
}

// No peer has a verdict on a node without replicas, and the node itself goes on reporting.
func TestFaultyNode_receivesNoReplicasOnceEmpty(t *testing.T) {
	t.Parallel()
	c, holdProbe := startWithDiskProbeFailpoint(t, testcluster.Options{NodeCount: 5, NodeFlags: []string{"--grace-period=1s"}})
	waitForRepair := func(lost ...*testcluster.Node) {
		testcluster.WaitUntil(t, func() error {
			var status api.Cluster
			err := c.Nodes[1].TryCall(http.MethodGet, "/v1/cluster", nil, &status)
			if err == nil && (status.UnderReplicatedShards > 0 || !status.Recovery.Balanced || slices.ContainsFunc(lost, func(node *testcluster.Node) bool {
				return status.Nodes[node.Index].State != api.NodeDead || status.Nodes[node.Index].ReplicaCount > 0
			})) {
				return fmt.Errorf("cluster status is %+v", status)
			}
			return err
		})
	}
	faulty, killed := c.Nodes[faultyIndex], c.Nodes[4]
	holdProbe()
	waitForRepair(faulty)
	killed.Kill()
	waitForRepair(faulty, killed)
	c.Nodes[1].Call(http.MethodDelete, "/v1/cluster/nodes/"+faulty.ID, nil, nil)
}

func TestFaultyNode_canBeDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	c, holdProbe := startWithDiskProbeFailpoint(t, testcluster.Options{NodeCount: 4})
	faulty, healthy := c.Nodes[faultyIndex], c.Nodes[1]
	healthy.CreateRepository("fault/before")
	holdProbe()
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

func TestRepoList_printsAvailableShardsOnRequest(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	c := testcluster.Start(t, testcluster.Options{NodeCount: 6, ShardCount: shardCount})
	var names []string
	for index := range 4 * shardCount {
		names = append(names, c.Nodes[0].CreateRepository(fmt.Sprintf("list/%02d", index)).Name)
	}
	lost := c.Nodes[0].GetPlacement(names[0]).Replicas
	for _, id := range lost {
		c.GetNode(id).Kill()
	}
	gateway := c.GetRunningNode()
	require.Equal(t, http.StatusBadRequest, gateway.Send(http.MethodGet, "/v1/repos?allow_incomplete=perhaps", nil).StatusCode)

	// A shard that is only electing a leader may be missing from one of the two listings.
	testcluster.WaitUntil(t, func() error {
		var page api.RepositoryList
		gateway.Call(http.MethodGet, "/v1/repos?allow_incomplete=true", nil, &page)
		require.True(t, page.Incomplete)
		require.Contains(t, page.UnavailableShards, uint32(model.FindShard(names[0], shardCount)))
		expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return slices.Contains(page.UnavailableShards, uint32(model.FindShard(name, shardCount)))
		})
		require.Equal(t, expected, listNames(page.Repos))

		output, err := exec.Command(testcluster.GetExecutable(t), "repo", "list", "--json", "--allow-incomplete", "--url", gateway.URL, "--token", c.AdminToken).Output()
		var exit *exec.ExitError
		require.ErrorAs(t, err, &exit)
		var printed []api.Repository
		require.NoError(t, json.Unmarshal(output, &printed))
		if len(expected) == 0 || !slices.Equal(expected, listNames(printed)) {
			return fmt.Errorf("the command printed %v, expected %v", listNames(printed), expected)
		}
		require.Contains(t, string(exit.Stderr), fmt.Sprintf("shards %v are unavailable", page.UnavailableShards))
		return nil
	})
}

func listNames(repositories []api.Repository) []string {
	names := []string{}
	for _, repository := range repositories {
		names = append(names, repository.Name)
	}
	return names
}
