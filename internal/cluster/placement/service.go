// Package placement decides which nodes hold each shard and makes the Raft groups follow.
//
// The map (package plan) is the state machine of the system shard. Every node caches it in a
// Directory and sends a periodic report to the system shard's leader, whose response carries
// the changed records. From those reports the leader registers nodes, decides liveness and
// plans moves. Each node joins and removes its own replicas, and changes the membership of
// the groups that it leads. No client request waits for the system shard.
package placement

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

// DataShards describes the data that the node stores.
type DataShards interface {
	// IsComplete reports whether the local replica has every published extent.
	IsComplete(shard model.ShardID) bool
	// IsStalled reports whether the local replica lacks extents and cannot obtain any of them.
	IsStalled(shard model.ShardID) bool
	// IsUnverified reports whether the local replica has every extent, and has found no fault in a running check of its databases.
	IsUnverified(shard model.ShardID) bool
	// GetCopyProgress returns the applied index of the local replica. Unless completeIndex is 0, the replica
	// lacks only extents that were published after completeIndex.
	GetCopyProgress(shard model.ShardID) (appliedIndex, completeIndex uint64)
	// GetExtentChangeIndex returns a log index after which the local replica has published no extent.
	GetExtentChangeIndex(shard model.ShardID) uint64
	// ListStoredShards returns the shards that occupy disk space, with or without a replica.
	ListStoredShards() []model.ShardID
	// GetFreeBytes returns the free space of the data directory.
	GetFreeBytes() int64
	// HasRefusedExtent reports whether a new extent did not fit recently.
	HasRefusedExtent() bool
}

// CopyGuard protects the extents of the data shards that the node leads, which their logs do not contain.
type CopyGuard interface {
	// CheckPromotion succeeds if learner has copied every extent that it can obtain.
	CheckPromotion(ctx context.Context, shard model.ShardID, learner model.NodeID) error
	// GuardMembership runs change if resultingVoters hold every extent.
	GuardMembership(ctx context.Context, shard model.ShardID, resultingVoters []model.NodeID, change func() error) error
	// CheckRedundant succeeds if the voters hold every extent that former, which is no member, may store.
	CheckRedundant(ctx context.Context, shard model.ShardID, former model.NodeID) error
	// AcceptExtentLoss marks the extents that no reachable replica holds as lost, and returns their number.
	AcceptExtentLoss(ctx context.Context, shard model.ShardID) (int, error)
	// ListUnreadableRepositories returns the names of the repositories that forced recoveries have left unreadable,
	// and their ids together with those of deleted ones.
	ListUnreadableRepositories(ctx context.Context, shard model.ShardID) ([]string, []model.RepoID, error)
	// ListBrokenForks returns the names of the forks that inherit a dropped layer, one in lostShards, or an unreadable one of damaged.
	ListBrokenForks(ctx context.Context, shard model.ShardID, lostShards []model.ShardID, damaged []model.RepoID) ([]string, error)
	// ListSetAsideRecords returns the records of the databases that forced recoveries have set aside on this node.
	ListSetAsideRecords() ([]model.Repository, error)
}

// Config holds the dependencies and settings of a Service.
type Config struct {
	// IsReachable reports whether peers can open connections to this node. It may be nil.
	IsReachable func() bool

	Identity plan.Identity
	// Seeds lists peer addresses to ask for the map when the placement leader is unknown.
	Seeds     []string
	Directory *Directory
	Network   *transport.Network
	// Host runs the node's Raft groups, and has been started.
	Host *multiraft.Host
	// Receiver is the one that Host reports to.
	Receiver *Receiver
	Shards   DataShards
	Copies   CopyGuard
	// SampleResources, which may be nil, returns the disk and CPU fields. GetShardUsage supplies the others.
	SampleResources func() Resources
	GetShardUsage   func(model.ShardID) model.Usage
	// GracePeriod is how long a node is down before its replicas are replaced.
	GracePeriod time.Duration
	// ZoneGracePeriod is the same for the nodes of a lost zone.
	ZoneGracePeriod time.Duration
	// MaxMovesPerNode bounds the moving shards that one node holds or receives.
	MaxMovesPerNode int
	// OnRejected is called if another running node has Identity.Name, the cluster version is
	// above the supported one, or the disk is banned (ErrBanned). The node must then stop.
	OnRejected func(error)

	// capacity is a new capacity.Monitor unless a test sets it.
	capacity capacityMonitor
}

// Service runs placement on one node.
type Service struct {
	Config
	self model.NodeID

	leader      leaderState
	statusCache statusCache
	resources   resourceSampler
	prepared    preparedMap
	keyLease    keyLease
	// recoveryMutex serializes storeRecoveries.
	recoveryMutex sync.Mutex
	// recoverySources has the nodes that may store records which this one lacks.
	recoverySources chan plan.Identity
	hadDataAtStart  bool
	// startTime has a monotonic reading, unlike Identity.StartedAt.
	startTime time.Time
	// diskFailingSince is nil unless SetDiskFailing has declared a failure.
	diskFailingSince atomic.Pointer[time.Time]
	// lockedShards holds the model.ShardID of each running join, removal or membership step.
	lockedShards sync.Map
	// completedMoves maps a model.ShardID to the version of the last move that this node completed.
	completedMoves sync.Map
	// synchronizedShards holds the model.ShardID of each replica for which hasCopiedExtents was true.
	synchronizedShards sync.Map
	// appliedSamples maps a model.ShardID to the appliedSample of hasCopiedEarlierExtents.
	appliedSamples sync.Map
	// The next five fields belong to the node loop.
	delegateFailureCount int
	space                spaceClassifier
	orphanCheckTime      time.Time
	unsettled            unsettledShards
	transferDelays       transferDelays

	leaderSignal                   wait.Signal
	hasSynced, isReady, isStopping atomic.Bool
	hasReachedSeed                 atomic.Bool
	hasLeaderlessReplicas          atomic.Bool
	isOutOfSpace, isCutOff         atomic.Bool
	cancel                         context.CancelFunc
	tasks                          sync.WaitGroup
}

// Start registers the RPC handlers and starts the background loops. It is called before
// Network.Serve.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{Config: config, self: config.Network.Self(), leaderSignal: wait.NewSignal(), cancel: cancel}
	s.recoverySources, s.startTime = make(chan plan.Identity, 1), time.Now()
	s.hadDataAtStart = len(s.Host.ListGroups())+len(s.Shards.ListStoredShards()) > 0
	if s.capacity == nil {
		s.capacity = s.newCapacityMonitor()
	}
	s.Network.OnRefusal(s.recordRefusal)
	mux := s.Network.Mux()
	describeMethod.Handle(mux, s.handleDescribe)
	discoverMethod.Handle(mux, s.handleDiscover)
	prepareMapMethod.Handle(mux, s.handlePrepareMap)
	activateMapMethod.Handle(mux, s.handleActivateMap)
	prepareReplicaMethod.Handle(mux, s.handlePrepareReplica)
	forceRecoverMethod.Handle(mux, s.handleForceRecover)
	storeRecoveriesMethod.Handle(mux, s.handleStoreRecoveries)
	banFormerDiskMethod.Handle(mux, s.handleBanFormerDisk)
	storeRemovalMethod.Handle(mux, s.handleStoreRemoval)
	listUnreadableMethod.Handle(mux, s.handleListUnreadable)
	listBrokenForksMethod.Handle(mux, s.handleListBrokenForks)
	listSetAsideMethod.Handle(mux, s.handleListSetAside)
	acceptExtentLossMethod.Handle(mux, s.handleAcceptExtentLoss)
	exemptVoterMethod.Handle(mux, s.handleExemptVoter)
	recreateReplicaMethod.Handle(mux, s.handleRecreateReplica)
	getCheckpointMethod.Handle(mux, s.handleGetCheckpoint)
	confirmRemovalMethod.Handle(mux, s.handleConfirmRemoval)
	reportMethod.Handle(mux, s.handleReport)
	forwardReportMethod.Handle(mux, s.handleForwardReport)
	queryNodesMethod.Handle(mux, s.handleQueryNodes)
	getStatusMethod.Handle(mux, s.handleGetStatus)
	drainNodeMethod.Handle(mux, s.handleDrainNode)
	setMaintenanceMethod.Handle(mux, s.handleSetMaintenance)
	removeNodeMethod.Handle(mux, s.handleRemoveNode)
	beginEpochMethod.Handle(mux, s.handleBeginEpoch)
	findRequestMethod.Handle(mux, s.handleFindRequest)
	recordRequestMethod.Handle(mux, s.handleRecordRequest)

	s.Directory.recordAnnouncement(s.Identity)
	s.tasks.Go(func() { s.runLoop(ctx, s.Receiver.nodeSignal, s.runNodeRound, s.countLedMoves) })
	s.tasks.Go(func() { s.runLoop(ctx, s.leaderSignal, s.runLeaderRound, func() int { return 0 }) })
	s.tasks.Go(func() { s.runKeyLeaseExtension(ctx) })
	go s.Directory.clock.Run(ctx, s.isSoleVoter) // Close does not wait for a sample.
	s.tasks.Go(func() { s.runRecoveryExchange(ctx) })
	s.tasks.Go(func() { s.runLeaderDiscovery(ctx) })
	s.tasks.Go(func() { s.capacity.Run(ctx) })
	s.tasks.Go(func() { s.runWaitingShardChecks(ctx) })
	s.tasks.Go(func() { s.runReplicationChecks(ctx) })
	return s
}

// BeginShutdown makes the node unready and stops it from accepting replicas and leadership.
func (s *Service) BeginShutdown() { s.isStopping.Store(true) }

// Close stops the background loops and waits for running steps.
func (s *Service) Close() error {
	s.cancel()
	s.tasks.Wait()
	return s.Directory.saveMap()
}

func (s *Service) getMap() *mapView { return s.Directory.view.Load() }

func (s *Service) getCallerInfo() callerInfo {
	view := s.getMap()
	return callerInfo{
		Identity: s.Identity, ClusterID: view.ClusterID, MapVersion: s.Directory.getBaseVersion(), PreparedClusterID: s.prepared.getClusterID(),
		ClusterVersion: s.Directory.GetClusterVersion(), SupportedVersion: model.SupportedClusterVersion, Keys: s.Directory.describeKeys(),
		RecoveryIDs: s.Directory.getRecoveries().ids,
	}
}

func (s *Service) hasAllExtents(shard model.ShardID) bool {
	return shard == model.SystemShard || s.Shards.IsComplete(shard)
}

func (s *Service) isStalled(shard model.ShardID) bool {
	return shard != model.SystemShard && s.Shards.IsStalled(shard)
}
