// Package replica keeps a node's copies of the data shards.
//
// A Replica is the Raft state machine of one shard. It applies the log to its catalog
// (replica.go), checkpoints effects into the repositories' databases (checkpoint.go), replaces
// damaged databases (database.go, scrub.go), keeps its files equal to the published extents
// (extent_sync.go) and copies a peer's checkpoint when it is behind the log (transfer.go, database_stream.go).
//
// Every replica does this work alike, whether or not it leads. It proposes nothing and answers no
// client: package owner does, and learns of changes through an Observer.
package replica

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const (
	maxConcurrentDatabaseWrites = 16
	retryInterval               = time.Second
)

// Config holds the dependencies of a Store.
type Config struct {
	DataDirectory string
	Network       *transport.Network
	Directory     model.Directory
	Workers       *worker.Pool
	Extents       *filestore.Store
	Disk          *diskspace.Monitor
	// KeepsBase, if not nil, reports whether Destroy leaves the files of shard, whose last checkpoint is of epoch.
	KeepsBase func(shard model.ShardID, epoch model.RecoveryEpoch) bool
}

// Store holds the data shard replicas of one node.
type Store struct {
	nodeUsages nodeUsages
	config     Config
	catalogs   *catalogdb.DB
	replicas   sync.Map // model.ShardID -> *Replica
	stopLoops  context.CancelFunc

	replaySlots        *semaphore.Weighted
	databaseWriteSlots *semaphore.Weighted
	tableCreations     *rate.Limiter
	databaseScanSlots  *semaphore.Weighted
	streamWriteSlot    *semaphore.Weighted
	directoryRemoval   wait.Task
	sourceSlots        sync.Map // model.NodeID -> sourceSlots
	exportReleases     sync.Map // The value of retainParameter -> context.CancelFunc

	// runningCheckpointCount counts the checkpoints that are writing databases.
	runningCheckpointCount atomic.Int64
}

// Open opens the node's catalogs and removes the unfinished copies of an earlier process.
func Open(config Config) (*Store, error) {
	if err := durable.ClearQuarantine(getCopyDirectory(config.DataDirectory)); err != nil {
		return nil, err
	}
	catalogs, err := catalogdb.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{
		config: config, catalogs: catalogs, stopLoops: cancel,
		replaySlots: semaphore.NewWeighted(maxConcurrentReplays), databaseWriteSlots: semaphore.NewWeighted(maxConcurrentDatabaseWrites),
		tableCreations:    rate.NewLimiter(tableCreationsPerSecond, maxTableCreationBurst),
		databaseScanSlots: semaphore.NewWeighted(maxConcurrentDatabaseScans), streamWriteSlot: semaphore.NewWeighted(1),
	}
	s.startDirectoryRemoval(ctx)
	go s.runScrub(ctx)
	return s, nil
}

// RegisterMethods serves the replicas to other nodes and to this node's workers.
func (s *Store) RegisterMethods(workerMux *transport.Mux) {
	network := s.config.Network
	GetStatus.Handle(network.Mux(), s.getReplicaStatus)
	FindMissingExtents.Handle(network.Mux(), s.findMissingExtents)
	PullExtent.Handle(network.Mux(), s.PullExtent)
	chunkcache.ReadRows.Handle(network.Mux(), s.readRows)
	network.HandleHTTP("GET "+catalogPath+"{shard}", transport.StreamHandler(s.serveCatalog))
	network.HandleHTTP("DELETE "+catalogPath+"{shard}", transport.StreamHandler(s.releaseExport))
	network.HandleHTTP("POST "+databasePath, transport.StreamHandler(s.serveDatabase))
	network.HandleHTTP("POST "+databaseBatchPath, transport.StreamHandler(s.serveDatabaseBatch))

	actorapi.ReadEffects.Handle(workerMux, s.readEffects)
	actorapi.ReadLoggedRows.Handle(workerMux, s.readLoggedRows)
}

// Close stops the replicas' background work. It follows the host's Close.
func (s *Store) Close() error {
	s.stopLoops()
	s.directoryRemoval.Stop()
	for _, value := range s.replicas.Range {
		value.(*Replica).stop()
	}
	return s.catalogs.Close()
}

func (s *Store) getReplica(shard model.ShardID) (*Replica, error) {
	if value, found := s.replicas.Load(shard); found {
		return value.(*Replica), nil
	}
	return nil, NewNoReplicaError(shard)
}

// NewNoReplicaError returns the error of a call to a node that does not hold shard.
func NewNoReplicaError(shard model.ShardID) error {
	return status.Errorf(status.NotLeader, "the node has no replica of shard %d", shard)
}

// ListStoredShards returns the shards that have rows or files on this node, with repetitions.
func (s *Store) ListStoredShards() []model.ShardID {
	shards := s.catalogs.ListShards()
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

// GetFreeBytes returns the free space of the data directory, or 0 if it cannot be read.
func (s *Store) GetFreeBytes() int64 { return s.config.Disk.GetFreeBytes() }
