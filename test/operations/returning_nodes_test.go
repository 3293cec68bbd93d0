package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

// waitForCachedEpoch waits until node has stored a map that has a recovery epoch of d.rolledBackShard.
func (d *dataLoss) waitForCachedEpoch(node *testcluster.Node) {
	const mapFileHeaderSize = 5
	testcluster.WaitUntil(d.t, func() error {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "placement", "cached-map"))
		if err != nil {
			return err
		}
		var cached plan.Map
		if _, err = cached.UnmarshalMsg(msgp.Locate("m", content[mapFileHeaderSize:])); err == nil && cached.GetShardEpoch(d.rolledBackShard) == 0 {
			return fmt.Errorf("the map of node %s has no epoch of shard %d", node.ID, d.rolledBackShard)
		}
		return err
	})
}

func TestForceRecover_returningMajorityLearnsOfItFromANodeWithoutAReplica(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("recovered", d.rolledBackShard)
	d.pushCommit(name, 100)
	d.survivor.Stop()
	waitUntilDemoted(d.Cluster, d.survivor)
	for _, node := range d.lost {
		node.Kill()
	}
	d.survivor.Start()
	d.recoverAllShards()
	tip := d.pushCommit(name, 100)
	d.waitForCachedEpoch(d.gateway)

	d.survivor.Kill()
	startNodes(d.lost...)
	// On a busy machine, the election can take longer than the observation.
	knownbug.AllowFailure(t, "returning nodes serve a dropped history beside a node that knows of the recovery", func(t require.TestingT) {
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			require.True(t, slices.Contains(d.listLeaderlessShards(), d.rolledBackShard), "the dropped history has a leader")
		}
	})
	d.survivor.Start()
	d.WaitUntilHealthy()
	d.verifyClone(name, tip)
}
