package owner

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/leaktest"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
)

func TestMain(m *testing.M) {
	maxInheritedGrowthBytes = testGrowthBytes
	worker.RunIfRequested()
	// All nodes share the limiter of this process. At this size, the load of one test neither delays nor refuses the requests of another.
	const limiterCPUCount = 4096
	sharedLimiter := limiter.New(limiterCPUCount, func() time.Duration { return 0 })
	limiter.Get = func() *limiter.Limiter { return sharedLimiter }
	leaktest.RunTests(m)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 2*time.Minute, 5*time.Millisecond)
}

// startLeader returns the only replica of shard 1. handleUnpin stands for all other shards.
func startLeader(t *testing.T, handleUnpin func(context.Context, *fork.PinCall) (*actorapi.Empty, error)) leader {
	return startLeaderInDirectory(t, t.TempDir(), handleUnpin)
}

func startLeaderInDirectory(t *testing.T, directory string, handleUnpin func(context.Context, *fork.PinCall) (*actorapi.Empty, error)) (l leader) {
	cluster := &transporttest.Cluster{Replicas: []model.NodeID{1}}
	network := cluster.StartNetwork(t, 1)
	fork.UnpinMethod.Handle(network.Mux(), handleUnpin)
	extents, err := filestore.Open(filepath.Join(directory, "blobs"), network, cluster)
	require.NoError(t, err)
	t.Cleanup(extents.Close)
	workers, err := worker.NewPool(worker.Config{DataDirectory: directory, Mux: transport.NewMux(), Counts: worker.ComputeCounts(8<<30, 2, 1, 0)})
	require.NoError(t, err)
	t.Cleanup(workers.Close)
	disk := diskspace.NewMonitor(directory)
	replicas, err := replica.Open(replica.Config{DataDirectory: directory, Network: network, Directory: cluster, Workers: workers, Extents: extents, Disk: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, replicas.Close()) })
	s := NewService(Config{Network: network, Directory: cluster, Replicas: replicas, Workers: workers, Disk: disk})
	host, err := multiraft.Open(multiraft.Config{
		Directory: filepath.Join(directory, "log"), Network: network, OpenStateMachine: s.OpenShard, GetReplicas: cluster.GetReplicas,
		MinResignationTimeout: transporttest.MinTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	require.NoError(t, host.Start())
	require.NoError(t, host.Bootstrap(1, cluster.Replicas))
	waitUntil(t, func() bool {
		l, err = s.findLeader(1)
		return err == nil
	})
	return l
}

// addDeletedFork commits the creation and deletion of a fork of a repository in parentShard.
func addDeletedFork(l leader, id model.RepoID, parentShard model.ShardID) error {
	fork := &model.Repository{State: model.RepoState{ID: id}, Name: fmt.Sprintf("forks/%s", id), ParentID: model.NewRepoID(parentShard)}
	_, err := l.Propose(&catalog.Command{Create: fork})
	if err == nil {
		_, err = l.Propose(&catalog.Command{Delete: &id})
	}
	return err
}

func waitForCatalog(t *testing.T, l leader, condition func(*catalog.Catalog) bool) {
	t.Helper()
	waitUntil(t, func() bool {
		isMet, _ := replica.QueryCatalog(l.Replica, condition)
		return isMet
	})
}

func TestExpiry_proceedsWhileParentShardDoesNotAnswer(t *testing.T) {
	unpinStarted := wait.NewSignal()
	l := startLeader(t, func(ctx context.Context, _ *fork.PinCall) (*actorapi.Empty, error) {
		unpinStarted.Notify()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	require.NoError(t, addDeletedFork(l, model.NewRepoID(1), 2))
	<-unpinStarted

	expiring := &model.Repository{State: model.RepoState{ID: model.NewRepoID(1)}, Name: "a/expiring", ExpiresAt: time.Now().UnixMilli()}
	_, err := l.Propose(&catalog.Command{Create: expiring})
	require.NoError(t, err)
	waitForCatalog(t, l, func(c *catalog.Catalog) bool { return c.FindRepository(expiring.Name) == nil })
}

func TestMaintenance_collectsForkBehindFullBatchOfFailures(t *testing.T) {
	const failingShard, workingShard = 2, 3
	l := startLeader(t, func(_ context.Context, call *fork.PinCall) (*actorapi.Empty, error) {
		if call.Key.Parent.Shard() == failingShard {
			return nil, status.Errorf(status.Overloaded, "the shard refuses every call")
		}
		return nil, nil
	})
	var proposals errgroup.Group
	for range fork.FinalizeBatchSize {
		proposals.Go(func() error { return addDeletedFork(l, model.NewRepoID(1), failingShard) })
	}
	require.NoError(t, proposals.Wait())

	lastID := model.NewRepoID(2) // An id starts with its shard, so this one sorts last.
	require.NoError(t, addDeletedFork(l, lastID, workingShard))
	waitForCatalog(t, l, func(c *catalog.Catalog) bool { return c.GetRepository(lastID) == nil })
}
