package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// The backup has the keys RO, AD and LM, which the previous release does not read.
func TestBackup_ofVersion5IsRestoredBeforeTheRise(t *testing.T) {
	t.Parallel()
	source, store := newDataSet(t, testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1})), t.TempDir()
	parent := source.createRepository("new/parent", "sha1")
	source.pushCommit(parent, smallPushBytes)
	source.forkRepository(parent, api.ForkRequest{Name: "new/fork", Landing: api.LandingMerge})
	source.node.CreateWithDefaults("new/unwritten")
	source.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "linear/app", Landing: api.LandingRebase}, nil)
	require.NoError(t, source.runBackupCommand("create", store))
	source.cluster.KillAll()

	d, owner := startSingleShardCluster(t, testcluster.PreviousRelease)
	released, followers := owner.Command[0], d.listOtherNodes(owner)
	d.node = followers[0]
	for namespace, releasedNode := range map[string]*testcluster.Node{"old-owner": owner, "old-follower": followers[1]} {
		releasedNode.Command[0] = released
		d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(releasedNode)...)
		require.NoError(t, d.runBackupCommand("restore", store, "new", "--as", namespace))
		d.node.Call(http.MethodGet, "/v1/repos/"+namespace+"/unwritten", nil, nil)
		for name, stored := range source.repositories {
			restored := *stored
			restored.Name, restored.Token = strings.Replace(name, "new", namespace, 1), d.cluster.AdminToken
			d.repositories[restored.Name] = &restored
		}
		require.ErrorContains(t, d.runBackupCommand("restore", store, "linear"), "cluster version 5", namespace)
		require.Equal(t, http.StatusNotFound, d.node.Send(http.MethodGet, "/v1/repos/linear/app", nil).StatusCode)
		restricted := api.TokenRequest{Namespace: namespace, Access: api.AccessPush, PushRefs: []string{}}
		require.ErrorContains(t, d.node.TryCall(http.MethodPost, "/v1/tokens", restricted, nil), "push_refs requires cluster version 5")
		for _, input := range []api.TokenRequest{
			{Access: api.AccessMonitor},
			{Namespace: namespace, Access: api.AccessRead, ReadNamespaces: []string{"other"}},
			{Namespace: namespace, Access: api.AccessPush, PushRepos: []string{"other/app"}},
			{Repo: "other/app", Access: api.AccessWrite, MaxForks: new(int64(1))},
		} {
			require.ErrorContains(t, d.node.TryCall(http.MethodPost, "/v1/tokens", input, nil), "requires cluster version 5")
		}
		withRefs := api.ForkRequest{Name: "other/fork", Refs: map[string]string{"refs/heads/main": strings.Repeat("1", 40)}}
		require.ErrorContains(t, d.node.TryCall(http.MethodPost, "/v1/repos/other/app/forks", withRefs, nil), "refs requires cluster version 5")
		killAfterCheckpoint(d)
		requireEqualCatalogRecords(t, d.cluster, namespace)
	}
	d.restartWithExecutable(released, d.cluster.Nodes...)
	d.verify(d.cluster.Nodes...)

	restartWithCurrentBinary(d)
	require.NoError(t, d.runBackupCommand("restore", store, "linear"))
	var linear api.Repository
	d.node.Call(http.MethodGet, "/v1/repos/linear/app", nil, &linear)
	require.Equal(t, api.LandingRebase, linear.Landing)
}

// The previous release would drop the setting landing, and collect the LFS objects as garbage.
func TestBackup_withFeaturesOfVersion5IsNotRestoredThroughThePreviousRelease(t *testing.T) {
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

	d := startRelease(t, testcluster.PreviousRelease, testcluster.Options{NodeCount: 1, ShardCount: 1})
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
