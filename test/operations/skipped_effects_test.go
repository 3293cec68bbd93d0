package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func startSkippedEffects(t *testing.T) (d *dataLoss, parent api.Repository) {
	d = startDataLossWith(t, testcluster.GetExecutable(t), "--checkpoint-bytes=1MiB")
	parent = d.gateway.CreateRepository(findName("parent", d.rolledBackShard, lossShardCount))
	d.pushCommit(parent.Name, largeFileBytes)
	return d, parent
}

// skipWrites runs write, and then a forced recovery whose survivor has those writes in the database of parent, but not in its log.
func (d *dataLoss) skipWrites(parent *api.Repository, write func()) {
	filler := d.createRepository("filler", d.rolledBackShard)
	d.waitForStoredTips(filler, map[*api.Repository]string{parent: d.commitFiles(parent.Name, 1, 100)})
	d.survivor.Restart()
	d.WaitUntilHealthy()
	d.survivor.Kill()
	earlier := d.survivor.CopyData()
	d.survivor.Start()
	d.WaitUntilHealthy()

	write()
	d.commitFiles(parent.Name, housekeeping.RecentVersionCount, 100)
	tip := d.commitFiles(parent.Name, 1, 2*model.MaxInlinePackBytes)
	d.waitForStoredTips(filler, map[*api.Repository]string{parent: tip})
	d.WaitUntilHealthy()
	for _, node := range append([]*testcluster.Node{d.survivor}, d.lost...) {
		node.Kill()
	}
	d.startWithEarlierLog(earlier, nil)
	require.Empty(d.t, d.recoverAllShards().UnreadableRepositories)
	d.verifyClone(parent.Name, tip)
	d.waitForLogLine("has advanced a repository")
}

// The catalog publishes the files of the skipped effects only for the newest version, so it drops them with the parent.
func TestForceRecover_refusesWritesToAForkWhoseFilesNoPinKeeps(t *testing.T) {
	d, parent := startSkippedEffects(t)
	var keptFork, lostFork string
	d.skipWrites(&parent, func() {
		d.commitFiles(parent.Name, 1, 100)
		keptFork = d.forkRepository(parent.Name, "kept", d.intactShard)
		d.commitFiles(parent.Name, 1, largeFileBytes)
		lostFork = d.forkRepository(parent.Name, "lost", d.intactShard)
	})
	d.verifyClone(keptFork, d.pushCommit(keptFork, 100))
	_, err := d.tree.TryGit("push", "--force", d.gateway.GetRemote(lostFork), "main")
	require.ErrorContains(t, err, "409")
}

func TestForceRecover_knownIssueForgetsASkippedPrune(t *testing.T) {
	d, parent := startSkippedEffects(t)
	d.forkRepository(parent.Name, "fork", d.intactShard)
	countRetainingForks := func() int {
		var result api.GarbageCollection
		d.gateway.Call(http.MethodPost, "/v1/repos/"+parent.Name+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, &result)
		return result.RetainingForks
	}
	d.skipWrites(&parent, func() {
		d.pushCommit(parent.Name, 100)
		require.Equal(t, 1, countRetainingForks())
	})
	forkCount := countRetainingForks()
	knownbug.ExpectFailure(t, "retaining_forks omits the forks of a prune that a forced recovery has skipped", func(t require.TestingT) {
		require.Equal(t, 1, forkCount)
	})
}
