package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

const packShard = 1

// packCluster has one data shard with one repository, and two nodes without a replica of it.
type packCluster struct {
	*testcluster.Cluster
	t                *testing.T
	data             *dataset
	replicas, spares []*testcluster.Node
}

func startPackCluster(t *testing.T) *packCluster {
	t.Parallel()
	p := &packCluster{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 5, ShardCount: 1}), t: t}
	p.WaitUntilBalanced()
	name := p.Nodes[0].CreateRepository("data/packs").Name
	p.data = &dataset{t: t, tree: testcluster.NewWorkTree(t), parents: []string{name}, tips: map[string]string{}}
	holders := p.Nodes[0].GetPlacement(name).Replicas
	for _, node := range p.Nodes {
		if slices.Contains(holders, node.ID) {
			p.replicas = append(p.replicas, node)
		} else {
			p.spares = append(p.spares, node)
		}
	}
	return p
}

func listPackNames(node *testcluster.Node) (names []string) {
	for path := range node.ListFiles(fmt.Sprint("blobs/", packShard)) {
		names = append(names, filepath.Base(path))
	}
	slices.Sort(names)
	return names
}

// hidePacks keeps other nodes from copying the packs of node until restore is called.
func (p *packCluster) hidePacks(node *testcluster.Node) (restore func()) {
	path, hiddenPath := filepath.Join(node.DataDirectory, "blobs", fmt.Sprint(packShard)), filepath.Join(p.t.TempDir(), "packs")
	require.NoError(p.t, os.Rename(path, hiddenPath))
	return func() { require.NoError(p.t, os.Rename(hiddenPath, path)) }
}

func (p *packCluster) killAndRemove(node *testcluster.Node) {
	node.Kill()
	testcluster.WaitUntil(p.t, func() error { return p.GetRunningNode().TryCall(http.MethodDelete, getNodePath(node), nil, nil) })
}

// waitForVotersWithout waits until the data shard has three voters, none of which is excluded.
func (p *packCluster) waitForVotersWithout(excluded ...*testcluster.Node) {
	testcluster.WaitUntil(p.t, func() error {
		var placement api.Placement
		if err := p.GetRunningNode().TryCall(http.MethodGet, "/v1/repos/"+p.data.parents[0]+"/placement", nil, &placement); err != nil {
			return err
		}
		isVoter := func(node *testcluster.Node) bool { return slices.Contains(placement.Replicas, node.ID) }
		if len(placement.Replicas) != 3 || slices.ContainsFunc(excluded, isVoter) {
			return fmt.Errorf("the voters are %v", placement.Replicas)
		}
		return nil
	})
}

func (p *packCluster) waitForLogLine(pattern string) {
	testcluster.WaitUntil(p.t, func() error {
		for _, node := range p.Nodes {
			if log, _ := os.ReadFile(node.LogPath); regexp.MustCompile(pattern).Match(log) {
				return nil
			}
		}
		return fmt.Errorf("no node has logged %q", pattern)
	})
}

// leavePacksOnStoppedNode loses one disk, after which only the returned node has the acknowledged packs.
func (p *packCluster) leavePacksOnStoppedNode() *testcluster.Node {
	lagging, lost, stopped := p.replicas[0], p.replicas[1], p.replicas[2]
	lagging.Kill()
	p.data.pushCommits(lost.Client)
	p.hidePacks(lost)
	restorePacks := p.hidePacks(stopped)
	lagging.Start()
	lagging.WaitUntilReady()
	p.waitForVotersWithout()
	p.killAndRemove(stopped)
	restorePacks()
	p.waitForVotersWithout(stopped)
	p.WaitForStatus(func(status *api.Cluster) bool { return status.UnderReplicatedShards == 1 })

	p.KillAll()
	lost.RemoveData()
	startNodes(lagging, p.spares[0], p.spares[1])
	forceRemoveNode(p.t, lagging, lost)
	p.waitForLogLine(fmt.Sprintf(`restored pins.* shard=%d\b`, packShard))
	p.waitForVotersWithout(stopped, lost)
	return stopped
}

func TestRemove_keepsPacksThatOnlyAStoppedNodeHolds(t *testing.T) {
	p := startPackCluster(t)
	stopped := p.leavePacksOnStoppedNode()
	status := p.WaitForStatus(func(status *api.Cluster) bool {
		return status.LeaderlessShards == 0 && status.UnderReplicatedShards <= 1
	})
	require.Equal(t, 1, status.UnderReplicatedShards)
	require.Empty(t, status.UnhealthyShards[0].FullReplicas)
	require.Contains(t, status.UnhealthyShards[0].Replicas, stopped.ID)

	stopped.Start()
	p.WaitUntilBalanced()
	stopped.Kill()
	p.data.verifyClones(p.GetRunningNode().Client)
}

func TestForceRecover_restoresLostPacksFromFormerReplica(t *testing.T) {
	p := startPackCluster(t)
	stopped := p.leavePacksOnStoppedNode()
	// The removed node is not named, so its disk is not banned.
	lost := slices.DeleteFunc(slices.Clone(p.Nodes), func(node *testcluster.Node) bool { return node == stopped || node.IsRunning() })
	require.Contains(t, p.GetRunningNode().ForceRecover(lost...).UnreadableRepositories, p.data.parents[0])
	p.WaitUntilBalanced()

	expected := listPackNames(stopped)
	require.NotEmpty(t, expected)
	stopped.Start()
	testcluster.WaitUntil(t, func() error {
		holders := slices.DeleteFunc(slices.Clone(p.Nodes), func(node *testcluster.Node) bool { return !slices.Equal(expected, listPackNames(node)) })
		if len(holders) != 3 {
			return fmt.Errorf("%d nodes store the packs, expected 3", len(holders))
		}
		return nil
	})
	p.WaitUntilBalanced()
	stopped.Kill()
	p.data.verifyClones(p.GetRunningNode().Client)
}

func TestReturningNode_votesAndIsReadyOnlyWithItsPacks(t *testing.T) {
	const fileBytes = 96 << 20 // Copying it under the repair rate limit takes longer than a promotion.
	p := startPackCluster(t)
	returning, holder := p.replicas[0], p.replicas[1]
	returning.Kill()
	waitUntilDemoted(p.Cluster, returning)
	p.data.tree.RunGit("config", "core.compression", "0")
	p.data.tree.CommitFile("large", testcluster.GenerateBytes(1, fileBytes))
	p.data.tree.RunGit("push", holder.GetRemote(p.data.parents[0]), "main")
	expected := listPackNames(holder)

	returning.Start()
	p.waitForVotersWithout()
	require.Equal(t, expected, listPackNames(returning), "packs of a promoted learner")

	returning.Kill()
	p.hidePacks(returning)
	returning.Start()
	returning.WaitUntilReady()
	require.Equal(t, expected, listPackNames(returning), "packs of a ready voter")
}
