package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The node that receives the command was down when the other survivor joined, and all nodes of its map are lost.
func TestForceRecover_throughANodeWithAnOldMapBansNoLaterMember(t *testing.T) {
	t.Parallel()
	for name, seedIndex := range map[string]int{"it is a seed": 2, "it is no seed": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{"--grace-period=1s"}})
			lost, stale := slices.Clone(c.Nodes[:2]), c.Nodes[2]
			stale.Stop()
			later := c.AddNode()
			seedsIndex := slices.IndexFunc(later.Command, func(argument string) bool { return strings.HasPrefix(argument, "--seeds=") })
			later.Command[seedsIndex] = "--seeds=" + c.Nodes[1].PeerAddress + "," + c.Nodes[seedIndex].PeerAddress
			c.WaitUntilBalanced()
			data := createDataset(t, later.Client)
			later.Restart() // It has then stored every push, and uses the new seeds.
			c.WaitUntilHealthy()
			for _, node := range lost {
				node.Kill()
			}

			stale.Start()
			stale.ForceRecover(lost...)
			data.verifyClones(stale.Client)
			data.pushCommits(later.Client)
		})
	}
}

// The cluster has continued on two later members. A node that never heard of those would ban both.
func TestForceRecover_throughANodeWithAnOldMapKeepsAClusterThatHasALeader(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--grace-period=1s"}})
	lost, stale := slices.Clone(c.Nodes[:2]), c.Nodes[2]
	stale.Stop()
	later := c.AddNode()
	c.WaitUntilBalanced()
	c.AddNode()
	lost[0].Stop()
	c.WaitUntilBalanced()
	lost[1].Stop()
	waitUntilDemoted(c, lost[1])
	name := later.CreateRepository("team/late").Name

	stale.Start()
	stale.ForceRecover(lost...)
	stale.Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
	later.Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
}

// As above, but the later member cannot call the node that receives the command.
func TestForceRecover_throughANodeWithAnOldMapBansNoUnreachableMember(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2, NodeFlags: []string{"--grace-period=1s"}})
	lost, stale := slices.Clone(c.Nodes[:2]), c.Nodes[2]
	stale.Stop()
	later := c.AddNode()
	c.WaitUntilBalanced()
	data := createDataset(t, later.Client)
	later.Restart() // It has then stored every push.
	c.WaitUntilHealthy()
	later.Pause()
	for _, node := range lost {
		node.Kill()
	}

	stale.Start()
	path := testcluster.GetRecoveryPathWithSurvivors(2, lost...)
	testcluster.WaitUntil(t, func() error {
		err := stale.TryCall(http.MethodPost, path, nil, nil)
		require.Error(t, err)
		if strings.Contains(err.Error(), "knows 1 of the 2 expected survivors") {
			return nil
		}
		return err
	})
	later.Resume()
	testcluster.WaitUntil(t, func() error { return later.TryCall(http.MethodPost, path, nil, nil) })
	data.verifyClones(stale.Client)
	data.pushCommits(later.Client)
}

// The only node with a map has lost its replicas, and does not know the member that has the data.
func TestRecreateShard_throughANodeWithAnOldMapBansNoUnreachableMember(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--grace-period=1s"}})
	emptied, stale := slices.Clone(c.Nodes[:2]), c.Nodes[2]
	stale.Stop()
	later := c.AddNode()
	c.WaitUntilBalanced()
	later.Pause()
	for _, node := range emptied {
		node.Kill()
		node.RemoveData()
	}
	for _, directory := range []string{"log", "catalog"} {
		require.NoError(t, os.RemoveAll(filepath.Join(stale.DataDirectory, directory)))
	}
	startNodes(stale, emptied[0], emptied[1])
	for path, expected := range map[string]string{
		"/v1/cluster/shards/1/recreate": "--survivors COUNT", getRecreationPath(1, len(c.Nodes)): "knows 3 of the 4 expected survivors",
	} {
		testcluster.WaitUntil(t, func() error {
			err := stale.TryCall(http.MethodPost, path, nil, nil)
			require.Error(t, err)
			if strings.Contains(err.Error(), expected) {
				return nil
			}
			return err
		})
	}
	require.Empty(t, stale.GetStatus().RecoveryID)
}

// The shard keeps its leader, but only the former disk of a running node had one of its packs.
func TestForceRecover_givesUpAPackOfANodeThatRunsOnAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	d := &dataLoss{Cluster: c, t: t, gateway: c.Nodes[0], tree: testcluster.NewWorkTree(t)}
	name, emptied := d.gateway.CreateRepository("team/damaged").Name, c.Nodes[2]
	d.pushCommit(name, largeFileBytes)
	c.WaitUntilHealthy()
	c.KillAll()
	emptied.RemoveData()
	for _, node := range c.Nodes[:2] {
		for path := range node.ListFiles("blobs") {
			require.NoError(t, os.Remove(path))
		}
	}
	startNodes(c.Nodes...)
	c.WaitForStatus(func(status *api.Cluster) bool {
		return status.LeaderlessShards+status.UnknownShards == 0 && status.UnderReplicatedShards == 1
	})
	require.Equal(t, []string{name}, d.gateway.ForceRecover(emptied).UnreadableRepositories)
	c.WaitUntilHealthy()
}

// The recovered shard loses its leader again, and the fork's owner has forgotten which layers it has checked.
func TestPushToAFork_needsNoLeaderOfAShardThatWasRecovered(t *testing.T) {
	d := startDataLoss(t)
	parent := d.createRepository("parent", d.rolledBackShard)
	d.pushCommit(parent, 100)
	fork := d.forkRepository(parent, "fork", d.intactShard)
	d.dropWrites(func() {})
	d.recoverAllShards()
	for _, node := range d.lost {
		node.RemoveData()
	}
	startNodes(d.lost...)
	d.WaitUntilBalanced()

	forkReplicas := d.gateway.GetPlacement(fork).Replicas
	down := d.lost[slices.IndexFunc(d.lost, func(node *testcluster.Node) bool { return !slices.Contains(forkReplicas, node.ID) })]
	d.KillAll()
	startNodes(slices.DeleteFunc(slices.Clone(d.Nodes), func(node *testcluster.Node) bool { return node == down })...)
	d.gateway.WaitUntilReady()
	d.verifyClone(fork, d.pushCommit(fork, 100))
	require.Error(t, d.gateway.TryCall(http.MethodGet, "/v1/repos/"+parent, nil, nil))
}
