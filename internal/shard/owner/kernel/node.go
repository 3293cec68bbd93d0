// Package kernel has what every feature of a shard's owner uses. A Leader proposes commands, reads the confirmed
// catalog, calls actors and reads the cluster's clock, and Config.StepHook can fail the first three. A Shard lives as
// long as its replica, and runs the features' loops. A Feature attaches a package's state and methods to each Shard.
package kernel

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
)

// Config holds the dependencies of a Node.
type Config struct {
	Network   *transport.Network
	Directory model.Directory
	Clock     *clock.Clock
	Replicas  *replica.Store
	Workers   *worker.Pool
	Chunks    *chunkcache.Cache
	Disk      *diskspace.Monitor
	// GetShardEpoch is placement.Directory.GetShardEpoch.
	GetShardEpoch func(model.ShardID) uint64
	// GetCommittedEpoch is placement.Directory.GetCommittedEpoch.
	GetCommittedEpoch func(model.ShardID) model.RecoveryEpoch
	// RestoreWindow is how long a deleted or expired repository can be restored.
	RestoreWindow time.Duration
	// UnreachableRetention is how long an unreachable object stays readable.
	UnreachableRetention time.Duration
	// LFSProtection is how long an upload, or the answer that an object is already stored, protects an LFS object.
	LFSProtection time.Duration
	// FeedLimits applies to the feeds of namespaces. The zero value selects those of cluster version 4.
	FeedLimits catalog.FeedLimits
	// MaxRepositoryBytes limits the repositories that have no MaxBytes.
	MaxRepositoryBytes int64

	// StepHook is nil outside tests.
	StepHook StepHook
}

// Node has the shards of which this node has a replica.
type Node struct {
	Config *Config
	Router *router.Router
	// ProposeWithEvents, if not nil, proposes each command that may add to the outbox, by calling Leader.CommitCommand.
	ProposeWithEvents func(Leader, *catalog.Command) (catalog.Outcome, error)

	shards model.ShardTable[Shard]
	// openFeatures has a function for each Feature, which returns its element of Shard.bindings.
	openFeatures []func(*Shard) any
	requests     requestCounter
	confirmedSet atomic.Pointer[LeaderSet]
	// broadcastProposals has MaxBroadcastProposalCount units.
	broadcastProposals *semaphore.Weighted
}

// NewNode returns a Node without features and shards.
func NewNode(config Config) *Node {
	return &Node{Config: &config, Router: router.New(config.Network, config.Directory), broadcastProposals: semaphore.NewWeighted(MaxBroadcastProposalCount)}
}

// RegisterMethods serves the calls that belong to no feature.
func (n *Node) RegisterMethods(host *multiraft.Host) {
	mux := n.Config.Network.Mux()
	shardapi.GetTermReport.HandleInline(mux, func(call *shardapi.TermReportCall) *model.TermReport { return new(host.GetTermReport(call.Shard)) })
	shardapi.ListHotRepositories.Handle(mux, n.requests.listHighestRates)
	handleTermLists(mux, host)
	router.HandleBroadcasts(n.Config.Network)
}

// FindLeader fails unless this node leads the shard that findShard returns.
func (n *Node) FindLeader(findShard func(shardCount int) model.ShardID) (Leader, error) {
	l, err := n.findLeaderOfAnyEpoch(findShard)
	if err != nil {
		return Leader{}, err
	}
	return l, l.EnterEpoch()
}

// GetShardLeader fails unless this node leads shard.
func (n *Node) GetShardLeader(shard model.ShardID) (Leader, error) {
	return n.FindLeader(func(int) model.ShardID { return shard })
}

// FindLeaders returns the leader of each of shards. It fails unless this node leads them all.
func (n *Node) FindLeaders(shards []model.ShardID) ([]Leader, error) {
	leaders := make([]Leader, len(shards))
	for index, shard := range shards {
		l, err := n.GetShardLeader(shard)
		if err != nil {
			return nil, err
		}
		leaders[index] = l
	}
	return leaders, nil
}

func (n *Node) findLeaderOfAnyEpoch(findShard func(shardCount int) model.ShardID) (Leader, error) {
	shardCount := n.Config.Directory.GetShardCount()
	if shardCount == 0 {
		return Leader{}, status.Errorf(status.Unavailable, "the node has no placement map yet")
	}
	shard, err := n.GetShard(findShard(shardCount))
	if err != nil {
		return Leader{}, err
	}
	return shard.getLeaderOfAnyEpoch()
}

// GetShard fails unless this node has a replica of the shard id.
func (n *Node) GetShard(id model.ShardID) (*Shard, error) {
	if shard := n.shards.Load(id); shard != nil {
		return shard, nil
	}
	return nil, replica.NewNoReplicaError(id)
}
