package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// requireRefusal starts executable as node, and expects it to exit with expectedError.
func requireRefusal(t *testing.T, node *testcluster.Node, executable, expectedError string) {
	t.Helper()
	node.Command[0] = executable
	node.Start()
	testcluster.WaitUntil(t, func() error {
		if node.IsRunning() {
			return errors.New("the node is still running")
		}
		return nil
	})
	require.Error(t, node.WaitForExit())
	require.Regexp(t, expectedError+".*$", node.ReadLogTail())
}

func readDataDirectory(t *testing.T, node *testcluster.Node) map[string]string {
	contents := map[string]string{}
	for path := range node.ListFiles("") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents[path] = string(content)
	}
	return contents
}

// requireHarmlessRefusal upgrades node alone, with its data and without. The cluster must keep its
// version and serve, and node must return to its release.
func requireHarmlessRefusal(d *dataSet, node *testcluster.Node, expectedError string) {
	released, current := node.Command[0], testcluster.GetExecutable(d.t)
	d.node = d.listOtherNodes(node)[0]
	node.Kill()
	expectedContents, copied := readDataDirectory(d.t, node), node.CopyData()
	requireRefusal(d.t, node, current, expectedError)
	require.Equal(d.t, expectedContents, readDataDirectory(d.t, node))
	node.RemoveData()
	requireRefusal(d.t, node, current, expectedError)
	node.RestoreData(copied)

	node.Command[0] = released
	node.Start()
	node.WaitUntilReady()
	writeSHA256(d, "after-refusal")
	d.verify(node)
	if d.version > model.ClusterVersion1 { // The first release does not report its version.
		require.EqualValues(d.t, d.version, d.node.GetStatus().ClusterVersion)
	}
}

func TestClusterVersion_newClusterStartsAtSupportedVersion(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	status := cluster.Nodes[0].GetStatus()
	require.EqualValues(t, model.SupportedClusterVersion, status.ClusterVersion)
	require.EqualValues(t, model.SupportedClusterVersion, status.Nodes[0].SupportedVersion)
	cluster.KillAll()
	requireRefusal(t, cluster.Nodes[0], testcluster.GetReleasedExecutable(t, testcluster.PreviousRelease), "has format version 6")
}

func TestClusterVersion_risesWithLastMemberAndExcludesRelease(t *testing.T) {
	t.Parallel()
	d := startClusterOfRelease(t, testcluster.PreviousRelease)
	writeSmallPacks(d, "team")
	last := d.cluster.Nodes[3]
	released, current := last.Command[0], testcluster.GetExecutable(t)
	d.restartWithExecutable(current, d.listOtherNodes(last)...)
	last.Stop()
	testcluster.WaitUntil(t, func() error {
		require.EqualValues(t, model.MinClusterVersion, d.node.GetStatus().ClusterVersion)
		return d.node.TryCall(http.MethodDelete, "/v1/cluster/nodes/"+last.ID, nil, nil)
	})
	d.waitForVersion(model.SupportedClusterVersion)

	const joinError = "the cluster is at version 6, but the release on node n3 supports only version 5"
	requireRefusal(t, last, released, joinError)
	last.RemoveData()
	requireRefusal(t, last, released, joinError)
	last.Command[0] = current
	last.Start()
	last.WaitUntilReady()
	d.verify(d.cluster.Nodes...)
	last.Stop()
	requireRefusal(t, last, released, "has format version 6")
}

func TestEarlyNode_exitsUnchangedBesideAnOlderRelease(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testcluster.Version1Release, testcluster.Version2Release, testcluster.Version3Release, testcluster.Version4Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			d, owner := startSingleShardCluster(t, release)
			requireHarmlessRefusal(d, owner, fmt.Sprintf("supports only cluster version %d, .*; stop every node", d.version))
		})
	}
}

// The member that is down keeps the previous release from raising the cluster version.
func TestEarlyNode_exitsUnchangedUntilThePreviousReleaseHasRaisedTheVersion(t *testing.T) {
	t.Parallel()
	d := startClusterOfRelease(t, testcluster.Version4Release)
	writeSmallPacks(d, "stored")
	early, last := d.cluster.Nodes[1], d.cluster.Nodes[3]
	previous := testcluster.GetReleasedExecutable(t, testcluster.PreviousRelease)
	d.restartWithExecutable(previous, d.listOtherNodes(last)...)
	// It is drained, because a replica that restarts waits for the other voters.
	d.node.Call(http.MethodPost, "/v1/cluster/nodes/"+last.ID+"/drain", nil, nil)
	d.cluster.WaitForStatus(func(status *api.Cluster) bool {
		return status.Nodes[last.Index].ReplicaCount == 0 && status.Recovery.Balanced
	})
	last.Stop()
	requireHarmlessRefusal(d, early, "runs at cluster version 4, .*; finish the upgrade")

	last.Command[0] = previous
	last.Start()
	d.waitForVersion(model.MinClusterVersion)
	early.Command[0] = testcluster.GetExecutable(t)
	early.Restart()
	early.WaitUntilReady()
	d.verify(early)
}

// The other nodes are down when the early one starts, so it cannot detect them.
func TestEarlyNode_staysApartFromOlderNodesThatStartLater(t *testing.T) {
	t.Parallel()
	d, early := startSingleShardCluster(t, testcluster.Version4Release)
	others := d.listOtherNodes(early)
	d.cluster.KillAll()
	early.Command[0] = testcluster.GetExecutable(t)
	waitForLog := func(node *testcluster.Node, expected string) {
		testcluster.WaitUntil(t, func() error {
			if !strings.Contains(node.ReadLogTail(), expected) {
				return fmt.Errorf("the log of node %s lacks %q", node.ID, expected)
			}
			return nil
		})
	}
	early.Start()
	waitForLog(early, "cluster_version=5")
	for _, node := range others {
		node.Start()
	}
	waitForLog(early, "the peer supports only cluster version 4, but this node is at version 5; stop and upgrade the peer")
	require.Equal(t, http.StatusServiceUnavailable, early.Send(http.MethodGet, "/readyz", nil).StatusCode)
	for _, node := range others { // After a full outage they wait for every voter.
		waitForLog(node, "supports only version 4; upgrade that node")
		require.True(t, node.IsRunning())
	}

	restartWithCurrentBinary(d)
	d.verify(d.cluster.Nodes...)
}
