package multiraft

import (
	"context"
	"hash/crc32"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const testShard model.ShardID = 1

// checksumState is the checksum of all entries up to position.
type checksumState struct {
	position Position
	checksum uint32
}

type replicaKey struct {
	node  model.NodeID
	shard model.ShardID
}

// checksumMachine is a StateMachine whose checkpoints are stored in the testCluster.
type checksumMachine struct {
	cluster *testCluster
	key     replicaKey
	state   checksumState
}

func (m *checksumMachine) GetCheckpoint() Position { return m.state.position }

func (m *checksumMachine) Apply(index uint64, data []byte) any {
	if index != m.state.position.Index+1 {
		m.cluster.t.Errorf("%v applied index %d after %d", m.key, index, m.state.position.Index)
	}
	m.state.position.Index, m.state.checksum = index, crc32.Update(m.state.checksum, crc32.IEEETable, data)
	return m.state
}

func (m *checksumMachine) BeginCheckpoint(position Position) func(context.Context) error {
	captured := checksumState{position, m.state.checksum}
	return func(context.Context) error {
		m.cluster.checkpoints.Store(m.key, captured)
		return nil
	}
}

func (m *checksumMachine) FetchSnapshot(_ context.Context, from model.NodeID) (Position, func() error, error) {
	fetched := m.cluster.loadCheckpoint(replicaKey{from, m.key.shard})
	return fetched.position, func() error {
		m.state = fetched
		m.cluster.checkpoints.Store(m.key, fetched)
		return nil
	}, nil
}

func (m *checksumMachine) Destroy() error {
	m.cluster.checkpoints.Delete(m.key)
	return nil
}

// testCluster runs hosts on loopback sockets and real files.
type testCluster struct {
	t               testing.TB
	networks        transporttest.Cluster
	checkpointBytes int64
	checkpoints     sync.Map
	liveness        sync.Map
	directories     map[model.NodeID]string
	hosts           map[model.NodeID]*Host
	// checksum covers the entries that proposeEntry has committed.
	checksum uint32
}

// startCluster bootstraps shardCount groups on the nodes 1 to nodeCount.
func startCluster(t testing.TB, nodeCount model.NodeID, shardCount model.ShardID, checkpointBytes int64) *testCluster {
	c := &testCluster{t: t, checkpointBytes: checkpointBytes, directories: map[model.NodeID]string{}, hosts: map[model.NodeID]*Host{}}
	for index := range nodeCount {
		c.networks.Replicas = append(c.networks.Replicas, index+1)
	}
	for _, node := range c.networks.Replicas {
		c.startNode(node)
	}
	var bootstraps errgroup.Group
	for index := range shardCount {
		for _, host := range c.hosts {
			bootstraps.Go(func() error { return host.Bootstrap(index+1, c.networks.Replicas) })
		}
	}
	require.NoError(t, bootstraps.Wait())
	return c
}

func (c *testCluster) loadCheckpoint(key replicaKey) checksumState {
	stored, _ := c.checkpoints.Load(key)
	state, _ := stored.(checksumState)
	return state
}

// createLogDirectory returns a directory on tmpfs for a test, and on disk for a benchmark. The
// tests decide which node leads, and a stalled disk would move the leadership.
func createLogDirectory(t testing.TB) string {
	if _, isBenchmark := t.(*testing.B); !isBenchmark {
		if directory, err := os.MkdirTemp("/dev/shm", "multiraft-test-"); err == nil {
			t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
			return directory
		}
	}
	return t.TempDir()
}

func (c *testCluster) newConfig(network *transport.Network) Config {
	node := network.Self()
	if c.directories[node] == "" {
		c.directories[node] = createLogDirectory(c.t)
	}
	return Config{Directory: c.directories[node], Network: network, CheckpointBytes: c.checkpointBytes,
		OpenStateMachine: func(_ *Host, shard model.ShardID) (StateMachine, error) {
			key := replicaKey{node, shard}
			return &checksumMachine{c, key, c.loadCheckpoint(key)}, nil
		},
		GetReplicas: func(shard model.ShardID) []model.NodeID {
			first := int(shard-1) % len(c.networks.Replicas)
			return append(append([]model.NodeID(nil), c.networks.Replicas[first:]...), c.networks.Replicas[:first]...)
		},
		OnLiveness: func(peer model.NodeID, isLive bool) { c.liveness.Store(peer, isLive) },
	}
}

func (c *testCluster) startNode(node model.NodeID) *Host {
	host, err := Open(c.newConfig(c.networks.StartNetwork(c.t, node)))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	require.NoError(c.t, host.Start())
	c.hosts[node] = host
	return host
}

// stopNode disconnects node before closing it, so that its peers see a crash.
func (c *testCluster) stopNode(node model.NodeID) {
	c.hosts[node].config.Network.Close()
	require.NoError(c.t, c.hosts[node].Close())
	delete(c.hosts, node)
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 5*time.Millisecond)
}

func (c *testCluster) waitForLeader(shard model.ShardID) (leader *Group, term uint64) {
	c.t.Helper()
	c.waitUntil(func() bool {
		for _, host := range c.hosts {
			if leader = host.GetGroup(shard); leader != nil {
				if term, _ = leader.ConfirmLeadership(c.t.Context()); term != 0 {
					return true
				}
			}
		}
		return false
	})
	return leader, term
}

// proposeEntry commits data in testShard, checks that the leader has applied every earlier entry,
// and returns the index.
func (c *testCluster) proposeEntry(data []byte) uint64 {
	c.t.Helper()
	var result any
	var err error
	// A leader refuses proposals while it demotes a stopped node.
	for isRefused := true; isRefused; isRefused = status.GetCode(err) == status.NotLeader {
		leader, term := c.waitForLeader(testShard)
		result, err = leader.Propose(term, data)
	}
	require.NoError(c.t, err)
	c.checksum = crc32.Update(c.checksum, crc32.IEEETable, data)
	require.Equal(c.t, c.checksum, result.(checksumState).checksum)
	return result.(checksumState).position.Index
}

// requireCompleteState checks the state of node by making it the leader.
func (c *testCluster) requireCompleteState(node model.NodeID) {
	c.t.Helper()
	c.waitUntil(func() bool {
		for _, host := range c.hosts {
			if group := host.GetGroup(testShard); group != nil {
				// Both calls succeed only on the leader. The first undoes a demotion, as placement would.
				_ = group.Promote(c.t.Context(), node)
				_ = group.TransferLeadership(c.t.Context(), node)
			}
		}
		_, err := c.hosts[node].GetGroup(testShard).GetLeaderTerm()
		return err == nil
	})
	c.proposeEntry([]byte("check"))
}
