package upgrade

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// scenario sends the requests that a change of format affects. It names its repositories
// namespace/NAME, and may fork "stored/small". Its repositories, dataSet.recordResponse and
// dataSet.checks are verified after every later step. dataSet.version tells which behavior to expect.
type scenario func(d *dataSet, namespace string)

// runScenarios takes a cluster of three nodes and one shard through an upgrade from the previous
// release, and calls scenarios at each step, with these namespaces:
//
//   - "released": every node runs the previous release.
//   - "old-owner": only the owner does, and d.node is an upgraded gateway.
//   - "old-follower": only one follower does, and d.node is the other follower.
//   - "upgraded": after a rollback of all nodes and a second upgrade, at the new cluster version.
//
// After each step the replicas must agree on the catalog records, and before the rise none may store a format
// of the new version. It returns a running cluster.
func runScenarios(t *testing.T, scenarios ...scenario) *dataSet {
	d, owner := startSingleShardCluster(t, testcluster.PreviousRelease)
	released, current := owner.Command[0], testcluster.GetExecutable(t)
	followers := d.listOtherNodes(owner)
	d.node = followers[0]
	// runStep leaves the cluster stopped.
	runStep := func(namespace string) {
		for _, writeScenario := range scenarios {
			writeScenario(d, namespace)
		}
		d.verify(d.cluster.Nodes...)
		killAfterCheckpoint(d)
		requireEqualCatalogRecords(t, d.cluster, namespace)
		if d.version < model.ClusterVersion6 {
			for _, format := range listStoredFormats(t, d.cluster) {
				require.NotContains(t, version6Formats, format, namespace)
			}
		}
	}
	for _, writeScenario := range scenarios {
		writeScenario(d, "released")
	}
	for _, step := range []struct {
		namespace    string
		releasedNode *testcluster.Node
	}{{"old-owner", owner}, {"old-follower", followers[1]}} {
		step.releasedNode.Command[0] = released
		d.restartWithExecutable(current, d.listOtherNodes(step.releasedNode)...)
		require.Equal(t, owner, d.cluster.GetOwner("stored/small"))
		runStep(step.namespace)
	}

	d.restartWithExecutable(released, d.cluster.Nodes...)
	require.EqualValues(t, model.MinClusterVersion, d.node.GetStatus().ClusterVersion)
	d.verify(d.cluster.Nodes...)

	restartWithCurrentBinary(d)
	d.restoreBackups()
	runStep("upgraded")
	d.cluster.StartAll()
	d.cluster.WaitUntilBalanced()
	emptyNode(d.cluster, owner)
	d.verify(d.cluster.Nodes...)
	return d
}

// startSingleShardCluster starts three nodes of release, each with a replica of the only shard, and
// writes "stored/small". It returns that shard's owner too.
func startSingleShardCluster(t *testing.T, release string, flags ...string) (*dataSet, *testcluster.Node) {
	d := startRelease(t, release, testcluster.Options{ShardCount: 1, NodeFlags: flags})
	writeSmallPacks(d, "stored")
	d.cluster.WaitUntilBalanced()
	return d, d.cluster.GetOwner("stored/small")
}

func (d *dataSet) listOtherNodes(excluded ...*testcluster.Node) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(d.cluster.Nodes), func(node *testcluster.Node) bool { return slices.Contains(excluded, node) })
}

// restartWithExecutable kills the cluster and starts it again, with executable on nodes.
func (d *dataSet) restartWithExecutable(executable string, nodes ...*testcluster.Node) {
	d.cluster.KillAll()
	for _, node := range nodes {
		node.Command[0] = executable
	}
	d.cluster.StartAll()
	d.cluster.WaitUntilBalanced()
}

// restartWithCurrentBinary kills the cluster, upgrades every node, and waits for the new cluster version.
func restartWithCurrentBinary(d *dataSet) {
	d.restartWithExecutable(testcluster.GetExecutable(d.t), d.cluster.Nodes...)
	d.waitForVersion(model.SupportedClusterVersion)
}

func TestScenarios_ofVersions4And5(t *testing.T) {
	t.Parallel()
	d := runScenarios(t, append(slices.Clone(version4Scenarios), writeVersion5Formats)...)
	d.cluster.KillAll()
	require.Subset(t, listStoredFormats(t, d.cluster), version5Formats)
}
