// Package transporttest connects networks on loopback sockets for tests.
package transporttest

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// MinTimeout is the transport.Config.MinTimeout of a test in which no peer becomes silent.
const MinTimeout = 2 * time.Minute

// Cluster is a set of networks that resolve each other. It is also a model.Directory
// with one data shard. The zero value is an empty cluster.
type Cluster struct {
	// Replicas is the result of GetReplicas for every shard.
	Replicas []model.NodeID
	// DetectsSilence gives the networks the timeouts of a real node, which also expire on a starved machine.
	// Without it, they have MinTimeout. A closed network fails its calls at once in both cases.
	DetectsSilence bool

	mutex     sync.Mutex
	secret    []byte
	addresses map[model.NodeID]string
}

// StartNetwork starts a serving network on a free port, and closes it when the test ends.
// Starting a node again replaces its address.
func (c *Cluster) StartNetwork(t testing.TB, node model.NodeID) *transport.Network {
	config := transport.Config{Self: node, Secret: c.getSecret(), ListenAddress: "127.0.0.1:0", Resolve: c.Resolve}
	if !c.DetectsSilence {
		config.MinTimeout = MinTimeout
	}
	network, err := transport.NewNetwork(config)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	network.Serve()
	c.SetAddress(node, network.Address())
	return network
}

// getSecret returns a secret that no other Cluster has. The port of a closed network may go to
// a node with the same id in a parallel test, which must not accept this cluster's dials.
func (c *Cluster) getSecret() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.secret == nil {
		c.secret = []byte(rand.Text())
	}
	return c.secret
}

// SetAddress directs later dials of node to address, such as that of a proxy.
func (c *Cluster) SetAddress(node model.NodeID, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addresses == nil {
		c.addresses = map[model.NodeID]string{}
	}
	c.addresses[node] = address
}

// Resolve returns the address of node.
func (c *Cluster) Resolve(node model.NodeID) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address, ok := c.addresses[node]
	return address, ok
}

// GetShardCount returns 1.
func (c *Cluster) GetShardCount() int { return 1 }

// GetReplicas returns c.Replicas.
func (c *Cluster) GetReplicas(model.ShardID) []model.NodeID { return c.Replicas }

// GetNodeName returns "node" followed by the id.
func (c *Cluster) GetNodeName(node model.NodeID) string { return fmt.Sprintf("node%d", node) }

// ListLiveNodes returns every node that has an address, including closed ones.
func (c *Cluster) ListLiveNodes() []model.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.addresses))
}

// GetClusterVersion returns the version of a new cluster.
func (c *Cluster) GetClusterVersion() model.ClusterVersion { return model.SupportedClusterVersion }

// RaiseClusterVersion does nothing, because the version is the highest one.
func (c *Cluster) RaiseClusterVersion(model.ClusterVersion) error { return nil }
