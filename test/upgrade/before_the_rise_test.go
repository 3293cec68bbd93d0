package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// Release 0.4 would drop the setting landing, and collect the LFS objects as garbage.
func TestBackup_withFeaturesOfVersion5IsNotRestoredThroughVersion4(t *testing.T) {
	t.Parallel()
	source := newDataSet(t, testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1}))
	plainStore, store, content := t.TempDir(), t.TempDir(), []byte("content")
	pointer := testcluster.NewLFSPointer(content)
	source.node.CreateRepository("plain/app")
	require.NoError(t, source.runBackupCommand("create", plainStore))
	source.node.CreateRepository("team/models")
	require.NoError(t, source.node.TryUploadLFSObject("team/models", pointer, content))
	source.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/linear", Landing: api.LandingRebase}, nil)
	require.NoError(t, source.runBackupCommand("create", store))
	source.cluster.KillAll()

	d := startRelease(t, testcluster.Version4Release, testcluster.Options{NodeCount: 1, ShardCount: 1})
	require.NoError(t, d.runBackupCommand("restore", plainStore))
	require.ErrorContains(t, d.runBackupCommand("restore", store), "format version 2")
	d.node.Command[0] = testcluster.GetExecutable(t) // It selects the command line. The node keeps running.
	require.NoError(t, d.runBackupCommand("restore", store, "plain", "--as", "copy"))
	for _, name := range []string{"team/models", "team/linear"} {
		require.ErrorContains(t, d.runBackupCommand("restore", store, name), "requires cluster version 5")
		require.Equal(t, http.StatusNotFound, d.node.Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
	}

	restartWithCurrentBinary(d)
	require.NoError(t, d.runBackupCommand("restore", store, "team"))
	downloaded, err := d.node.TryDownloadLFSObject("team/models", pointer)
	require.NoError(t, err)
	require.Equal(t, content, downloaded)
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
