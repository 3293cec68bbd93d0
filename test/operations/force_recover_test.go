package operations

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

const lossShardCount = 8

// dataLoss is a cluster of four nodes in which a forced recovery rolls one shard back.
type dataLoss struct {
	*testcluster.Cluster
	t *testing.T
	// rolledBackShard is on survivor and the two lost nodes. intactShard is on survivor and gateway.
	rolledBackShard, intactShard model.ShardID
	survivor, gateway            *testcluster.Node
	lost                         []*testcluster.Node
	tree                         *testcluster.WorkTree
	commitCount                  uint64
}

func startDataLoss(t *testing.T) *dataLoss { return startDataLossWith(t, testcluster.GetExecutable(t)) }

func startDataLossWith(t *testing.T, executable string, nodeFlags ...string) *dataLoss {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{
		NodeCount: 4, ShardCount: lossShardCount, NodeFlags: nodeFlags,
		ConfigureNode: func(node *testcluster.Node) { node.Command[0] = executable },
	})
	c.WaitUntilBalanced()
	d := &dataLoss{Cluster: c, t: t, rolledBackShard: 1, tree: testcluster.NewWorkTree(t)}
	d.tree.RunGit("config", "core.compression", "0") // Packs of equal size share a cache key with an equal id.
	getPlacement := func(shard model.ShardID) api.Placement {
		return c.Nodes[0].GetPlacement(c.Nodes[0].CreateRepository(findName("probe", shard, lossShardCount)).Name)
	}
	placement := getPlacement(d.rolledBackShard)
	for _, node := range c.Nodes {
		switch {
		case node.ID == placement.Owner:
			d.survivor = node
		case slices.Contains(placement.Replicas, node.ID):
			d.lost = append(d.lost, node)
		default:
			d.gateway = node
		}
	}
	for d.intactShard = 2; ; d.intactShard++ {
		require.LessOrEqual(t, int(d.intactShard), lossShardCount)
		if replicas := getPlacement(d.intactShard).Replicas; slices.Contains(replicas, d.survivor.ID) && slices.Contains(replicas, d.gateway.ID) {
			return d
		}
	}
}

func (d *dataLoss) createRepository(prefix string, shard model.ShardID) string {
	return d.gateway.CreateRepository(findName(prefix, shard, lossShardCount)).Name
}

func (d *dataLoss) forkRepository(parent, prefix string, shard model.ShardID) string {
	return d.gateway.ForkRepository(parent, findName(prefix, shard, lossShardCount)).Name
}

// pushCommit replaces the main branch of name with a new root commit of fileBytes.
func (d *dataLoss) pushCommit(name string, fileBytes int) (tip string) {
	d.commitCount++
	d.tree.RunGit("update-ref", "-d", "HEAD")
	tip = d.tree.CommitFile("file", testcluster.GenerateBytes(d.commitCount, fileBytes))
	d.tree.RunGit("push", "--force", d.gateway.GetRemote(name), "main")
	return tip
}

func (d *dataLoss) cloneTip(name string) (string, error) {
	clone := testcluster.NewEmptyDirectory(d.t)
	if _, err := clone.TryGit("clone", "--bare", "--config=fetch.fsckObjects=true", d.gateway.GetRemote(name), "."); err != nil {
		return "", err
	}
	return clone.TryGit("rev-parse", "main")
}

func (d *dataLoss) verifyClone(name, expectedTip string) {
	d.t.Helper()
	if tip, err := d.cloneTip(name); assert.NoError(d.t, err, "clone of %s", name) {
		assert.Equal(d.t, expectedTip, tip, "tip of %s", name)
	}
}

// dropWrites runs write while survivor is down, and then leaves only survivor and gateway running.
func (d *dataLoss) dropWrites(write func()) {
	// An owner acknowledges an entry that both followers have synced, even if it has not written it
	// yet. Only a write that needs survivor for its quorum shows that it has stored the earlier ones.
	d.lost[0].Pause()
	d.createRepository("barrier", d.rolledBackShard)
	d.lost[0].Resume()
	d.WaitUntilHealthy()
	d.survivor.Kill()
	write()
	for _, node := range d.lost {
		node.Kill()
	}
	d.survivor.Start()
}

func (d *dataLoss) recoverAllShards() api.RecoveryResult { return d.gateway.ForceRecover(d.lost...) }

// waitForLogLine waits until the log of the survivor matches pattern.
func (d *dataLoss) waitForLogLine(pattern string) {
	testcluster.WaitUntil(d.t, func() error {
		log, err := os.ReadFile(d.survivor.LogPath)
		if err == nil && !regexp.MustCompile(pattern).Match(log) {
			return fmt.Errorf("the log of node %s does not match %q", d.survivor.ID, pattern)
		}
		return err
	})
}

func TestForceRecover_doesNotReuseExtentIDs(t *testing.T) {
	const pushCount = 8
	d := startDataLoss(t)
	d.dropWrites(func() {
		for index := range 2 * pushCount {
			name := d.createRepository(fmt.Sprint("dropped", index), d.rolledBackShard)
			d.pushCommit(name, rowFileBytes)
			d.verifyClone(name, d.pushCommit(name, largeFileBytes)) // The gateway caches the pack.
		}
	})
	d.recoverAllShards()
	for index := range pushCount {
		d.createRepository(fmt.Sprint("unused", index), d.rolledBackShard) // This shifts the log indexes.
		name := d.createRepository(fmt.Sprint("new", index), d.rolledBackShard)
		d.pushCommit(name, rowFileBytes)
		d.verifyClone(name, d.pushCommit(name, largeFileBytes))
	}
}

func TestForceRecover_refusesCursorOfDroppedWrite(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("feed", d.rolledBackShard)
	pushAndGetCursor := func() string {
		d.pushCommit(name, 100)
		var refs api.RefList
		d.gateway.Call(http.MethodGet, "/v1/repos/"+name+"/refs", nil, &refs)
		return refs.EventCursor
	}
	kept, dropped := pushAndGetCursor(), ""
	d.dropWrites(func() { dropped = pushAndGetCursor() })
	d.recoverAllShards()
	replacement := pushAndGetCursor()
	pushAndGetCursor()
	for cursor, expected := range map[string]int{kept: http.StatusOK, dropped: http.StatusConflict, replacement: http.StatusOK} {
		response := d.gateway.Send(http.MethodHead, "/v1/repos/"+name+"/events?cursor="+url.QueryEscape(cursor), nil)
		assert.Equal(t, expected, response.StatusCode, "cursor %s", cursor)
	}
	assert.NotEqual(t, dropped, replacement)
}

func TestForceRecover_restoresDroppedPins(t *testing.T) {
	d := startDataLoss(t)
	tips := map[string]string{}
	createParent := func(prefix string, shard model.ShardID) string {
		name := d.createRepository(prefix, shard)
		tips[name] = d.pushCommit(name, largeFileBytes)
		return name
	}
	parent, root, chainRoot := createParent("parent", d.rolledBackShard), createParent("root", d.intactShard), createParent("chain", d.rolledBackShard)
	emptyParent := d.forkRepository(root, "empty", d.rolledBackShard)
	forks := map[string]string{}
	d.dropWrites(func() {
		forks[d.forkRepository(parent, "fork", d.intactShard)] = tips[parent]
		forks[d.forkRepository(emptyParent, "grandchild", d.intactShard)] = tips[root]
		// Only the last fork of this chain survives.
		dropped := d.forkRepository(d.forkRepository(chainRoot, "first", d.rolledBackShard), "second", d.rolledBackShard)
		forks[d.forkRepository(dropped, "orphan", d.intactShard)] = tips[chainRoot]
	})

	d.recoverAllShards()
	for _, name := range []string{parent, emptyParent, chainRoot, root} {
		d.gateway.DeleteRepository(name)
	}
	for name, tip := range forks {
		d.verifyClone(name, tip)
	}
	require.False(t, t.Failed())

	d.waitForLogLine(fmt.Sprintf(`restored pins.* shard=%d\b`, d.rolledBackShard))
	for _, node := range []*testcluster.Node{d.survivor, d.gateway} { // This empties their caches.
		node.Kill()
		node.Start()
	}
	testcluster.WaitUntil(t, func() error { return d.gateway.TryCall(http.MethodGet, "/v1/cluster", nil, nil) })
	d.recoverAllShards() // A restarted replica waits for a lost node that is still a voter.
	for name, tip := range forks {
		d.verifyClone(name, tip)
	}
}

func TestForceRecover_failsForkOfDroppedVersion(t *testing.T) {
	d := startDataLoss(t)
	parent, fork := d.createRepository("parent", d.rolledBackShard), ""
	d.dropWrites(func() {
		d.pushCommit(parent, 100)
		fork = d.forkRepository(parent, "fork", d.intactShard)
	})
	d.recoverAllShards()
	for range 2 { // The second time, the parent has other content at the fork's sequence number.
		response := d.gateway.Send(http.MethodGet, "/v1/repos/"+fork+"/refs", nil)
		require.Equal(t, http.StatusConflict, response.StatusCode, "%s", response.Body)
		require.Contains(t, string(response.Body), "forced recovery")
		d.pushCommit(parent, 100)
	}
	d.gateway.DeleteRepository(fork)
}

func TestForceRecover_restoresNamespaceRevocation(t *testing.T) {
	d := startDataLoss(t)
	name := d.createRepository("private", d.rolledBackShard)
	var revoked, valid api.Token
	for _, token := range []*api.Token{&revoked, &valid} {
		d.gateway.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "data", Access: api.AccessRead}, token)
	}
	d.dropWrites(func() { d.gateway.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil) })
	d.recoverAllShards()
	require.Equal(t, http.StatusUnauthorized, d.gateway.WithToken(revoked.Token).Send(http.MethodGet, "/v1/repos/"+name, nil).StatusCode)
	d.gateway.WithToken(valid.Token).Call(http.MethodGet, "/v1/repos/"+name, nil, nil)
}

func TestForceRecover_separatesHistoriesOfSurvivorsThatNeverMet(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	first, second, stale := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	d := &dataLoss{Cluster: c, t: t, gateway: first, tree: testcluster.NewWorkTree(t)}
	name := first.CreateRepository("data/parent").Name
	forkTip := d.pushCommit(name, 100)
	fork := first.ForkRepository(name, "data/fork").Name
	for _, node := range c.Nodes { // Each node has then caught up.
		node.Restart()
		c.WaitUntilHealthy()
	}
	var cursors []string
	var tip string
	for _, d.gateway = range []*testcluster.Node{first, second} {
		c.KillAll()
		d.gateway.Start()
		d.gateway.ForceRecover(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node == d.gateway })...)
		tip = d.pushCommit(name, largeFileBytes)
		var refs api.RefList
		d.gateway.Call(http.MethodGet, "/v1/repos/"+name+"/refs", nil, &refs)
		cursors = append(cursors, refs.EventCursor)
	}
	require.Equal(t, http.StatusConflict, second.Send(http.MethodHead, "/v1/repos/"+name+"/events?cursor="+url.QueryEscape(cursors[0]), nil).StatusCode)

	first.RemoveData()
	stale.RemoveData()
	startNodes(first, stale)
	c.WaitUntilBalanced()
	second.Kill()
	d.gateway = stale
	d.verifyClone(name, tip)
	stale.DeleteRepository(name)
	d.verifyClone(fork, forkTip)
}

func TestForceRecover_replicatesShardAlthoughPackIsLost(t *testing.T) {
	d := startDataLoss(t)
	damaged, intact := d.createRepository("damaged", d.rolledBackShard), d.createRepository("intact", d.rolledBackShard)
	d.pushCommit(damaged, largeFileBytes)
	tip := d.pushCommit(intact, 100)
	d.dropWrites(func() { // The survivor has the entry that publishes the pack, but had not copied the pack yet.
		for path := range d.survivor.ListFiles("blobs") {
			require.NoError(t, os.Remove(path))
		}
	})
	require.Equal(t, []string{damaged}, d.recoverAllShards().UnreadableRepositories)
	for _, node := range d.lost {
		node.RemoveData()
		node.Start()
	}
	d.WaitUntilHealthy()
	d.waitForLogLine(`lost a pack.* repository=` + damaged)
	d.survivor.Kill()
	d.verifyClone(intact, tip)
}

// A snapshot on a nearly full disk can replace a database with a version that the log never reaches. No replica then has a usable file.
func TestForceRecover_listsRepositoriesWithoutAUsableDatabase(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}})
	survivor := c.Nodes[0]
	d := &dataLoss{Cluster: c, t: t, gateway: survivor, lost: c.Nodes[1:], tree: testcluster.NewWorkTree(t)}
	damaged, intact := survivor.CreateRepository("team/damaged"), survivor.CreateRepository("team/intact")
	d.pushCommit(damaged.Name, 100)
	path := filepath.Join(survivor.DataDirectory, "repos", "1", damaged.ID+".db")
	testcluster.WaitUntil(t, func() error {
		d.pushCommit(intact.Name, 200<<10)
		_, err := os.Stat(path)
		return err
	})
	survivor.Restart()
	c.WaitUntilHealthy()
	c.KillAll()
	require.NoError(t, os.Remove(path))
	survivor.Start()
	require.Equal(t, []string{damaged.Name}, d.recoverAllShards().UnreadableRepositories)
}

// The lost nodes run the previous release, so the version rises only when they are removed after the recovery.
func TestForceRecover_restoresPinsAndRevocationsWhenClusterVersionRises(t *testing.T) {
	d := startDataLossWith(t, testcluster.GetReleasedExecutable(t, testcluster.PreviousRelease))
	for _, node := range []*testcluster.Node{d.gateway, d.survivor} {
		node.Command[0] = testcluster.GetExecutable(t)
	}
	d.gateway.Restart()
	d.WaitUntilHealthy()
	parent, fork := d.createRepository("parent", d.rolledBackShard), ""
	tip := d.pushCommit(parent, largeFileBytes)
	var revoked api.Token
	d.gateway.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Namespace: "data", Access: api.AccessRead}, &revoked)
	testcluster.WaitUntil(t, func() error {
		if len(d.survivor.ListFiles("blobs")) == 0 {
			return fmt.Errorf("node %s has not copied the pack", d.survivor.ID)
		}
		return nil
	})
	d.dropWrites(func() {
		fork = d.forkRepository(parent, "fork", d.intactShard)
		d.gateway.Call(http.MethodDelete, "/v1/tokens/"+revoked.ID, nil, nil)
		require.EqualValues(t, model.MinClusterVersion, d.gateway.GetStatus().ClusterVersion)
	})
	d.recoverAllShards()
	for _, node := range d.lost {
		testcluster.WaitUntil(t, func() error {
			return d.gateway.TryCall(http.MethodDelete, "/v1/cluster/nodes/"+node.ID+"?accept_data_loss=true", nil, nil)
		})
	}
	d.WaitForStatus(func(status *api.Cluster) bool { return status.ClusterVersion == int(model.SupportedClusterVersion) })

	d.waitForLogLine(fmt.Sprintf(`restored pins.* shard=%d\b`, d.rolledBackShard))
	require.Equal(t, http.StatusUnauthorized, d.gateway.WithToken(revoked.Token).Send(http.MethodGet, "/v1/repos/"+parent, nil).StatusCode)
	d.gateway.DeleteRepository(parent)
	d.verifyClone(fork, tip)
}
