package operations

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// splitCluster has three nodes. The two old ones had demoted survivor when they crashed, so they form a quorum of their own.
type splitCluster struct {
	*testcluster.Cluster
	t        *testing.T
	survivor *testcluster.Node
	old      []*testcluster.Node
	names    []string
	// tree has the commit that every repository had before the split.
	tree     *testcluster.WorkTree
	base     string
	tipCount int
}

func startSplitCluster(t *testing.T) *splitCluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	s := &splitCluster{Cluster: c, t: t, survivor: c.Nodes[2], old: c.Nodes[:2], tree: testcluster.NewWorkTree(t)}
	s.base = s.tree.CommitFile("base", nil)
	for _, name := range []string{findName("app", 1, 2), findName("app", 2, 2)} {
		s.names = append(s.names, s.survivor.CreateRepository(name).Name)
		s.tree.RunGit("push", s.survivor.GetRemote(name), "main")
	}
	s.survivor.Restart() // It has then stored every push.
	c.WaitUntilHealthy()
	s.survivor.Stop()
	waitUntilDemoted(c, s.survivor)
	// A node that is killed before it has written the commit of the demotion waits for the demoted voter. This write follows that record in both logs.
	s.old[0].CreateRepository("other/after-demotion")
	c.KillAll()
	s.survivor.Start()
	return s
}

// pushChild pushes a new child of the base commit to every repository, and returns it.
func (s *splitCluster) pushChild(client *testcluster.Client) (tip string, err error) {
	s.tipCount++
	s.tree.RunGit("reset", "--hard", s.base)
	tip = s.tree.CommitFile("child", fmt.Append(nil, s.tipCount))
	for _, name := range s.names {
		if _, err := s.tree.TryGit("push", "--force", client.GetRemote(name), "main"); err != nil {
			return "", err
		}
	}
	return tip, nil
}

func (s *splitCluster) requirePush(client *testcluster.Client) (tip string) {
	testcluster.WaitUntil(s.t, func() (err error) {
		tip, err = s.pushChild(client)
		return err
	})
	return tip
}

func (s *splitCluster) requireTips(client *testcluster.Client, expected string) {
	for _, name := range s.names {
		clone := testcluster.CloneWorkTree(s.t, client.GetRemote(name), "--bare", "--config=fetch.fsckObjects=true")
		require.Equal(s.t, expected, clone.RunGit("rev-parse", "main"), "tip of %s", name)
	}
}

// serveOldNodes starts the old nodes while the survivor is down, and returns once they are ready.
func (s *splitCluster) serveOldNodes() {
	s.survivor.Kill()
	startNodes(s.old...)
	for _, node := range s.old {
		node.WaitUntilReady()
	}
}

func TestForceRecover_bansOldDisksAndAdmitsEmptiedOnes(t *testing.T) {
	s := startSplitCluster(t)
	s.survivor.ForceRecover(s.old...)
	recoveredTip := s.requirePush(s.survivor.Client)
	s.serveOldNodes()
	oldTip := s.requirePush(s.old[0].Client)

	s.survivor.Start()
	for _, node := range s.old {
		node.WaitUntilBanned()
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), "gitfleet salvage")
		node.Call(http.MethodGet, "/healthz", nil, nil)
	}
	s.requireTips(s.survivor.Client, recoveredTip)

	// They stay banned without a survivor, and change no file.
	s.survivor.Kill()
	for _, node := range s.old {
		files := node.ListFiles()
		node.Stop()
		node.Start()
		node.WaitUntilBanned()
		require.Equal(t, files, node.ListFiles())
	}
	_, err := s.pushChild(s.old[0].Client)
	require.ErrorContains(t, err, "banned this disk")

	// The documented way back to the old disks shows that they have kept their pushes.
	for _, node := range s.old {
		node.Stop()
		require.NoError(t, os.Remove(node.DataDirectory+"/banned"))
	}
	startNodes(s.old...)
	s.old[1].WaitUntilReady()
	s.requireTips(s.old[1].Client, oldTip)

	s.KillAll()
	oldDisk := s.old[0].CopyData()
	for _, node := range s.old {
		node.RemoveData()
	}
	s.StartAll()
	s.WaitUntilHealthy()
	s.survivor.Kill()
	s.requireTips(s.old[0].Client, recoveredTip)

	// The name is a member again, but its old disk is not.
	s.old[0].Kill()
	s.old[0].RestoreData(oldDisk)
	s.old[0].Start()
	s.old[0].WaitUntilBanned()
}

// Each side has given the other up, so neither stops or changes the other.
func TestForceRecover_onBothSidesLeavesTwoClusters(t *testing.T) {
	s := startSplitCluster(t)
	s.survivor.ForceRecover(s.old...)
	recoveredTip := s.requirePush(s.survivor.Client)
	s.serveOldNodes()
	s.old[0].ForceRecover(s.survivor)
	oldTip := s.requirePush(s.old[0].Client)

	s.survivor.Start()
	s.survivor.WaitUntilReady()
	s.old[1].Restart() // It dials every member.
	s.requireTips(s.survivor.Client, recoveredTip)
	s.requireTips(s.old[1].Client, oldTip)

	// The old side still changes its placement map.
	s.survivor.Kill()
	s.survivor.RemoveData()
	s.survivor.Start()
	s.WaitUntilHealthy()
	s.requireTips(s.survivor.Client, oldTip)
}

func TestForceRecover_oldQuorumAcknowledgesNothingThroughTheShippedProxies(t *testing.T) {
	s := startSplitCluster(t)
	var targets []string
	for _, node := range s.Nodes {
		targets = append(targets, strings.TrimPrefix(node.URL, "http://"))
	}
	connect := func(proxy *testcluster.ShippedProxy) *testcluster.Client {
		return testcluster.NewClient(t, "http://"+proxy.Address, s.AdminToken)
	}
	haproxy, nginx := testcluster.StartShippedProxy(t, "haproxy", "", targets...), testcluster.StartShippedProxy(t, "nginx", "", targets...)
	result := s.survivor.ForceRecover(s.old...)
	require.Equal(t, result.RecoveryID, s.survivor.GetStatus().RecoveryID)
	nginx.ReplaceInNginx(t, api.RecoveryIDHeader+" none", api.RecoveryIDHeader+" "+result.RecoveryID)
	s.requirePush(connect(haproxy)) // It learns the id from its health checks.
	recoveredTip := s.requirePush(connect(nginx))

	s.serveOldNodes()
	s.requirePush(s.old[0].Client)
	unaware := testcluster.StartShippedProxy(t, "haproxy", "", targets...)
	oldTip := s.requirePush(connect(unaware)) // The first haproxy has by now checked the old nodes too.
	for range 2 * len(targets) {
		for _, proxy := range []*testcluster.ShippedProxy{haproxy, nginx} {
			_, err := s.pushChild(connect(proxy))
			require.Error(t, err)
			require.Error(t, connect(proxy).TryCall(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "team/new"}, nil))
		}
	}
	s.requireTips(s.old[0].Client, oldTip)

	s.survivor.Start()
	testcluster.WaitUntil(t, func() error { return connect(haproxy).TryCall(http.MethodGet, "/v1/repos/"+s.names[0], nil, nil) })
	s.requireTips(connect(haproxy), recoveredTip)
	testcluster.WaitUntil(t, func() error { return connect(nginx).TryCall(http.MethodGet, "/v1/repos/"+s.names[0], nil, nil) })
	for range 2 * len(targets) {
		connect(nginx).Call(http.MethodGet, "/v1/repos/"+s.names[0], nil, nil)
	}
}

func TestForceRecover_changesNothingUnlessEverySilentNodeIsNamed(t *testing.T) {
	s := startSplitCluster(t)
	testcluster.WaitUntil(t, func() error { return s.survivor.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
	for expected, lost := range map[string][]*testcluster.Node{"node n1 did not answer": {s.old[0]}, "node n2 is running": s.Nodes} {
		response := s.survivor.Send(http.MethodPost, testcluster.GetRecoveryPath(lost...), nil)
		require.Equal(t, http.StatusConflict, response.StatusCode)
		require.Contains(t, string(response.Body), expected)
	}
	startNodes(s.old...)
	require.Empty(t, s.WaitUntilHealthy().RecoveryID)
}

// The third node has no replica of some recovered shards, and learns of the recovery from any node.
func TestForceRecover_returningMajorityLearnsOfItFromANodeWithoutAReplica(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("recovered", d.rolledBackShard)
	d.pushCommit(name, 100)
	d.survivor.Stop()
	waitUntilDemoted(d.Cluster, d.survivor)
	gatewayDisk := func() string {
		d.gateway.Stop()
		defer d.gateway.Start()
		return d.gateway.CopyData()
	}()
	for _, node := range d.lost {
		node.Kill()
	}
	d.survivor.Start()
	d.recoverAllShards()
	tip := d.pushCommit(name, 100)

	d.survivor.Kill()
	startNodes(d.lost...)
	for _, node := range d.lost {
		node.WaitUntilBanned()
		node.Stop()
		node.RemoveData()
	}
	d.survivor.Start()
	startNodes(d.lost...)
	d.WaitUntilHealthy()

	// A node that was not named may return with a disk from before the recovery.
	d.gateway.Kill()
	d.gateway.RestoreData(gatewayDisk)
	d.gateway.Start()
	d.gateway.WaitUntilReady()
	d.WaitUntilHealthy()
	d.verifyClone(name, tip)
}

func TestPushToAFork_needsNoLeaderOfItsParentsShard(t *testing.T) {
	d := startDataLoss(t)
	parent := d.createRepository("parent", d.rolledBackShard)
	d.pushCommit(parent, 100)
	fork := d.forkRepository(parent, "fork", d.intactShard)
	// The fork's shard has one lost node. Once that is demoted, its owner stays, and caches what the fork inherits.
	index := slices.IndexFunc(d.lost, func(node *testcluster.Node) bool {
		return slices.Contains(d.gateway.GetPlacement(fork).Replicas, node.ID)
	})
	d.lost[index].Kill()
	waitUntilDemoted(d.Cluster, d.lost[index])
	d.pushCommit(fork, 100)
	d.lost[1-index].Kill()
	require.Error(t, d.gateway.TryCall(http.MethodGet, "/v1/repos/"+parent, nil, nil))
	d.pushCommit(fork, 100)
}

// After the outage, no node has cached what the fork inherits, and the parent's replicas await a report of the lost node.
func TestPushToAFork_needsNoLeaderOfItsParentsShardAfterAFullOutage(t *testing.T) {
	d := startDataLoss(t)
	parent := d.createRepository("parent", d.rolledBackShard)
	d.pushCommit(parent, 100)
	fork := d.forkRepository(parent, "fork", d.intactShard)
	forkReplicas := d.gateway.GetPlacement(fork).Replicas
	lost := d.lost[slices.IndexFunc(d.lost, func(node *testcluster.Node) bool { return !slices.Contains(forkReplicas, node.ID) })]
	d.createRepository("later", d.rolledBackShard)
	d.KillAll()
	startNodes(slices.DeleteFunc(slices.Clone(d.Nodes), func(node *testcluster.Node) bool { return node == lost })...)
	d.gateway.WaitUntilReady()
	d.verifyClone(fork, d.pushCommit(fork, 100))
	require.Positive(t, d.gateway.GetStatus().LeaderlessShards)
}
