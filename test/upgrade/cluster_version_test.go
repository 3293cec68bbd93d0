package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// requireRefusal starts the binary of release as node, and expects it to exit with expectedError.
func requireRefusal(t *testing.T, node *testcluster.Node, release, expectedError string) {
	t.Helper()
	node.Command[0] = testcluster.GetReleasedExecutable(t, release)
	node.Start()
	testcluster.WaitUntil(t, func() error {
		if node.IsRunning() {
			return errors.New("the released binary is still running")
		}
		return nil
	})
	require.Error(t, node.WaitForExit())
	require.Regexp(t, expectedError+".*$", node.ReadLogTail())
}

func TestClusterVersion_newClusterStartsAtSupportedVersion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	status := cluster.Nodes[0].GetStatus()
	require.EqualValues(t, model.SupportedClusterVersion, status.ClusterVersion)
	require.EqualValues(t, model.SupportedClusterVersion, status.Nodes[0].SupportedVersion)
	cluster.KillAll()
	requireRefusal(t, cluster.Nodes[0], testcluster.LatestRelease, "has format version 4")
}

func TestClusterVersion_risesWithLastMemberAndExcludesRelease(t *testing.T) {
	t.Parallel()
	executable, cluster := testcluster.GetExecutable(t), startReleasedCluster(t)
	d := newDataSet(t, cluster)
	writeSmallPacks(d, "team")
	last := cluster.Nodes[3]
	for _, node := range cluster.Nodes[:3] {
		node.Command[0] = executable
		node.Restart()
		cluster.WaitUntilHealthy()
	}
	// Each release reports the traffic of its own nodes.
	for node, expectedCount := range map[*testcluster.Node]int{cluster.Nodes[0]: 3, last: 1} {
		testcluster.WaitUntil(t, func() error {
			var traffic api.Traffic
			err := node.TryCall(http.MethodGet, "/v1/cluster/traffic", nil, &traffic)
			if err == nil && len(traffic.Nodes) != expectedCount {
				return fmt.Errorf("node %s reports the traffic of %d nodes: expected %d", node.ID, len(traffic.Nodes), expectedCount)
			}
			return err
		})
	}
	last.Stop()
	testcluster.WaitUntil(t, func() error {
		require.EqualValues(t, model.ClusterVersion2, d.node.GetStatus().ClusterVersion)
		return d.node.TryCall(http.MethodDelete, "/v1/cluster/nodes/"+last.ID, nil, nil)
	})
	waitForSupportedVersion(cluster)

	const joinError = "the cluster is at version 4, but the release on node n3 supports only version 2"
	requireRefusal(t, last, testcluster.LatestRelease, joinError)
	last.RemoveData()
	requireRefusal(t, last, testcluster.LatestRelease, joinError)
	last.Command[0] = executable
	last.Start()
	last.WaitUntilReady()
	d.verify(cluster.Nodes...)
	last.Stop()
	requireRefusal(t, last, testcluster.LatestRelease, "has format version 4")
}
