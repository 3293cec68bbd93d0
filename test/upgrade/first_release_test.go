package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// The operator attempts a rolling upgrade by mistake.
func TestFirstRelease_keepsServingBesideARefusingNode(t *testing.T) {
	t.Parallel()
	executable, cluster := testcluster.GetExecutable(t), startClusterOfRelease(t, testcluster.FirstRelease)
	d := newDataSet(t, cluster)
	writeSmallPacks(d, "before")
	// The others then ask their seeds, the upgraded node among them, for a new placement leader.
	upgraded := cluster.GetNode(cluster.WaitUntilBalanced().PlacementLeader)
	installCurrentBinary(upgraded, executable)
	upgraded.Kill()
	upgraded.Start()
	testcluster.WaitUntil(t, func() error {
		const expected = "the peer supports only cluster version 1, but this node is at version 2; stop and upgrade the peer"
		if !strings.Contains(upgraded.ReadLogTail(), expected) {
			return fmt.Errorf("the log of node %s lacks %q", upgraded.ID, expected)
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, upgraded.Send(http.MethodGet, "/readyz", nil).StatusCode)
	d.node = cluster.Nodes[(upgraded.Index+1)%len(cluster.Nodes)]
	writeSmallPacks(d, "after")
	for _, node := range cluster.Nodes {
		require.True(t, node.IsRunning(), "node %s has exited", node.ID)
	}

	cluster.KillAll()
	startUpgradedCluster(d)
}

func TestLatestRelease_atVersion1IsUpgradedOneNodeAtATime(t *testing.T) {
	t.Parallel()
	executable, cluster := testcluster.GetExecutable(t), startClusterOfRelease(t, testcluster.FirstRelease)
	d := newDataSet(t, cluster)
	writeSmallPacks(d, "first")
	upgraded, absent := cluster.Nodes[:3], cluster.Nodes[3]
	restartNodes := func(executable string) {
		for _, node := range upgraded {
			node.Command[0] = executable
			node.Restart()
			cluster.WaitUntilBalanced()
		}
	}
	restartNodes(testcluster.GetReleasedExecutable(t, testcluster.LatestRelease))
	d.node.Call(http.MethodPost, "/v1/cluster/nodes/"+absent.ID+"/drain", nil, nil)
	cluster.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[absent.Index].ReplicaCount == 0 && status.Recovery.Balanced
	})
	absent.Stop()
	writeForkChain(d, "latest")
	require.EqualValues(t, model.ClusterVersion1, d.node.GetStatus().ClusterVersion)

	restartNodes(executable)
	require.EqualValues(t, model.ClusterVersion2, d.node.GetStatus().ClusterVersion)
	writeSHA256(d, "current")
	d.verify(upgraded...)
	requireRefusal(t, absent, testcluster.FirstRelease, "the cluster is at version 2, but the release on node n3 supports only version 1; upgrade that node")
	installCurrentBinary(absent, executable)
	absent.Start()
	waitForSupportedVersion(cluster)
}

func TestFirstRelease_keepsServingBesideAnEarlyNodeUnderLatestReleaseLeader(t *testing.T) {
	t.Parallel()
	cluster := startClusterOfRelease(t, testcluster.FirstRelease)
	leader := cluster.GetNode(cluster.WaitUntilBalanced().PlacementLeader)
	leader.Command[0] = testcluster.GetReleasedExecutable(t, testcluster.LatestRelease)
	leader.Restart()
	cluster.WaitForStatus(func(status *api.Cluster) bool { return status.PlacementLeader == leader.ID && status.Recovery.Balanced })
	early := cluster.Nodes[(leader.Index+1)%len(cluster.Nodes)]
	early.Stop()
	installCurrentBinary(early, testcluster.GetExecutable(t))
	early.Start()
	testcluster.WaitUntil(t, func() error {
		require.EqualValues(t, model.ClusterVersion1, leader.GetStatus().ClusterVersion)
		if !strings.Contains(early.ReadLogTail(), "stays unready beside an earlier release") {
			return fmt.Errorf("node %s has logged no refusal", early.ID)
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, early.Send(http.MethodGet, "/readyz", nil).StatusCode)
	d := newDataSet(t, cluster)
	d.node = leader
	writeSmallPacks(d, "after")
	require.EqualValues(t, model.ClusterVersion1, leader.GetStatus().ClusterVersion)
	for _, node := range cluster.Nodes {
		require.True(t, node.IsRunning(), "node %s has exited", node.ID)
	}
}
