package placement

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

// startService runs a node whose data shards store nothing.
func startService(t *testing.T, name string, seeds ...string) *Service {
	self, dataDirectory := model.NewNodeID(name), t.TempDir()
	directory := openTestDirectory(t, dataDirectory, self)
	network, err := transport.NewNetwork(transport.Config{
		Self: self, Secret: []byte(t.Name()), ListenAddress: "127.0.0.1:0", Resolve: directory.ResolveAddress, MinTimeout: transporttest.MinTimeout,
	})
	require.NoError(t, err)
	receiver := NewReceiver(directory, network)
	host, err := multiraft.Open(multiraft.Config{
		Directory: filepath.Join(dataDirectory, "log"), Network: network, CheckpointBytes: 16 << 20,
		OpenStateMachine: func(_ *multiraft.Host, shard model.ShardID) (multiraft.StateMachine, error) {
			if shard != model.SystemShard {
				return emptyStateMachine{}, nil
			}
			return receiver.OpenStateMachine()
		},
		GetReplicas: directory.GetReplicas, OnLiveness: receiver.RecordLiveness,
	})
	require.NoError(t, err)
	require.NoError(t, host.Start())
	s := Start(Config{
		Seeds: seeds, Host: host, Receiver: receiver, Shards: new(noDataShards),
		Identity:  plan.Identity{Name: name, Address: network.Address(), StartedAt: time.Now().UnixNano()},
		Directory: directory, Network: network, GracePeriod: time.Hour, MaxMovesPerNode: 1, capacity: new(fixedCapacity),
	})
	network.Serve()
	t.Cleanup(func() {
		require.NoError(t, s.Close())
		require.NoError(t, host.Close())
		network.Close()
		// Close does not wait for handlers, so one can create a file during the removal, which TempDir attempts only once.
		require.Eventually(t, func() bool { return os.RemoveAll(dataDirectory) == nil }, time.Minute, time.Millisecond)
	})
	return s
}

func startSystemShard(t *testing.T) []*Service { return startShards(t, 0) }

func startShards(t *testing.T, dataShardCount int) []*Service {
	var services []*Service
	var nodes []plan.Node
	var addresses []string
	for index := range plan.ReplicationFactor {
		s := startService(t, fmt.Sprintf("n%d", index))
		services, nodes, addresses = append(services, s), append(nodes, plan.NewNode(s.Identity)), append(addresses, s.Identity.Address)
	}
	client, err := NewClient([]byte(t.Name()), addresses)
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = callAll(ctx, client, prepareMapMethod, plan.NewMap("test", nodes, dataShardCount))
	require.NoError(t, err)
	_, err = callAll(ctx, client, activateMapMethod, &activateRequest{"test"})
	require.NoError(t, err)
	require.NoError(t, client.WaitUntilServing(ctx))
	return services
}

// A node whose cached map wrongly omits one of its replicas calls destroyReplica.
func TestService_DestroyReplica_keepsCommittedMember(t *testing.T) {
	services := startSystemShard(t)
	for _, s := range services {
		err := retryDuringElection(t.Context(), func(ctx context.Context) error { return s.destroyReplica(ctx, model.SystemShard) })
		require.Equal(t, status.Conflict, status.GetCode(err), "error: %v", err)
	}
	for _, s := range services {
		s.Network.Close()
		require.Error(t, s.destroyReplica(t.Context(), model.SystemShard), "without a quorum")
		require.NotNil(t, s.Host.GetGroup(model.SystemShard))
	}
}

func TestService_AdmitNode_refusesAnotherCluster(t *testing.T) {
	s := startSystemShard(t)[0]
	caller := &callerInfo{Identity: plan.Identity{Name: "other", Address: "other:1", StartedAt: 1}, ClusterID: "other"}
	require.Equal(t, status.Conflict, status.GetCode(s.acceptNode(t.Context(), caller)))
	_, isKnown := s.Directory.ResolveAddress(model.NewNodeID("other"))
	require.False(t, isKnown)
}

// noDataShards serves a cluster that has only the system shard.
type noDataShards struct {
	DataShards
	usedBytes        atomic.Int64
	hasRefusedExtent atomic.Bool
}

const testDiskBytes = 10 << 30

func (*noDataShards) ListStoredShards() []model.ShardID { return nil }

func (s *noDataShards) GetFreeBytes() int64 { return testDiskBytes - s.usedBytes.Load() }

func (s *noDataShards) HasRefusedExtent() bool { return s.hasRefusedExtent.Load() }

// A leader that was cut off does not know that its successor has made the caller a voter.
func TestService_ConfirmRemoval_needsAQuorum(t *testing.T) {
	prerequisite.SkipIfShort(t)
	services := startSystemShard(t)
	request := &replicaRequest{Shard: model.SystemShard, Caller: model.NewNodeID("former")}
	var leader *Service
	require.Eventually(t, func() bool {
		for _, leader = range services {
			if _, err := leader.handleConfirmRemoval(t.Context(), request); err == nil {
				return true
			}
		}
		return false
	}, time.Minute, time.Millisecond)
	leader.Network.Close()
	_, err := leader.handleConfirmRemoval(t.Context(), request)
	require.Error(t, err)
}

// The lock is held from the confirmation of a removal until the destruction, and a promotion needs this answer.
func TestService_PrepareReplica_failsWhileTheReplicaMayBeDestroyed(t *testing.T) {
	s := startSystemShard(t)[0]
	prepareReplica := func(shard model.ShardID) error {
		_, err := s.handlePrepareReplica(t.Context(), &replicaRequest{Shard: shard})
		return err
	}
	var unlock func()
	require.Eventually(t, func() bool {
		unlock, _ = s.lockShard(model.SystemShard)
		return unlock != nil
	}, time.Minute, time.Millisecond)
	require.Error(t, prepareReplica(model.SystemShard))
	unlock()
	require.Eventually(t, func() bool { return prepareReplica(model.SystemShard) == nil }, time.Minute, time.Millisecond)
	require.Equal(t, status.Conflict, status.GetCode(prepareReplica(1)), "the map does not assign shard 1 to the node")
}

func TestService_RecreateShard_refusesIfAnyHolderHasData(t *testing.T) {
	running := startSystemShard(t)[0]
	require.Eventually(t, func() bool { return running.Host.GetGroup(model.SystemShard).GetStatus().Applied > 0 }, time.Minute, time.Millisecond)
	holders := []model.NodeID{running.self}
	for _, shard := range []plan.Shard{{Replicas: holders}, {Leaving: holders}} {
		changed := *running.getMap().Map
		changed.Shards, changed.Version = []plan.Shard{shard}, math.MaxUint64 // No node has a newer map.
		s := &Service{Config: Config{Network: running.Network, Directory: openTestDirectory(t, t.TempDir(), running.self)}}
		s.Directory.view.Store(&mapView{Map: &changed})
		require.ErrorContains(t, s.RecreateShard(t.Context(), model.SystemShard, 1), "has data of shard")
	}
}
