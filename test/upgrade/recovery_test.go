package upgrade

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// findName returns an unused name in a shard that isSuitable accepts.
func (d *dataSet) findName(prefix string, isSuitable func(model.ShardID, api.Placement) bool) string {
	shardCount := d.node.GetStatus().ShardCount
	for number := 0; ; number++ {
		require.Less(d.t, number, 200, "no shard is suitable for %s", prefix)
		name := d.node.CreateRepository(fmt.Sprint("recovered/", prefix, "-", number)).Name
		placement := d.node.GetPlacement(name)
		d.node.DeleteRepository(name)
		if isSuitable(model.FindShard(name, shardCount), placement) {
			return name
		}
	}
}

// writeForcedRecovery rolls one shard of an empty cluster back. That leaves epochs, a lost extent,
// and a fork that pins an ancestor because its parent was dropped.
func writeForcedRecovery(d *dataSet) {
	cluster := d.cluster
	cluster.WaitUntilBalanced()
	var rolledBack model.ShardID
	var survivor *testcluster.Node
	root := d.createRepository(d.findName("root", func(shard model.ShardID, placement api.Placement) bool {
		rolledBack, survivor = shard, cluster.GetNode(placement.Owner)
		return !slices.Contains(placement.Replicas, d.node.ID)
	}), "sha1")
	lostNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *testcluster.Node) bool { return node == survivor || node == d.node })
	isRolledBack := func(shard model.ShardID, _ api.Placement) bool { return shard == rolledBack }
	droppedName, orphanName := d.findName("dropped", isRolledBack), d.findName("orphan", func(_ model.ShardID, placement api.Placement) bool {
		return slices.Contains(placement.Replicas, d.node.ID) && slices.Contains(placement.Replicas, survivor.ID)
	})
	damaged := d.createRepository(d.findName("damaged", isRolledBack), "sha1")
	d.pushCommit(damaged, largePushBytes)
	lostFiles := survivor.ListFiles(fmt.Sprint("blobs/", rolledBack))
	d.pushCommit(root, largePushBytes)

	survivor.Stop() // An owner can acknowledge an entry before its own log has it.
	orphan := d.forkRepository(d.forkRepository(root, api.ForkRequest{Name: droppedName}), api.ForkRequest{Name: orphanName})
	for _, node := range lostNodes {
		node.Kill()
		node.RemoveData()
	}
	for path := range lostFiles {
		require.NoError(d.t, os.Remove(path))
	}
	survivor.Start()
	recoverAndRestorePins(d, survivor, rolledBack)
	for _, node := range lostNodes {
		node.Start()
	}
	cluster.WaitUntilBalanced()

	delete(d.repositories, droppedName)
	delete(d.repositories, damaged.Name)
	d.recordResponse(http.StatusOK, request{method: http.MethodGet, path: "/v1/repos/" + damaged.Name})
	orphan.hiddenCommits = []string{d.pushCommit(root, smallPushBytes)}
	d.deleteRepository(root)
}

func recoverAndRestorePins(d *dataSet, survivor *testcluster.Node, rolledBack model.ShardID) {
	recoverLeaderlessShards(d)
	testcluster.WaitUntil(d.t, func() error {
		log, err := os.ReadFile(survivor.LogPath)
		if err == nil && !regexp.MustCompile(fmt.Sprintf(`restored pins.* shard=%d\b`, rolledBack)).Match(log) {
			recoverLeaderlessShards(d)
			return errors.New("the pins are not restored yet")
		}
		return err
	})
}

func recoverLeaderlessShards(d *dataSet) {
	testcluster.WaitUntil(d.t, func() error {
		var recoveries errgroup.Group
		for _, shard := range d.node.GetStatus().UnhealthyShards {
			if shard.Leader == "" {
				recoveries.Go(func() error {
					return d.node.TryCall(http.MethodPost, fmt.Sprintf("/v1/cluster/shards/%d/force-recover", shard.Shard), nil, nil)
				})
			}
		}
		return recoveries.Wait()
	})
}
