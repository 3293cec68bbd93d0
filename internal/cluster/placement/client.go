package placement

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	shardsPerNode = 16
	// maxShardCount keeps the whole map within one log entry and one RPC.
	maxShardCount = 32768

	initializeConcurrency   = 64
	initializeRetryInterval = 25 * time.Millisecond
)

// ErrInitialized is returned by Initialize if a node already belongs to a cluster.
var ErrInitialized = errors.New("the cluster is already initialized")

// GetDefaultShardCount returns the recommended number of data shards for nodeCount nodes.
func GetDefaultShardCount(nodeCount int) int {
	return shardsPerNode * max(nodeCount, plan.ReplicationFactor)
}

// Client calls a fixed set of nodes from outside the cluster.
type Client struct {
	network   *transport.Network
	addresses []string
}

// NewClient returns a client of the nodes with the given peer addresses.
func NewClient(secret []byte, addresses []string) (*Client, error) {
	network, err := transport.NewNetwork(transport.Config{
		Self: model.NewNodeID(rand.Text()), Secret: secret, ListenAddress: "127.0.0.1:0",
		Resolve: func(model.NodeID) (string, bool) { return "", false },
	})
	return &Client{network, addresses}, err
}

// Close closes the client's connections.
func (c *Client) Close() { c.network.Close() }

// Initialize creates a cluster with shardCount data shards from the client's nodes, which must
// be empty, and returns its id. It waits for the nodes until ctx ends.
//
// It has two phases. Every node first prepares the map in memory. A node then bootstraps its
// groups when it is told to, or when it sees that a seed has. A node therefore bootstraps only
// in a process that was empty before the cluster existed, never after losing its disk.
func (c *Client) Initialize(ctx context.Context, shardCount int) (clusterID string, err error) {
	if len(c.addresses) == 0 || shardCount < 1 || shardCount > maxShardCount {
		return "", status.Errorf(status.Invalid, "got %d nodes and %d shards, expected at least 1 node and 1 to %d shards",
			len(c.addresses), shardCount, maxShardCount)
	}
	clusterID = strings.ToLower(rand.Text())
	nodes, version, err := c.listEmptyNodes(ctx)
	if err != nil {
		return "", err
	}
	initial := plan.NewMap(clusterID, nodes, shardCount)
	initial.ClusterVersion = version
	if err := callAll(ctx, c, prepareMapMethod, initial); err != nil {
		return "", err
	}
	return clusterID, callAll(ctx, c, activateMapMethod, &activateRequest{clusterID})
}

// listEmptyNodes also returns the highest cluster version that all the nodes support.
func (c *Client) listEmptyNodes(ctx context.Context) (nodes []plan.Node, version model.ClusterVersion, err error) {
	version = model.SupportedClusterVersion
	addressByName := map[string]string{}
	for _, address := range c.addresses {
		described, err := retryUntilSuccess(ctx, func() (*description, error) { return c.describeNode(ctx, address) })
		if err != nil {
			return nil, 0, err
		}
		if err := described.checkEmpty(); err != nil {
			return nil, 0, err
		}
		identity := described.CallerInfo.Identity
		if other, found := addressByName[identity.Name]; found {
			return nil, 0, status.Errorf(status.Invalid, "the nodes at %s and %s are both named %s", other, address, identity.Name)
		}
		addressByName[identity.Name] = address
		nodes = append(nodes, plan.NewNode(identity))
		version = min(version, described.CallerInfo.SupportedVersion)
	}
	return nodes, version, nil
}

func (c *Client) describeNode(ctx context.Context, address string) (*description, error) {
	described, err := describeMethod.Call(ctx, c.network.Seed(address), &empty{})
	if err != nil {
		return nil, fmt.Errorf("reach the node at %s: %w", address, err)
	}
	return described, nil
}

// WaitUntilServing returns once the client's nodes are ready and every shard among them has a
// leader that all their voters follow.
func (c *Client) WaitUntilServing(ctx context.Context) error {
	_, err := retryUntilSuccess(ctx, func() (empty, error) { return empty{}, c.checkServing(ctx) })
	return err
}

func (c *Client) checkServing(ctx context.Context) error {
	replicasByShard, shardCount := map[model.ShardID][]replicaState{}, 0
	for _, address := range c.addresses {
		described, err := c.describeNode(ctx, address)
		if err != nil {
			return err
		}
		if !described.IsReady {
			return fmt.Errorf("node %s is not ready", described.CallerInfo.Identity.Name)
		}
		shardCount = described.ShardCount
		for _, replica := range described.Replicas {
			replicasByShard[replica.Shard] = append(replicasByShard[replica.Shard], replica)
		}
	}
	for shard := range model.ShardID(shardCount) {
		leader := findLeader(replicasByShard[shard])
		if leader == nil {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		for _, replica := range replicasByShard[shard] {
			if slices.Contains(leader.Voters, replica.Node) && !replica.isVoterOf(leader) {
				return fmt.Errorf("a voter of shard %d is recovering", shard)
			}
		}
	}
	return nil
}

// retryUntilSuccess repeats operation until it succeeds. When ctx ends, it returns the last
// error that was not caused by that.
func retryUntilSuccess[T any](ctx context.Context, operation func() (T, error)) (result T, lastErr error) {
	for {
		result, err := operation()
		if err == nil {
			return result, nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !wait.Sleep(ctx, initializeRetryInterval) {
			return result, lastErr
		}
	}
}

// callAll calls an idempotent method on every node. It repeats unanswered calls, because
// stopping halfway through activation would leave shards without a bootstrapped replica.
func callAll[Q any](ctx context.Context, c *Client, method transport.Method[Q, empty], request *Q) error {
	var calls errgroup.Group
	calls.SetLimit(initializeConcurrency)
	for _, address := range c.addresses {
		calls.Go(func() error {
			if err := retryTransientErrors(ctx, func(ctx context.Context) error {
				_, err := method.Call(ctx, c.network.Seed(address), request)
				return err
			}); err != nil {
				return fmt.Errorf("initialize the node at %s: %w", address, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (d *description) checkEmpty() error {
	if d.CallerInfo.ClusterID != "" || len(d.Replicas) > 0 {
		return fmt.Errorf("%w: node %s belongs to cluster %q", ErrInitialized, d.CallerInfo.Identity.Name, d.CallerInfo.ClusterID)
	}
	return nil
}
