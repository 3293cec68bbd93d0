package upgrade

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestForceRecover_duringAnUpgradeBansTheLostDisksInBothReleases(t *testing.T) {
	t.Parallel()
	d := startRelease(t, testcluster.PreviousRelease, testcluster.Options{NodeCount: 4, ShardCount: 4})
	upgraded, outdated, lost := d.cluster.Nodes[0], d.cluster.Nodes[1], d.cluster.Nodes[2:]
	app := d.createRepository("team/app", "sha1")
	d.pushCommit(app, smallPushBytes)
	d.restartWithExecutable(testcluster.GetExecutable(t), upgraded)
	d.cluster.WaitUntilHealthy()
	for _, node := range lost {
		node.Kill()
	}
	require.ErrorContains(t, upgraded.TryCall(http.MethodPost, testcluster.GetRecoveryPath(lost...), nil, nil), "the release on node "+outdated.ID)
	outdated.Kill()
	installCurrentBinary(outdated, testcluster.GetExecutable(t))
	outdated.Start()
	upgraded.ForceRecover(lost...)
	d.pushCommit(app, smallPushBytes)

	installCurrentBinary(lost[0], testcluster.GetExecutable(t))
	for _, node := range lost {
		node.Start()
		node.WaitUntilBanned()
	}
	d.verify(upgraded, outdated)
}

// Release 0.4 stored no ban, so only Raft's epochs keep the old disks from replacing the recovered history.
func TestUpgrade_keepsAHistoryThatVersion4Recovered(t *testing.T) {
	t.Parallel()
	for name, isBanned := range map[string]bool{"without a ban": false, "with the ban of the changelog": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startRelease(t, testcluster.Version4Release, testcluster.Options{ShardCount: 1})
			survivor, lost := d.node, d.listOtherNodes(d.node)
			app := d.createRepository("team/app", "sha1")
			survivor.Restart()
			d.cluster.WaitUntilHealthy()
			survivor.Stop()
			d.cluster.WaitForStatus(func(status *api.Cluster) bool {
				return len(status.UnhealthyShards) == 2 && len(status.UnhealthyShards[0].Voters) == 2 && len(status.UnhealthyShards[1].Voters) == 2
			})
			d.cluster.KillAll()
			survivor.Start()
			testcluster.WaitUntil(t, func() error { return survivor.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
			recoverLeaderlessShards(d)
			d.pushCommit(app, smallPushBytes)

			survivor.Stop()
			for _, node := range d.cluster.Nodes {
				installCurrentBinary(node, testcluster.GetExecutable(t))
			}
			survivor.Start()
			survivor.WaitUntilReady()
			if isBanned {
				survivor.ForceRecover(lost...)
			}
			for _, node := range lost {
				node.Start()
			}
			if isBanned {
				lost[0].WaitUntilBanned()
				lost[1].WaitUntilBanned()
				d.verify(survivor)
				return
			}
			d.cluster.WaitUntilHealthy()
			d.verify(d.cluster.Nodes...)
		})
	}
}
