package owner

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
)

// testCluster runs the owners, replicas and workers of several nodes in this process, without
// gateways or placement. It is their model.Directory. A shard has one or two voters, so that a
// busy machine cannot cause a demotion.
type testCluster struct {
	// clockPeers lists the nodes that compare their clocks. Without it, each follows the wall clock.
	clockPeers []model.NodeID
	// clockErrors has the error of each wall clock at the start of its node.
	clockErrors map[model.NodeID]time.Duration
	transporttest.Cluster
	t *testing.T
	// voters has the voters of shard 1, shard 2 and so on.
	voters [][]model.NodeID
	// StepHook is that of every node, and retention its RestoreWindow and UnreachableRetention.
	stepHook  kernel.StepHook
	retention time.Duration
	// ownerDisk, if not nil, replaces the free space that the owners see.
	ownerDisk *diskspace.Monitor
	// shardEpoch is what the nodes have stored of the recoveries of every shard.
	shardEpoch atomic.Uint64
	// isAtMinVersion is set while nodes of the previous release may be running.
	isAtMinVersion atomic.Bool
	// minResignationTimeout is that of every node's multiraft.Config.
	minResignationTimeout time.Duration
}

func newTestCluster(t *testing.T, voters ...[]model.NodeID) *testCluster {
	return &testCluster{t: t, voters: voters, minResignationTimeout: transporttest.MinTimeout}
}

func (c *testCluster) GetClusterVersion() model.ClusterVersion {
	if c.isAtMinVersion.Load() {
		return model.MinClusterVersion
	}
	return model.SupportedClusterVersion
}

func (c *testCluster) GetShardCount() int { return len(c.voters) }

func (c *testCluster) GetReplicas(shard model.ShardID) []model.NodeID {
	if shard == model.SystemShard {
		return nil
	}
	return c.voters[shard-1]
}

type testNode struct {
	*Service
	t         *testing.T
	directory string
	network   *transport.Network
	extents   *filestore.Store
	host      *multiraft.Host
	workerMux *transport.Mux
	stop      func()
}

// startSingleOwner returns the only replica of the only shard.
func startSingleOwner(t *testing.T) *testNode {
	n := newTestCluster(t, []model.NodeID{1}).startNode(1)
	n.waitForLeader(1)
	return n
}

// startTwoReplicas returns the voters of the only shard.
func startTwoReplicas(t *testing.T) (owner, follower *testNode) {
	return newTestCluster(t, []model.NodeID{1, 2}).startOwnerAndFollower()
}

// startTwoResigningReplicas is startTwoReplicas for a test that waits until the owner has lost its quorum.
func startTwoResigningReplicas(t *testing.T) (owner, follower *testNode) {
	c := newTestCluster(t, []model.NodeID{1, 2})
	c.minResignationTimeout = 10 * time.Second
	return c.startOwnerAndFollower()
}

func (c *testCluster) startOwnerAndFollower() (owner, follower *testNode) {
	owner, follower = c.startNode(1), c.startNode(2)
	owner.takeLeadership(follower)
	return owner, follower
}

// startTwoShards returns the only replicas of shard 1 and of shard 2.
func startTwoShards(t *testing.T) (first, second leader) {
	c := newTestCluster(t, []model.NodeID{1}, []model.NodeID{2})
	firstNode, secondNode := c.startNode(1), c.startNode(2)
	return firstNode.waitForLeader(1), secondNode.waitForLeader(2)
}

func (c *testCluster) startNode(id model.NodeID) *testNode {
	n := c.startNodeWithoutMethods(id)
	n.Config.Replicas.RegisterMethods(n.workerMux)
	n.RegisterMethods(n.host)
	return n
}

// startNodeWithoutMethods returns a node that takes part in Raft. The test handles the calls to it.
func (c *testCluster) startNodeWithoutMethods(id model.NodeID) *testNode {
	t := c.t
	n := &testNode{t: t, directory: t.TempDir(), network: c.StartNetwork(t, id), workerMux: transport.NewMux()}
	var err error
	n.extents, err = filestore.Open(filepath.Join(n.directory, "blobs"), n.network, c)
	require.NoError(t, err)
	chunks, err := chunkcache.Open(chunkcache.Config{Directory: filepath.Join(n.directory, "cache"), Store: n.extents, Network: n.network, Nodes: c})
	require.NoError(t, err)
	chunks.RegisterWorkerMethods(n.workerMux)
	workers, err := worker.NewPool(worker.Config{
		DataDirectory: n.directory, ExtentDirectories: chunks.GetWriterDirectories(), Mux: n.workerMux, Counts: worker.ComputeCounts(8<<30, 2, 1, 0),
		KeepsPriority: true,
	})
	require.NoError(t, err)
	disk := diskspace.NewMonitor(n.directory)
	replicas, err := replica.Open(replica.Config{DataDirectory: n.directory, Network: n.network, Directory: c, Workers: workers, Extents: n.extents, Disk: disk})
	require.NoError(t, err)
	n.Service = NewService(Config{
		Clock:              c.openClock(n.network),
		MaxRepositoryBytes: 1 << 30, Network: n.network, Directory: c, Replicas: replicas, Workers: workers, Chunks: chunks, Disk: cmp.Or(c.ownerDisk, disk),
		RestoreWindow: c.retention, UnreachableRetention: c.retention, StepHook: c.stepHook,
		GetShardEpoch:     func(model.ShardID) uint64 { return c.shardEpoch.Load() },
		GetCommittedEpoch: func(model.ShardID) model.RecoveryEpoch { return 0 },
	})
	// The log is in memory, which saves a disk sync for each entry.
	logDirectory, err := os.MkdirTemp("/dev/shm", "owner-test-")
	require.NoError(t, err)
	n.host, err = multiraft.Open(multiraft.Config{
		Directory: logDirectory, Network: n.network, OpenStateMachine: n.OpenShard, GetReplicas: c.GetReplicas,
		MinResignationTimeout: c.minResignationTimeout,
	})
	require.NoError(t, err)
	n.stop = sync.OnceFunc(func() {
		n.network.Close()
		require.NoError(t, n.host.Close())
		require.NoError(t, replicas.Close())
		workers.Close()
		chunks.Close()
		n.extents.Close()
		require.NoError(t, os.RemoveAll(logDirectory))
	})
	t.Cleanup(n.stop)
	require.NoError(t, n.host.Start())
	for index, voters := range c.voters {
		if slices.Contains(voters, id) {
			require.NoError(t, n.host.Bootstrap(model.ShardID(index+1), voters))
		}
	}
	return n
}

func (n *testNode) waitForLeader(shard model.ShardID) (l leader) {
	waitUntil(n.t, func() bool {
		var err error
		l, err = n.findLeader(shard)
		return err == nil
	})
	return l
}

// takeLeadership returns once n leads shard 1, whose other voter is other.
func (n *testNode) takeLeadership(other *testNode) leader {
	waitUntil(n.t, func() bool {
		return other.host.GetGroup(1).TransferLeadership(n.t.Context(), n.network.Self()) == nil
	})
	return n.waitForLeader(1)
}

// callNode calls a method of n once, as a router would.
func callNode[Q, R any](n *testNode, method transport.Method[Q, R], request *Q) (*R, error) {
	return method.Call(n.t.Context(), n.network.Mux(), request)
}

// requireCall requires success. An attempt of newAttempt has the base 0, which expires in a test that writes
// for minutes. Such an attempt is repeated once with the base that the owner returns, as a router would.
func requireCall[Q, R any](n *testNode, method transport.Method[Q, R], request *Q) *R {
	n.t.Helper()
	response, err := callNode(n, method, request)
	if status.GetCode(err) == status.AttemptExpired {
		if attempt := reflect.ValueOf(request).Elem().FieldByName("Attempt"); attempt.IsValid() && attempt.FieldByName("BaseIndex").IsZero() {
			attempt.Set(reflect.ValueOf(model.Attempt{Nonce: rand.Uint64(), BaseIndex: status.Convert(err).Index}))
			response, err = callNode(n, method, request)
		}
	}
	require.NoError(n.t, err)
	return response
}

func getCallCode[Q, R any](n *testNode, method transport.Method[Q, R], request *Q) status.Code {
	_, err := callNode(n, method, request)
	return status.GetCode(err)
}

func requireCommand(t *testing.T, l leader, command catalog.Command) catalog.Outcome {
	t.Helper()
	outcome, err := l.Propose(&command)
	require.NoError(t, err)
	return outcome
}

func queryCatalog[T any](t *testing.T, l leader, query func(*catalog.Catalog) T) T {
	result, err := replica.QueryCatalog(l.Replica, query)
	require.NoError(t, err)
	return result
}

func newAttempt() model.Attempt { return model.Attempt{Nonce: rand.Uint64()} }

func newCreateCall(name string) *shardapi.CreateCall {
	return &shardapi.CreateCall{Attempt: newAttempt(), Request: shardapi.CreateRequest{Target: shardapi.Target{Name: name}, DefaultBranch: "main"}}
}

func (n *testNode) createTarget(name string) shardapi.Target {
	requireCall(n, shardapi.Create, newCreateCall(name))
	return shardapi.Target{Name: name, ID: n.getState(shardapi.Target{Name: name}).ID}
}

func (n *testNode) getState(target shardapi.Target) *model.RepoState {
	return &requireCall(n, shardapi.Get, &target).State
}

// newPushCall moves the branch main from parent, which may be zero, to a new commit. Its pack has
// extraObjectCount further blobs.
func newPushCall(target shardapi.Target, parent object.ID, extraObjectCount int) *shardapi.PushCall {
	var builder gittest.PackBuilder
	for range extraObjectCount {
		builder.AddObject(object.TypeBlob, fmt.Append(nil, rand.Uint64()))
	}
	update := model.RefUpdate{Name: "refs/heads/main", Old: parent, New: builder.AddCommit(fmt.Append(nil, rand.Uint64()), parent)}
	return &shardapi.PushCall{Attempt: newAttempt(), Request: shardapi.PushRequest{Target: target, Updates: []model.RefUpdate{update}, Pack: builder.Encode()}}
}

func (n *testNode) pushCommit(target shardapi.Target, parent object.ID) object.ID {
	n.t.Helper()
	call := newPushCall(target, parent, 0)
	require.Empty(n.t, requireCall(n, shardapi.Push, call).Result)
	return call.Request.Updates[0].New
}

func (n *testNode) readTip(target shardapi.Target) object.ID {
	n.t.Helper()
	return requireCall(n, shardapi.Advertise, &shardapi.AdvertiseCall{Target: target}).Advertisement.Refs.Refs[0].ID
}

// runCheckpoint saves shard 1 once n has applied what owner has.
func (n *testNode) runCheckpoint(owner *testNode) error {
	group, index := n.host.GetGroup(1), owner.host.GetGroup(1).GetStatus().Applied
	waitUntil(n.t, func() bool { return group.GetStatus().Applied >= index })
	return group.Checkpoint(n.t.Context())
}
