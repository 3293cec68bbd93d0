package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const (
	// DefaultShardCount gives each of 1,000 nodes eight shards to lead. See journal/design/sleeping-groups.md.
	DefaultShardCount = 8192
	// bootstrapTerm is the Raft term of a new group until its first election.
	bootstrapTerm = 1
)

// ErrInitialized is returned by Initialize if a node already belongs to a complete cluster.
var ErrInitialized = errors.New("the cluster is already initialized")

// GetMaxOmittedCount returns how many of nodeCount initial nodes may join later: a tenth, rounded
// up, if enough remain for every replica.
func GetMaxOmittedCount(nodeCount int) int {
	return max(min((nodeCount+9)/10, nodeCount-plan.ReplicationFactor), 0)
}

// Initialization describes a new cluster.
type Initialization struct {
	ClusterID             string
	NodeCount, ShardCount int
	// IsResumed is set if an earlier call of Initialize began to create the cluster.
	IsResumed bool
	// firstAddress is that of the node with the lowest id. It is empty if IsResumed is set.
	firstAddress string
}

// Initialize creates a cluster with shardCount data shards from the client's nodes, which must
// be empty, or completes an interrupted creation. It waits for the nodes until ctx ends.
//
// It has two phases. Every node first prepares the map in memory. A node then bootstraps its
// groups when it is told to, or when it sees that a seed has. A node therefore bootstraps only
// in a process that was empty before the cluster existed, never after losing its disk.
func (c *Client) Initialize(ctx context.Context, shardCount int) (*Initialization, error) {
	if len(c.addresses) == 0 || shardCount < 1 || shardCount > model.MaxShardCount {
		return nil, status.Errorf(status.Invalid, "got %d nodes and %d shards, expected at least 1 node and 1 to %d shards",
			len(c.addresses), shardCount, model.MaxShardCount)
	}
	created, err := c.prepareCluster(ctx, shardCount)
	if err != nil {
		return nil, err
	}
	if !created.IsResumed {
		if err := c.activateArbiter(ctx, created); err != nil {
			return nil, err
		}
	}
	_, err = callAll(ctx, c, activateMapMethod, &activateRequest{created.ClusterID})
	return created, err
}

// activateArbiter decides between concurrent calls of Initialize; see handlePrepareMap.
func (c *Client) activateArbiter(ctx context.Context, created *Initialization) error {
	arbiter := &Client{network: c.network, addresses: []string{created.firstAddress}}
	if _, err := callAll(ctx, arbiter, activateMapMethod, &activateRequest{created.ClusterID}); err != nil {
		return err
	}
	descriptions, err := callAll(ctx, arbiter, describeMethod, &empty{})
	if err == nil && descriptions[0].CallerInfo.ClusterID != created.ClusterID {
		return status.Errorf(status.Conflict, "the node at %s has restarted or is used by another init; repeat the command", created.firstAddress)
	}
	return err
}

// prepareCluster starts again if it omits a node of the map, because a new group needs all its voters.
func (c *Client) prepareCluster(ctx context.Context, shardCount int) (*Initialization, error) {
	for {
		omittedCount := len(c.Omitted)
		descriptions, err := callAll(ctx, c, describeMethod, &empty{})
		if err != nil {
			return nil, err
		}
		if len(c.Omitted) > omittedCount {
			continue // The descriptions are as old as the wait for the omitted nodes.
		}
		if index := slices.IndexFunc(descriptions, (*description).isMember); index >= 0 {
			return findInterruptedCreation(descriptions[index], descriptions)
		}
		initial, err := c.planCluster(descriptions, shardCount)
		if err != nil {
			return nil, err
		}
		_, err = callAll(ctx, c, prepareMapMethod, initial)
		if err != nil {
			return nil, err
		}
		if len(c.Omitted) == omittedCount {
			created := &Initialization{ClusterID: initial.ClusterID, NodeCount: len(initial.Nodes), ShardCount: shardCount}
			created.firstAddress = c.addresses[slices.IndexFunc(descriptions, func(described *description) bool {
				return described.CallerInfo.Identity.Name == initial.Nodes[0].Name
			})]
			return created, nil
		}
	}
}

// findInterruptedCreation returns the cluster of member if a node has not activated its map, or a shard has never had an election.
func findInterruptedCreation(member *description, descriptions []*description) (*Initialization, error) {
	found := &Initialization{ClusterID: member.CallerInfo.ClusterID, NodeCount: len(descriptions), ShardCount: member.ShardCount - 1}
	hasElected := map[model.ShardID]bool{}
	for _, described := range descriptions {
		if described.isMember() && (found.ClusterID == "" || described.CallerInfo.ClusterID != found.ClusterID) {
			return nil, described.checkEmpty()
		}
		if described.CallerInfo.PreparedClusterID == found.ClusterID {
			found.IsResumed = true
		}
		for _, replica := range described.Replicas {
			if replica.Term > 0 { // Otherwise the replica is empty.
				hasElected[replica.Shard] = hasElected[replica.Shard] || replica.Term > bootstrapTerm
			}
		}
	}
	for _, isElected := range hasElected {
		found.IsResumed = found.IsResumed || !isElected
	}
	if !found.IsResumed {
		return nil, member.checkEmpty()
	}
	return found, nil
}

// planCluster returns the first map, at the highest cluster version that all the nodes support.
func (c *Client) planCluster(descriptions []*description, shardCount int) (*plan.Map, error) {
	// Otherwise the omitted nodes could never join, or could be the seeds of an existing cluster.
	if len(c.Omitted) > 0 && !slices.ContainsFunc(descriptions, func(described *description) bool { return described.HasReachedSeed }) {
		return nil, fmt.Errorf("cannot continue without %d nodes, because no other node has reached a seed: %w", len(c.Omitted), joinFailures(c.Omitted))
	}
	var nodes []plan.Node
	version, addressByName := model.SupportedClusterVersion, map[string]string{}
	for index, described := range descriptions {
		identity, address := described.CallerInfo.Identity, c.addresses[index]
		if other, found := addressByName[identity.Name]; found {
			return nil, status.Errorf(status.Invalid, "the nodes at %s and %s are both named %s", other, address, identity.Name)
		}
		addressByName[identity.Name] = address
		nodes = append(nodes, plan.NewNode(identity))
		version = min(version, described.CallerInfo.SupportedVersion)
	}
	initial := plan.NewMap(model.NewClusterID(version), nodes, shardCount)
	initial.ClusterVersion, initial.Retirements = version, expireUnrecordedKeys(descriptions)
	initial.AddSystemVoters()
	return initial, nil
}

// WaitUntilServing returns once the client's nodes are ready and every shard among them has had a
// leader that all their voters followed.
func (c *Client) WaitUntilServing(ctx context.Context) error {
	// In a large cluster some leadership is being transferred at most moments.
	hasServed := map[model.ShardID]bool{}
	return c.retryWhile(ctx, func(err error) bool { return err != nil }, func() error { return c.checkServing(ctx, hasServed) })
}

func (c *Client) checkServing(ctx context.Context, hasServed map[model.ShardID]bool) error {
	descriptions, err := callAll(ctx, c, describeMethod, &empty{})
	if err != nil {
		return err
	}
	var failures []error
	replicasByShard, shardCount := map[model.ShardID][]replicaState{}, 0
	for _, described := range descriptions {
		if !described.IsReady {
			failures = append(failures, fmt.Errorf("node %s is not ready", described.CallerInfo.Identity.Name))
		}
		shardCount = max(shardCount, described.ShardCount)
		for _, replica := range described.Replicas {
			replicasByShard[replica.Shard] = append(replicasByShard[replica.Shard], replica)
		}
	}
	for shard := range model.ShardID(shardCount) {
		hasServed[shard] = hasServed[shard] || isServing(replicasByShard[shard])
		if !hasServed[shard] {
			failures = append(failures, fmt.Errorf("shard %d has no leader that all its voters follow", shard))
		}
	}
	return joinFailures(failures)
}

func isServing(replicas []replicaState) bool {
	leader := findLeader(replicas)
	return leader != nil && !slices.ContainsFunc(replicas, func(replica replicaState) bool {
		return slices.Contains(leader.Voters, replica.Node) && !replica.isVoterOf(leader)
	})
}

func (d *description) isMember() bool { return d.CallerInfo.ClusterID != "" || len(d.Replicas) > 0 }

func (d *description) checkEmpty() error {
	if d.isMember() {
		return fmt.Errorf("%w: node %s belongs to cluster %q", ErrInitialized, d.CallerInfo.Identity.Name, d.CallerInfo.ClusterID)
	}
	return nil
}
