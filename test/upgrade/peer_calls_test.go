package upgrade

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/bench/stockgit"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// Only a busy leader marks appends as deferred, and never beside 679e562.
func TestUpgrade_followersOfTheOtherReleaseStoreTheAppendsOfABusyLeader(t *testing.T) {
	t.Parallel()
	runForRollingReleases(t, func(t *testing.T, release string, _ model.ClusterVersion) {
		t.Run("released followers", func(t *testing.T) {
			d, owner := startSingleShardCluster(t, release)
			d.restartWithExecutable(testcluster.GetExecutable(t), owner)
			checkConcurrentCreations(d, owner)
		})
		t.Run("released owner", func(t *testing.T) {
			d, owner := startSingleShardCluster(t, release)
			d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(owner)...)
			checkConcurrentCreations(d, owner)
		})
	})
}

// checkConcurrentCreations kills owner, and requires that the followers list what it has acknowledged.
func checkConcurrentCreations(d *dataSet, owner *testcluster.Node) {
	const writerCount, repositoryCount = 32, 800
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for number := range repositoryCount {
		writers.Go(func() error {
			return owner.TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: fmt.Sprint("busy/", number)}, nil)
		})
	}
	require.NoError(d.t, writers.Wait())
	owner.Kill()
	var list api.RepositoryList
	testcluster.WaitUntil(d.t, func() error {
		return d.cluster.GetRunningNode().TryCall(http.MethodGet, "/v1/repos?limit=1000&namespace=busy", nil, &list)
	})
	require.Len(d.t, list.Repos, repositoryCount)
}

// The search for an old blob asks another node for a cached walk with method 163, which 679e562 does not serve.
func TestUpgrade_restrictedForkSearchesItsHistoryBesideReleasedNodes(t *testing.T) {
	t.Parallel()
	runForRollingReleases(t, func(t *testing.T, release string, _ model.ClusterVersion) {
		// A hash of the parent's pack selects the node, which is the owner itself for a third of the parents.
		const parentCount, commitCount = 6, 2000
		d, owner := startSingleShardCluster(t, release)
		d.restartWithExecutable(testcluster.GetExecutable(t), owner)
		for index := range parentCount {
			parent := d.createRepository(fmt.Sprint("team/history-", index), "sha1")
			var stream strings.Builder
			for number := range commitCount {
				fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter Test <test@example.com> %d +0000\ndata 0\nM 100644 inline file\ndata <<END\n%[1]d %d\nEND\n", number+1, index)
			}
			_, err := stockgit.Run(parent.Directory, strings.NewReader(stream.String()), "fast-import", "--quiet")
			require.NoError(t, err)
			d.pushRefs(parent)
			fork := d.forkRepository(parent, api.ForkRequest{Name: parent.Name + "-fork", Commit: parent.RunGit("rev-parse", "main~")})
			reader, remote := testcluster.NewWorkTree(t), owner.GetRemote(fork.Name)
			reader.RunGit("fetch", remote, parent.RunGit("rev-parse", fmt.Sprintf("main~%d:file", commitCount-1)))
			_, err = reader.TryGit("fetch", remote, parent.RunGit("rev-parse", "main:file"))
			require.ErrorContains(t, err, "not our ref")
		}
	})
}

// Method 43 shortens the retention of unused cache files on every node to a minute.
func TestUpgrade_pruneOfReleasedDataExpiresTheCacheFilesOfOtherNodes(t *testing.T) {
	t.Parallel()
	const defaultRetention = 3 * time.Minute
	d := newDataSet(t, startReleasedCluster(t))
	target := d.createRepository("team/pruned", "sha1")
	d.pushCommit(target, smallPushBytes)
	d.pushCommit(target, 2*largePushBytes)
	d.restartWithExecutable(testcluster.GetExecutable(t), d.cluster.Nodes...)
	d.waitForVersion4OnEveryNode()

	start, cacheFiles := time.Now(), map[string]int64{}
	for _, node := range d.cluster.Nodes {
		if node != d.cluster.GetOwner(target.Name) {
			d.verify(node)
			maps.Copy(cacheFiles, node.ListFiles("cache"))
		}
	}
	require.NotEmpty(t, cacheFiles)
	d.rewindMain(target)
	d.pruneNow(target)
	for path := range cacheFiles {
		require.Eventually(t, func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		}, defaultRetention-time.Since(start), 100*time.Millisecond, "%s was not removed before the default retention ended", path)
	}
}

// A fork that absorbs its purged ancestors asks with method 158 which old commits the recent ones had named again.
func TestUpgrade_forkKeepsTheCommitThatItsPurgedParentNamedAgain(t *testing.T) {
	t.Parallel()
	for name, upgradesAllNodes := range map[string]bool{"mixed cluster": false, "cluster version 4": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const retention = 20 * time.Second
			d, owner := startSingleShardCluster(t, testcluster.Version3Release, "--unreachable-retention="+retention.String())
			root := d.createRepository("team/root", "sha1")
			d.pushCommit(root, smallPushBytes)
			expired := d.pushCommit(root, rowPushBytes)
			d.rewindMain(root)
			renewed := d.pushCommit(root, rowPushBytes)
			d.rewindMain(root)
			parent := d.forkRepository(root, api.ForkRequest{Name: "team/parent"})
			time.Sleep(retention)
			renewalTime := time.Now()
			refPath := "/v1/repos/" + parent.Name + "/refs/heads/topic"
			d.node.Call(http.MethodPut, refPath, api.RefRequest{Target: renewed}, nil)
			d.node.Call(http.MethodDelete, refPath+"?expected_id="+renewed, nil, nil)
			fork := d.forkRepository(parent, api.ForkRequest{Name: "team/fork"})
			if upgradesAllNodes {
				d.restartWithExecutable(testcluster.GetExecutable(t), d.cluster.Nodes...)
				d.waitForVersion4OnEveryNode()
			} else {
				d.restartWithExecutable(testcluster.GetExecutable(t), owner)
			}

			// An expiry proves that the owner has read the clocks of a quorum since the restart.
			d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/expired", TTLSeconds: 1}, nil)
			d.waitForExpiryAudit("team/expired")
			const collectionMetric = `gitfleet_shard_garbage_collections_total{result="ok"}`
			for _, purged := range []*repository{root, parent} {
				previousCount := d.cluster.SumMetric(collectionMetric)
				d.node.Call(http.MethodDelete, "/v1/repos/"+purged.Name+"?purge=true", nil, nil)
				testcluster.WaitUntil(t, func() error {
					if d.cluster.SumMetric(collectionMetric) == previousCount {
						return fmt.Errorf("no collection has followed the purge of %s", purged.Name)
					}
					return nil
				})
			}
			readStatus := func(commit string) int {
				return d.node.Send(http.MethodGet, "/v1/repos/"+fork.Name+"/commits/"+commit, nil).StatusCode
			}
			keptCommits := []string{renewed}
			if d.isAtVersion4 {
				testcluster.WaitUntil(t, func() error {
					if statusCode := readStatus(expired); statusCode != http.StatusNotFound {
						return fmt.Errorf("commit %s has the status %d, expected 404", expired, statusCode)
					}
					return nil
				})
			} else {
				keptCommits = append(keptCommits, expired) // The owner cannot ask which one was named again.
			}
			for _, commit := range keptCommits {
				if statusCode := readStatus(commit); statusCode != http.StatusOK {
					require.Greater(t, time.Since(renewalTime), retention, "commit %s has the status %d within the retention", commit, statusCode)
				}
			}
		})
	}
}
