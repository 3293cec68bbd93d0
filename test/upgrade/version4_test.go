package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

// startSingleShardCluster starts three nodes of release, each with a replica of the only shard. It returns that shard's owner too.
func startSingleShardCluster(t *testing.T, release string, flags ...string) (*dataSet, *testcluster.Node) {
	executable := testcluster.GetReleasedExecutable(t, release)
	d := newDataSet(t, testcluster.Start(t, testcluster.Options{
		ShardCount: 1, NodeFlags: append(flags, smallLogFlag), ConfigureNode: func(node *testcluster.Node) { node.Command[0] = executable },
	}))
	writeSmallPacks(d, "stored")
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

// waitForVersion4OnEveryNode also sets d.isAtVersion4.
func (d *dataSet) waitForVersion4OnEveryNode() {
	for _, node := range d.cluster.Nodes {
		testcluster.WaitUntil(d.t, func() error {
			const emptyMessage = "\x00\x00\x00\x01\x80" // A length, and a MessagePack map.
			return node.TryCall(http.MethodPost, "/v1/backup/list-revocations", emptyMessage, nil)
		})
	}
	d.isAtVersion4 = true
}

// listExpiryAuditRecords returns the log lines of all nodes that report the expiry of the repository name.
func (d *dataSet) listExpiryAuditRecords(name string) (records []string) {
	pattern := regexp.MustCompile(`method=EXPIRE path=/v1/repos/` + name + ` .*`)
	for _, node := range d.cluster.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(d.t, err)
		records = append(records, pattern.FindAllString(string(log), -1)...)
	}
	return records
}

func (d *dataSet) waitForExpiryAudit(name string) {
	testcluster.WaitUntil(d.t, func() error {
		if len(d.listExpiryAuditRecords(name)) == 0 {
			return fmt.Errorf("the expiry of %s has no audit record", name)
		}
		return nil
	})
}

// killBeforeExpiryAudit is killAfterCheckpoint after the expiry of a new repository name. An owner
// that runs this checkout is killed before it logs the audit record.
func killBeforeExpiryAudit(d *dataSet, name string) {
	directory := d.t.TempDir()
	holdPath := filepath.Join(directory, string(failpoint.ExpiryAudit))
	require.NoError(d.t, os.WriteFile(holdPath, nil, 0o600))
	commandPrefix := []string{"env", failpoint.DirectoryVariable + "=" + directory}
	d.cluster.KillAll()
	for _, node := range d.cluster.Nodes {
		node.Command = slices.Concat(commandPrefix, node.Command)
	}
	d.cluster.StartAll()
	d.cluster.WaitUntilBalanced()
	d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: name, TTLSeconds: 1}, nil)
	testcluster.WaitUntil(d.t, func() error {
		if _, err := os.Stat(holdPath + failpoint.ReachedSuffix); err != nil && len(d.listExpiryAuditRecords(name)) == 0 {
			return fmt.Errorf("repository %s has not expired: %w", name, err)
		}
		return nil
	})
	killAfterCheckpoint(d)
	for _, node := range d.cluster.Nodes {
		node.Command = node.Command[len(commandPrefix):]
	}
}

func TestUpgrade_version4FormatsWaitForTheLastReleasedNode(t *testing.T) {
	t.Parallel()
	for name, isOwnerReleased := range map[string]bool{"released follower": false, "released owner": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, released := startSingleShardCluster(t, testcluster.Version3Release)
			if !isOwnerReleased {
				released = d.listOtherNodes(released)[0]
			}
			writeRestrictedForks(d, "stored")
			d.node = d.listOtherNodes(released)[0]
			d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(released)...)
			for _, format := range writeVersion4Scenarios(d, "mixed") {
				require.NotContains(t, version4Formats, format)
			}

			// The release reads the logs, checkpoints and backup of the mixed cluster.
			d.restartWithExecutable(released.Command[0], d.cluster.Nodes...)
			require.EqualValues(t, model.ClusterVersion3, d.node.GetStatus().ClusterVersion)
			for _, restore := range d.laterRestores {
				restore()
			}
			d.verify(d.cluster.Nodes...)

			d.restartWithExecutable(testcluster.GetExecutable(t), d.cluster.Nodes...)
			d.waitForVersion4OnEveryNode()
			for _, repeatLanding := range d.laterLandings {
				repeatLanding()
			}
			require.Subset(t, writeVersion4Scenarios(d, "upgraded"), version4Formats)
			d.cluster.StartAll()
			d.cluster.WaitUntilBalanced()
			d.waitForExpiryAudit("upgraded/expired")
			require.LessOrEqual(t, len(d.listExpiryAuditRecords("mixed/expired")), 1)
			emptyNode(d.cluster, d.cluster.GetOwner("stored/small"))
			d.verify(d.cluster.Nodes...)
		})
	}
}

// writeVersion4Scenarios leaves the cluster stopped, and returns its stored formats.
func writeVersion4Scenarios(d *dataSet, namespace string) []string {
	for _, writeScenario := range version4Scenarios {
		writeScenario(d, namespace)
	}
	d.pushCommit(d.createRepository(namespace+"/extent-file", "sha1"), largePushBytes)
	d.verify(d.cluster.Nodes...)
	killBeforeExpiryAudit(d, namespace+"/expired")
	requireEqualCatalogRecords(d.t, d.cluster, namespace)
	return listStoredFormats(d.t, d.cluster)
}
