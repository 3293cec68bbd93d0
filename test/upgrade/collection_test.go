package upgrade

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// Method 43 shortens the retention of unused cache files on every node to a minute.
func TestUpgrade_pruneOfReleasedDataExpiresTheCacheFilesOfOtherNodes(t *testing.T) {
	t.Parallel()
	const defaultRetention = 3 * time.Minute
	d := startClusterOfRelease(t, testcluster.Version2Release)
	target := d.createRepository("team/pruned", "sha1")
	d.pushCommit(target, smallPushBytes)
	d.pushCommit(target, 2*largePushBytes)
	restartWithCurrentBinary(d)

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
	const retention = 20 * time.Second
	d, _ := startSingleShardCluster(t, testcluster.Version3Release, "--unreachable-retention="+retention.String())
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
	restartWithCurrentBinary(d)

	// An expiry proves that the owner has read the clocks of a quorum since the restart.
	d.node.Call(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/expired", TTLSeconds: 1}, nil)
	testcluster.WaitUntil(t, func() error {
		for _, node := range d.cluster.Nodes {
			if strings.Contains(node.ReadLogTail(), "method=EXPIRE path=/v1/repos/team/expired ") {
				return nil
			}
		}
		return errors.New("the expiry of team/expired has no audit record")
	})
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
	testcluster.WaitUntil(t, func() error {
		if statusCode := readStatus(expired); statusCode != http.StatusNotFound {
			return fmt.Errorf("commit %s has the status %d, expected 404", expired, statusCode)
		}
		return nil
	})
	if statusCode := readStatus(renewed); statusCode != http.StatusOK {
		require.Greater(t, time.Since(renewalTime), retention, "commit %s has the status %d within the retention", renewed, statusCode)
	}
}
