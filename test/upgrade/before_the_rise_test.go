package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// An operator replaces the backup command, backs up, upgrades, and then returns to the previous release with empty disks.
func TestBackup_isRestoredOnlyAtTheClusterVersionOfItsSourceOrAbove(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testcluster.Version4Release, testcluster.Version5Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			source, earlierStore, laterStore := startSingleNode(t, release), t.TempDir(), t.TempDir()
			releasedExecutable, app := source.node.Command[0], source.createRepository("team/app", "sha1")
			source.pushCommit(app, largePushBytes)
			source.node.Command[0] = testcluster.GetExecutable(t) // It selects the command line. The node keeps running.
			require.NoError(t, source.runBackupCommand("create", earlierStore))
			restartWithCurrentBinary(source)
			require.NoError(t, source.runBackupCommand("create", laterStore))
			source.cluster.KillAll()

			target := startSingleNode(t, release)
			target.node.Command[0] = releasedExecutable
			require.ErrorContains(t, target.runBackupCommand("restore", earlierStore), "use the release that wrote it")
			target.node.Command[0] = testcluster.GetExecutable(t)
			require.ErrorContains(t, target.runBackupCommand("restore", laterStore), fmt.Sprint("requires cluster version ", model.SupportedClusterVersion))
			require.Equal(t, http.StatusNotFound, target.node.Send(http.MethodGet, "/v1/repos/team/app", nil).StatusCode)
			require.NoError(t, target.runBackupCommand("restore", earlierStore))
			app.Token = target.cluster.AdminToken
			target.verifyRepository(app, target.node)
		})
	}
}

// An earlier command would drop the fields of a record that it does not know.
func TestBackup_commandOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	d, store := startSingleNode(t, testcluster.Version3Release), t.TempDir()
	d.node.CreateRepository("team/app")
	require.NoError(t, d.runBackupCommand("create", store))
	restartWithCurrentBinary(d)
	for _, release := range []string{testcluster.Version3Release, testcluster.Version4Release, testcluster.Version5Release} {
		d.node.Command[0] = testcluster.GetReleasedExecutable(t, release)
		require.ErrorContains(t, d.runBackupCommand("create", t.TempDir()), "replace its binary")
		require.ErrorContains(t, d.runBackupCommand("restore", store, "team", "--as", "copy"), "replace its binary")
	}
}

// A node that was no voter at the crash only delays the rise, and returns with a directory of the old version.
// The shards wait for one that was a voter, until it is removed.
func TestUpgrade_afterACrashWithANodeThatStaysDown(t *testing.T) {
	t.Parallel()
	for release := range releaseVersions {
		for name, isVoter := range map[string]bool{"voter": true, "demoted": false} {
			if !isVoter && release == testcluster.Version1Release {
				continue // That release demotes no voter.
			}
			t.Run(release+"/"+name, func(t *testing.T) {
				t.Parallel()
				checkUpgradeWithAbsentNode(startRelease(t, release, testcluster.Options{ShardCount: 1}), isVoter)
			})
		}
	}
}

func checkUpgradeWithAbsentNode(d *dataSet, isVoter bool) {
	app, absent := d.createRepository("team/app", "sha1"), d.cluster.Nodes[2]
	d.pushCommit(app, largePushBytes)
	d.cluster.WaitUntilHealthy()
	if !isVoter {
		absent.Stop()
		d.cluster.WaitForStatus(func(status *api.Cluster) bool {
			return len(status.UnhealthyShards) == 2 && len(status.UnhealthyShards[0].Voters) == 2 && len(status.UnhealthyShards[1].Voters) == 2
		})
		d.pushCommit(app, largePushBytes)
	}
	d.cluster.KillAll()
	for _, node := range d.cluster.Nodes {
		installCurrentBinary(node, testcluster.GetExecutable(d.t))
	}
	running := d.listOtherNodes(absent)
	for _, node := range running {
		node.Start()
	}
	if isVoter {
		testcluster.WaitUntil(d.t, func() error {
			return d.node.TryCall(http.MethodDelete, "/v1/cluster/nodes/"+absent.ID+"?accept_data_loss=true", nil, nil)
		})
	}
	for _, node := range running {
		node.WaitUntilReady()
	}
	d.verify(running...)
	d.pushCommit(d.forkRepository(app, api.ForkRequest{Name: "team/fork"}), largePushBytes)
	if isVoter {
		absent.RemoveData()
	} else {
		require.EqualValues(d.t, model.MinClusterVersion, d.node.GetStatus().ClusterVersion)
	}

	absent.Start()
	absent.WaitUntilReady()
	d.waitForVersion(model.SupportedClusterVersion)
	d.waitForVerifiedFiles()
	running[1].Stop()
	d.verify(absent)
}
