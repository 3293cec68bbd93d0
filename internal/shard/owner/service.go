// Package owner serves the repositories of the data shards that a node leads.
//
// The leader of a shard owns its actors. It answers reads once its leadership is confirmed
// (reads.go), has the actor validate each repository's pushes and commits their effects to the log
// (push.go), replicates large packs before it publishes them (upload.go, stage.go), drives forks
// (fork.go), collects garbage (maintenance.go, expiry.go) and restores what other shards rely on
// after a forced recovery (recovery.go).
//
// It stores nothing: every change is a log command that package replica applies, so another
// replica can take over at any moment.
package owner

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"golang.org/x/sync/singleflight"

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
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
)

const (
	maxConcurrentCompactions = 4
	// maxPendingRowBytes bounds the row extents that a node is committing as the owner. A small push
	// waits behind them in the workers, on the connections and in the log. See journal/design/chunked-rows.md.
	maxPendingRowBytes = 2 * model.MaxRowPackBytes
	rowBytesTimeout    = 30 * time.Second
	// After rowBytesQuantum a push no longer counts, so one that is slow to index does not stop the others.
	rowBytesQuantum = 250 * time.Millisecond
)

// Config holds the dependencies of a Service.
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
	// MaxRepositoryBytes limits the repositories that have no MaxBytes.
	MaxRepositoryBytes int64

	// stepHook is nil outside tests.
	stepHook stepHook
}

// Service holds what the shards that one node leads have in common.
type Service struct {
	config Config
	router *router.Router
	shards sync.Map // model.ShardID -> *shard

	refs         *refCache
	recentPushes *recentPushCache
	forwarder    forwarder
	tipProposals singleflight.Group
	// keyedCollections joins the concurrent copies of a collection request.
	keyedCollections   singleflight.Group
	histories          *historyCache
	pendingStamps      *pendingStampCache
	requests           requestCounter
	lineageChecks      *lineageChecks
	keptLineages       *keptLineageCache
	refusedFlattenings *refusedFlatteningCache

	compactionSlots *scheduler.Queue
	maintenanceRate *rate.Limiter
	rowBytes        *scheduler.Queue
}

// NewService returns a Service without shards.
func NewService(config Config) *Service {
	return &Service{
		config:             config,
		router:             router.New(config.Network, config.Directory),
		refs:               newRefCache(),
		recentPushes:       newRecentPushCache(),
		histories:          newHistoryCache(),
		pendingStamps:      newPendingStampCache(),
		lineageChecks:      newLineageChecks(),
		keptLineages:       newKeptLineageCache(),
		refusedFlattenings: newRefusedFlatteningCache(),
		compactionSlots:    scheduler.NewQueue(scheduler.Config{Name: "compaction", Capacity: maxConcurrentCompactions, MaxWaiting: scheduler.Unlimited}),
		maintenanceRate:    rate.NewLimiter(maintenanceRowsPerSecond, catalog.MaxExpiriesPerCommand),
		rowBytes: scheduler.NewQueue(scheduler.Config{
			Name: "row-bytes", Capacity: maxPendingRowBytes, Share: maxPendingRowBytes / 2, MaxWaiting: scheduler.Unlimited, Timeout: rowBytesTimeout,
		}),
	}
}

// RegisterMethods serves the calls of gateways and other owners to the groups of host.
func (s *Service) RegisterMethods(host *multiraft.Host) {
	handleOnLeader(s, shardapi.Create, leader.createRepository)
	handleOnLeader(s, shardapi.Get, leader.getRepository)
	handleOnLeader(s, shardapi.GetPlacement, leader.getPlacement)
	handleOnLeader(s, shardapi.Update, leader.updateRepository)
	handleOnLeader(s, shardapi.Delete, leader.deleteRepository)
	handleOnLeader(s, shardapi.Restore, leader.restoreRepository)
	handleOnLeader(s, reclaimSpaceMethod, leader.reclaimSpace)
	handleOnLeader(s, recordTokenIssuanceMethod, leader.recordTokenIssuance)
	handleOnLeader(s, shardapi.ListDerivedTokens, leader.listDerivedTokens)
	handleInlineOnLeader(s, shardapi.Advertise, leader.advertiseRefs)
	handleInlineOnLeader(s, shardapi.Fetch, leader.planFetch)
	handleOnLeader(s, shardapi.Upload, leader.uploadSpool)
	handleOnLeader(s, shardapi.Push, leader.commitPush)
	handleOnLeader(s, shardapi.GetBaseIndex, leader.getBaseIndex)
	handleOnLeader(s, shardapi.Resolve, leader.resolveAttempt)
	handleOnLeader(s, shardapi.ReadEvents, leader.readEvents)
	handleOnLeader(s, shardapi.ReadFeed, leader.readFeed)
	handleOnLeader(s, appendEventsMethod, leader.appendEvents)
	handleOnLeader(s, listFeedDeliveriesMethod, leader.listFeedDeliveries)
	s.handleAuditReads(host)
	handleOnLeader(s, shardapi.AppendAudit, leader.appendAudit)
	handleOnLeader(s, shardapi.GetUsage, leader.getUsage)
	handleOnLeader(s, shardapi.RevokeToken, leader.revokeToken)
	handleOnLeader(s, shardapi.IdempotencyRecord, leader.exchangeIdempotencyRecord)
	handleOnLeader(s, shardapi.CollectGarbage, leader.serveCollectionOnce)
	handleOnLeader(s, shardapi.SearchObjects, leader.searchObjects)
	handleOnLeader(s, checkLayerMethod, leader.checkLayer)
	handleOnLeader(s, describeAncestorMethod, leader.describeAncestor)
	handleOnLeader(s, listFormerTargetsMethod, leader.listFormerTargets)
	handleOnLeader(s, requestReviewMethod, leader.requestReview)
	handleOnLeader(s, visitRetainingMethod, leader.visitRetainingForks)
	handleOnLeader(s, scanUnlinkedMethod, leader.scanUnlinkedForks)
	handleOnLeader(s, pinMethod, leader.addPin)
	handleOnLeader(s, pinUpdateMethod, leader.addUpdatePin)
	handleOnLeader(s, shardapi.ListForks, leader.listForks)
	handleOnLeader(s, readForksMethod, leader.readForks)
	handleOnLeader(s, unpinMethod, leader.removePin)
	handleOnLeader(s, checkForkMethod, leader.checkFork)
	handleOnLeader(s, getRecoveryMethod, leader.getRecovery)
	handleOnLeader(s, listRevocationsMethod, leader.listRevocations)
	handleOnLeader(s, claimPinsMethod, leader.claimPins)
	handleOnLeader(s, rebuildPinsMethod, leader.rebuildPins)

	network := s.config.Network
	shardapi.GetTermReport.HandleInline(network.Mux(), func(call *shardapi.TermReportCall) *model.TermReport { return new(host.GetTermReport(call.Shard)) })
	findLayerMethod.Handle(network.Mux(), s.findLayer)
	router.HandleBroadcasts(network)
	s.handleListCalls(host)
	s.handleBackupCalls()
	shardapi.ListHotRepositories.Handle(network.Mux(), s.requests.listHighestRates)
	network.HandleHTTP("POST "+shardapi.ContentPath, transport.StreamHandler(s.serveContent))
}

// handleOnLeader serves method where this node leads the request's shard.
func handleOnLeader[Q, R any, P shardapi.Routable[Q]](s *Service, method transport.Method[Q, R], handle func(leader, context.Context, P) (*R, error)) {
	method.Handle(s.config.Network.Mux(), bindToLeader(s, handle))
}

func bindToLeader[Q, R any, P shardapi.Routable[Q]](s *Service, handle func(leader, context.Context, P) (*R, error)) func(context.Context, *Q) (*R, error) {
	return func(ctx context.Context, request *Q) (*R, error) {
		owner, err := s.findLeaderOfAnyEpoch(P(request).FindShard)
		if err == nil && !owner.hasEnteredEpoch() {
			transport.EndInline(ctx)
			err = owner.enterEpoch()
		}
		if err != nil {
			return nil, err
		}
		return handle(owner, ctx, request)
	}
}

func (s *Service) findLeader(findShard func(shardCount int) model.ShardID) (leader, error) {
	l, err := s.findLeaderOfAnyEpoch(findShard)
	if err != nil {
		return leader{}, err
	}
	return l, l.enterEpoch()
}

func (s *Service) findLeaderOfAnyEpoch(findShard func(shardCount int) model.ShardID) (leader, error) {
	shardCount := s.config.Directory.GetShardCount()
	if shardCount == 0 {
		return leader{}, status.Errorf(status.Unavailable, "the node has no placement map yet")
	}
	shard, err := s.getShard(findShard(shardCount))
	if err != nil {
		return leader{}, err
	}
	return shard.getLeaderOfAnyEpoch()
}

func (s *Service) getShard(id model.ShardID) (*shard, error) {
	if value, found := s.shards.Load(id); found {
		return value.(*shard), nil
	}
	return nil, replica.NewNoReplicaError(id)
}
