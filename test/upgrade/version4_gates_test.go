package upgrade

import (
	"bytes"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/api"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/shard/catalog"
	"gitfleet/test/testcluster"
)

// startMixedCluster returns a cluster of one shard in which one follower runs Version3Release, and that executable.
func startMixedCluster(t *testing.T) (*dataSet, string) {
	d, owner := startSingleShardCluster(t, testcluster.Version3Release)
	released := d.listOtherNodes(owner)[0]
	d.node = owner
	d.restartWithExecutable(testcluster.GetExecutable(t), d.listOtherNodes(released)...)
	return d, released.Command[0]
}

// The backup has the keys RI, SP and CS. The last makes the restore send CopySources.
func TestUpgrade_backupOfVersion4IsRestoredBeforeTheRise(t *testing.T) {
	t.Parallel()
	source, store := newDataSet(t, testcluster.Start(t, testcluster.Options{NodeCount: 1, ShardCount: 1})), t.TempDir()
	source.waitForVersion4OnEveryNode()
	writeSmallPacks(source, "stored")
	writeCollectedGap(source, "stored")
	parent := source.forkRepository(source.repositories["stored/empty"], api.ForkRequest{Name: "stored/parent"})
	source.pushCommit(parent, smallPushBytes)
	source.forkRepository(parent, api.ForkRequest{Name: "stored/without-layer-of-root"})
	source.node.WithToken(parent.Token).Call(http.MethodPost, "/v1/repos/stored/parent/forks", api.ForkRequest{Name: "stored/protected", DenyForcePush: true}, nil)
	source.node.Call(http.MethodPatch, "/v1/repos/stored/protected", api.UpdateRequest{ReadOnly: new(true)}, nil)
	require.NoError(t, source.runBackupCommand("create", store))
	source.cluster.KillAll()

	d, releasedExecutable := startMixedCluster(t)
	require.NoError(t, d.runBackupCommand("restore", store, "stored", "--as", "restored"))
	for name, restored := range source.repositories {
		restored.Name, restored.Token = strings.Replace(name, "stored/", "restored/", 1), d.cluster.AdminToken
		d.repositories[restored.Name] = restored
	}
	killAfterCheckpoint(d)
	requireEqualCatalogRecords(t, d.cluster, "restored/")
	for _, format := range listStoredFormats(t, d.cluster) {
		require.NotContains(t, version4Formats, format)
	}
	d.restartWithExecutable(releasedExecutable, d.cluster.Nodes...)
	d.verify(d.cluster.Nodes...)
}

// pushLargeResults makes three pushes whose results have about 750 KiB each. It then stops the cluster, and returns
// the number of nodes whose row a marks a dropped result.
func pushLargeResults(d *dataSet, prefix string) (markingNodeCount int) {
	const rejectedRefCount = 3000
	target := d.repositories["stored/small"]
	deletion := target.RunGit("rev-parse", "main") + " " + strings.Repeat("0", 40) + " "
	for pushIndex := range 3 {
		deletedRef := fmt.Sprint("refs/heads/", prefix, pushIndex)
		target.RunGit("push", d.node.GetRemote(target.Name), "main:"+deletedRef)
		body := pktline.AppendLine(nil, deletion, deletedRef, "\x00report-status")
		for index := range rejectedRefCount {
			body = pktline.AppendLine(body, deletion, fmt.Sprintf("refs/%0190d", index))
		}
		report := d.node.Send(http.MethodPost, "/"+target.Name+".git/git-receive-pack", string(pktline.AppendFlush(body))).Body
		require.Equal(d.t, rejectedRefCount, bytes.Count(report, []byte("ng refs/")), "%.200s", report)
	}
	killAfterCheckpoint(d)
	// A ResultSize is followed by the field Aborted.
	marker := msgp.AppendBool(msgp.AppendUint32(nil, math.MaxUint32), false)
	for _, node := range d.cluster.Nodes {
		visitCatalogs(d.t, node, func(rows catalog.Store) {
			if bytes.Contains(msgp.Locate("r", rows.Get("a")), marker) {
				markingNodeCount++
			}
		})
	}
	return markingNodeCount
}

func TestUpgrade_attemptResultsAreDroppedOnlyAfterTheRise(t *testing.T) {
	t.Parallel()
	d, _ := startMixedCluster(t)
	require.Zero(t, pushLargeResults(d, "mixed"))
	d.restartWithExecutable(testcluster.GetExecutable(t), d.cluster.Nodes...)
	d.waitForVersion4OnEveryNode()
	require.Equal(t, len(d.cluster.Nodes), pushLargeResults(d, "upgraded"))
	d.restartWithExecutable(testcluster.GetExecutable(t), d.cluster.Nodes...)
	d.pushCommit(d.repositories["stored/small"], smallPushBytes)
	d.verify(d.cluster.Nodes...)
}
