package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/worker/repodb"
	"gitfleet/test/testcluster"
)

// interruptSnapshot kills every node while the survivor catches up. It has then copied the tip of a repository, and has earlierTip in its log.
func interruptSnapshot(t *testing.T) (d *dataLoss, name, earlierTip, copiedTip string) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}, ConfigureNode: func(node *testcluster.Node) {
		require.NoError(t, os.MkdirAll(getFailpointPath(node, ""), 0o700))
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+getFailpointPath(node, ""))
	}})
	survivor := c.Nodes[0]
	d = &dataLoss{Cluster: c, t: t, survivor: survivor, gateway: c.Nodes[1], lost: c.Nodes[1:], tree: testcluster.NewWorkTree(t)}
	filler, repository := d.gateway.CreateRepository("filler/app").Name, d.gateway.CreateRepository("team/app")
	d.pushCommit(repository.Name, 100)
	earlierTip = d.commitFiles(repository.Name, 1, 100)
	d.waitForStoredTips(filler, map[*api.Repository]string{&repository: earlierTip})
	survivor.Stop()

	copiedTip = d.commitFiles(repository.Name, 2, 100)
	for _, d.survivor = range d.lost {
		d.waitForStoredTips(filler, map[*api.Repository]string{&repository: copiedTip})
	}
	d.commitFiles(filler, 60, 200<<10) // The leader truncates its log.
	d.survivor = survivor

	holdPath := getFailpointPath(survivor, failpoint.DatabaseBatchSync)
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	survivor.Start()
	testcluster.WaitUntil(t, func() error {
		_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
		return err
	})
	c.KillAll()
	require.NoError(t, os.Remove(holdPath))
	require.DirExists(t, repodb.GetIncomingRoot(survivor.DataDirectory, 1))
	return d, repository.Name, earlierTip, copiedTip
}

func (d *dataLoss) waitForIncomingRemoval() {
	testcluster.WaitUntil(d.t, func() error {
		if _, err := os.Stat(repodb.GetIncomingRoot(d.survivor.DataDirectory, 1)); err == nil {
			return os.ErrExist
		}
		return nil
	})
}

func TestForceRecover_setsAsideTheCopiesOfAnUnfinishedSnapshot(t *testing.T) {
	d, name, earlierTip, copiedTip := interruptSnapshot(t)
	d.survivor.Start()
	d.gateway = d.survivor
	result := d.recoverAllShards()
	require.Empty(t, result.UnreadableRepositories)
	require.Contains(t, listSetAsideNames(result.SetAside), name)
	d.verifyClone(name, earlierTip)
	d.waitForIncomingRemoval()
	d.salvageSurvivor("team")
	d.verifyClone("restored/app", copiedTip)
}

func TestSnapshot_removesTheCopiesOfAnEarlierProcess(t *testing.T) {
	d, name, _, copiedTip := interruptSnapshot(t)
	paths, err := filepath.Glob(filepath.Join(repodb.GetIncomingRoot(d.survivor.DataDirectory, 1), "copies", "repos", "1", "*.db"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 100))
	}
	d.StartAll()
	d.WaitUntilHealthy()
	d.waitForIncomingRemoval()
	require.NoDirExists(t, filepath.Join(d.survivor.DataDirectory, setaside.DirectoryName))
	d.verifyClone(name, copiedTip)
}
