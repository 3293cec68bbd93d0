// Package shard runs a node's replicas of the data shards.
//
// Every replica applies the log to its catalog, checkpoints effects into the
// repositories' databases and holds the published extents. The leader also owns the shard's
// actors: it answers reads, sequences each repository's writes, drives forks and
// collects garbage.
//
// The subpackages hold the state machine (catalog), its checkpoints (catalogdb) and the calls
// that a gateway sends to an owner (shardapi).
package shard

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const (
	maxConcurrentCompactions    = 4
	maxConcurrentDatabaseWrites = 16
	// maxPendingRowBytes bounds the row extents that a node is committing as the owner. A small push
	// waits behind them in the workers, on the connections and in the log. See journal/chunked-rows.md.
	maxPendingRowBytes = 2 * model.MaxRowPackBytes
	rowBytesTimeout    = 30 * time.Second
	// After rowBytesQuantum a push no longer counts, so one that is slow to index does not stop the others.
	rowBytesQuantum = 250 * time.Millisecond
)

// Config holds the parts of a node that its replicas use.
type Config struct {
	DataDirectory string
	Network       *transport.Network
	Directory     model.Directory
	Workers       *worker.Pool
	// WorkerMux serves the calls that workers make to their node.
	WorkerMux *transport.Mux
	Extents   *filestore.Store
	Cache     *chunkcache.Cache
}

// Service holds the data shard replicas of one node.
type Service struct {
	config   Config
	host     *multiraft.Host
	router   *router.Router
	store    *catalogdb.DB
	replicas sync.Map // model.ShardID -> *replica

	refs         *otter.Cache[model.RepoID, cachedRefs]
	recentPushes *recentPushCache
	layers       *layerCache
	exports      *layerCache
	derived      derivedCaches
	disk         diskMonitor
	requests     requestSampler
	load         *admission.OwnerLoad

	replaySlots        *semaphore.Weighted
	compactionSlots    *scheduler.Queue
	databaseWriteSlots *semaphore.Weighted
	maintenanceRate    *rate.Limiter
	rowBytes           *scheduler.Queue
}

// Open opens the node's catalog store and removes the unfinished copies of an earlier process.
func Open(config Config) (*Service, error) {
	if err := os.RemoveAll(getCopyDirectory(config.DataDirectory)); err != nil {
		return nil, err
	}
	store, err := catalogdb.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	return &Service{
		config:             config,
		router:             router.New(config.Network, config.Directory),
		store:              store,
		refs:               newRefCache(),
		recentPushes:       newRecentPushCache(),
		derived:            newDerivedCaches(),
		disk:               diskMonitor{directory: config.DataDirectory},
		replaySlots:        semaphore.NewWeighted(maxConcurrentReplays),
		load:               admission.NewOwnerLoad(),
		compactionSlots:    scheduler.NewQueue(scheduler.Config{Name: "compaction", Capacity: maxConcurrentCompactions, MaxWaiting: scheduler.Unlimited}),
		databaseWriteSlots: semaphore.NewWeighted(maxConcurrentDatabaseWrites),
		maintenanceRate:    rate.NewLimiter(maintenanceRowsPerSecond, catalog.MaxExpiriesPerCommand),
		rowBytes: scheduler.NewQueue(scheduler.Config{
			Name: "row-bytes", Capacity: maxPendingRowBytes, Share: maxPendingRowBytes / 2, MaxWaiting: scheduler.Unlimited, Timeout: rowBytesTimeout,
		}),
	}, nil
}

// Start serves requests on the groups of host. It precedes host.Start.
func (s *Service) Start(host *multiraft.Host) {
	s.host = host
	handleOnLeader(s, shardapi.Create, leader.createRepository)
	handleOnLeader(s, shardapi.Get, leader.readRepository)
	handleOnLeader(s, shardapi.GetPlacement, leader.getPlacement)
	handleOnLeader(s, shardapi.Update, leader.updateRepository)
	handleOnLeader(s, shardapi.Delete, leader.deleteRepository)
	handleOnLeader(s, shardapi.Advertise, leader.serveAdvertise)
	handleOnLeader(s, shardapi.Fetch, leader.serveFetch)
	handleOnLeader(s, shardapi.Upload, leader.uploadSpool)
	handleOnLeader(s, shardapi.Push, leader.servePush)
	handleOnLeader(s, shardapi.Resolve, leader.resolveAttempt)
	handleOnLeader(s, shardapi.ReadEvents, leader.readEvents)
	handleOnLeader(s, shardapi.RevokeToken, leader.revokeToken)
	handleOnLeader(s, shardapi.IdempotencyRecord, leader.exchangeIdempotencyRecord)
	handleOnLeader(s, pinMethod, leader.addPin)
	handleOnLeader(s, unpinMethod, leader.removePin)
	handleOnLeader(s, checkForkMethod, leader.checkFork)
	handleOnLeader(s, getRecoveryMethod, leader.getRecovery)
	handleOnLeader(s, listRevocationsMethod, leader.listRevocations)
	handleOnLeader(s, claimPinsMethod, leader.claimPins)
	handleOnLeader(s, restorePinsMethod, leader.restorePins)

	network := s.config.Network
	shardapi.GetTermReport.HandleInline(network.Mux(), func(call *shardapi.TermReportCall) *model.TermReport { return new(host.GetTermReport(call.Shard)) })
	shardapi.List.Handle(network.Mux(), s.listRepositories)
	shardapi.ListHotRepositories.Handle(network.Mux(), s.requests.listHighestRates)
	replicaStatusMethod.Handle(network.Mux(), s.getReplicaStatus)
	findMissingExtentsMethod.Handle(network.Mux(), s.findMissingExtents)
	clockMethod.Handle(network.Mux(), readWallClock)
	pullExtentMethod.Handle(network.Mux(), s.pullExtent)
	chunkcache.ReadRows.Handle(network.Mux(), s.readRows)
	buildDerivedMethod.Handle(network.Mux(), s.buildDerived)
	network.HandleHTTP("POST "+shardapi.ContentPath, streamHandler(s.serveContent))
	network.HandleHTTP("GET "+catalogPath+"{shard}", streamHandler(s.serveCatalog))
	network.HandleHTTP("POST "+databasePath, streamHandler(s.serveDatabase))

	actorapi.ReadEffects.Handle(s.config.WorkerMux, s.readEffects)
	actorapi.ReadLoggedRows.Handle(s.config.WorkerMux, s.readLoggedRows)
	actorapi.Derive.Handle(s.config.WorkerMux, s.locateDerived)
	s.serveLayers()
}

// Close stops the replicas' background work. It follows the host's Close.
func (s *Service) Close() error {
	for _, value := range s.replicas.Range {
		value.(*replica).stop()
	}
	return s.store.Close()
}

// handleOnLeader serves method where this node leads the request's shard.
func handleOnLeader[Q, R any, P shardapi.Routable[Q]](s *Service, method transport.Method[Q, R], handle func(leader, context.Context, P) (*R, error)) {
	method.Handle(s.config.Network.Mux(), func(ctx context.Context, request *Q) (*R, error) {
		owner, err := s.findLeader(P(request).FindShard)
		if err != nil {
			return nil, err
		}
		return handle(owner, ctx, request)
	})
}

func (s *Service) findLeader(findShard func(shardCount int) model.ShardID) (leader, error) {
	shardCount := s.config.Directory.GetShardCount()
	if shardCount == 0 {
		return leader{}, status.Errorf(status.Unavailable, "the node has no placement map yet")
	}
	r, err := s.getReplica(findShard(shardCount))
	if err != nil {
		return leader{}, err
	}
	return r.getLeader()
}

func (s *Service) getReplica(shard model.ShardID) (*replica, error) {
	if value, found := s.replicas.Load(shard); found {
		return value.(*replica), nil
	}
	return nil, newNoReplicaError(shard)
}

func newNoReplicaError(shard model.ShardID) error {
	return status.Errorf(status.NotLeader, "the node has no replica of shard %d", shard)
}

// ListStoredShards returns the shards that have rows or files on this node, with repetitions.
func (s *Service) ListStoredShards() []model.ShardID {
	shards := s.store.ListShards()
	for _, sibling := range []string{repodb.GetShardDirectory(s.config.DataDirectory, 0), s.config.Extents.GetTemporaryDirectory()} {
		entries, _ := os.ReadDir(filepath.Dir(sibling)) // A directory is created with its first file.
		for _, entry := range entries {
			if shard, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
				shards = append(shards, model.ShardID(shard))
			}
		}
	}
	return shards
}
