// Package filestore keeps the durable extents of a node's replicas and the spools of
// uploads in progress, and copies them between nodes.
package filestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	repairBytesPerSecond = 64 << 20
	repairBurstBytes     = 4 << 20
	// baseBytesPerSecond limits the verification of bases, whose reads would otherwise fill the disk's queue before the syncs of the log.
	baseBytesPerSecond = 4 * repairBytesPerSecond
)

var versionWarning = rate.Sometimes{Interval: time.Minute}

// unreliableReason tells why a file does not count as its extent.
type unreliableReason uint8

const (
	// An unreadableFile is not yet durable or cannot be opened.
	unreadableFile unreliableReason = iota + 1
	// An unverifiedBase is left from a destroyed replica.
	unverifiedBase
)

// Store is the set of extents in one directory. Its methods are safe for concurrent use.
type Store struct {
	directory     string
	network       *transport.Network
	nodes         model.Directory
	repairLimiter *rate.Limiter
	verifyLimiter *rate.Limiter
	baseLimiter   *rate.Limiter
	lifetime      context.Context
	endLifetime   context.CancelFunc
	background    sync.WaitGroup
	space         spaceState
	// spareSpoolDirectory may be empty.
	spareSpoolDirectory string
	// Above half of openFileLimit, a sweep closes every unused file.
	openFileLimit int

	// namespace excludes the removal of extents (write lock) from their installation and
	// from the cancellation of a retirement (read lock). It is acquired before mutex.
	namespace sync.RWMutex
	// durableShards has a key for each shard whose directory has been synced into its parent.
	durableShards sync.Map
	// baseMutex guards baseShards, the shards that may have a base marker. It is acquired before mutex.
	baseMutex  sync.Mutex
	baseShards map[model.ShardID]bool

	mutex     sync.Mutex
	files     map[model.ExtentID]*chunkfile.File
	spools    map[model.ExtentID]*Spool
	transfers map[model.ExtentID]*transfer
	// transferStarted is closed and replaced when a transfer starts an attempt.
	transferStarted chan struct{}
	retired         map[model.ExtentID]time.Time
	unreliable      map[model.ExtentID]unreliableReason
	repairing       map[model.ExtentID]bool
	// unverified has the content size of each unverified file, and unverifiedSignal reports an addition.
	unverified       map[model.ExtentID]int64
	unverifiedSignal wait.Signal
}

// Open removes the temporary files of an earlier process and serves the extents on network.
func Open(directory string, network *transport.Network, nodes model.Directory) (*Store, error) {
	s := &Store{
		network:          network,
		openFileLimit:    connlimit.GetFileCacheLimit(maxOpenFiles),
		nodes:            nodes,
		repairLimiter:    rate.NewLimiter(repairBytesPerSecond, repairBurstBytes),
		files:            map[model.ExtentID]*chunkfile.File{},
		spools:           map[model.ExtentID]*Spool{},
		transfers:        map[model.ExtentID]*transfer{},
		transferStarted:  make(chan struct{}),
		retired:          map[model.ExtentID]time.Time{},
		unreliable:       map[model.ExtentID]unreliableReason{},
		baseShards:       map[model.ShardID]bool{},
		repairing:        map[model.ExtentID]bool{},
		unverified:       map[model.ExtentID]int64{},
		unverifiedSignal: wait.NewSignal(),
		baseLimiter:      rate.NewLimiter(baseBytesPerSecond, chunkfile.ChunkBytes),
		verifyLimiter:    rate.NewLimiter(verifyBytesPerSecond, chunkfile.ChunkBytes),
	}
	if err := s.recoverDirectory(directory); err != nil {
		return nil, err
	}
	s.space.disk = diskspace.NewMonitor(s.directory)
	if err := s.hideMarkedBases(); err != nil {
		return nil, err
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	network.HandleHTTP("GET "+chunksPath, chunkfile.NewHandler(s.serveChunks))
	network.HandleHTTP("GET "+digestPath+"{id}", transport.StreamHandler(s.serveDigest))
	s.background.Go(s.runSweeps)
	s.background.Go(s.runScrub)
	return s, nil
}

// Close stops background work and closes the files that are not in use.
func (s *Store) Close() {
	s.mutex.Lock() // Orders each startRepair before Wait or after the end of lifetime.
	s.endLifetime()
	s.mutex.Unlock()
	s.background.Wait()
	s.closeFiles(func(model.ExtentID, *chunkfile.File) bool { return true })
	s.removeTransfers(time.Now().Add(transferRetention))
}

// RepairLimiter returns the node's limit on repair traffic, in bytes per second.
func (s *Store) RepairLimiter() *rate.Limiter { return s.repairLimiter }

// Has reports whether the extent is durable here and not retired.
func (s *Store) Has(id model.ExtentID) bool {
	_, err := os.Stat(s.getPath(id))
	return err == nil && !s.isHidden(id)
}

func (s *Store) markUnreliable(id model.ExtentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreliable[id] = unreadableFile
}

func (s *Store) isHidden(id model.ExtentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, retired := s.retired[id]
	return retired || s.unreliable[id] != 0
}

// List returns the shard's extents for which Has is true.
func (s *Store) List(shard model.ShardID) ([]model.ExtentID, error) {
	ids, err := s.listFiles(shard)
	return slices.DeleteFunc(ids, s.isHidden), err
}

// ListUnreliable returns the shard's extents whose file has an unreliableReason.
// List omits them, but they occupy disk space until they are retired.
func (s *Store) ListUnreliable(shard model.ShardID) (ids []model.ExtentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.unreliable {
		if id.UploadID().Shard == shard {
			ids = append(ids, id)
		}
	}
	return ids
}

// Acquire returns an extent's file, also if it is retired. The caller releases it.
func (s *Store) Acquire(id model.ExtentID) (*chunkfile.File, error) {
	known := s.retainFile(id, nil)
	if known != nil {
		if known.IsLinked() {
			return known, nil
		}
		s.closeFiles(func(_ model.ExtentID, file *chunkfile.File) bool { return file == known })
		known.Release()
	}
	file, err := s.openFile(id, known != nil)
	if err != nil {
		return nil, err
	}
	return s.retainFile(id, file), nil
}

// openFile starts the replacement of a file that is invalid, has a damaged inode, or is absent although it has existed.
func (s *Store) openFile(id model.ExtentID, hasExisted bool) (*chunkfile.File, error) {
	file, err := chunkfile.Open(s.getPath(id), func(ctx context.Context, index int, store func(chunkfile.Chunk) error) error {
		return s.FetchChunk(ctx, model.Extent{ID: id}, index, store)
	})
	if err == nil && file.HasOtherID(id) {
		file.Release()
		err = fmt.Errorf("open %s: %w", file.Path(), status.Errorf(status.Unavailable, "the file has the id of another extent"))
	}
	if err == nil {
		return file, nil
	}
	if _, isLater := errors.AsType[*durable.VersionError](err); isLater {
		// The file stays as it is, but this node does not count as holding the extent.
		s.markUnreliable(id)
		versionWarning.Do(func() { slog.Error("cannot read an extent", "extent", id, "error", err) })
	}
	// chunkfile reports an invalid trailer as Unavailable, unlike a failure to open the file.
	if status.GetCode(err) == status.Unavailable || durable.IsInodeDamage(err) || hasExisted && errors.Is(err, fs.ErrNotExist) {
		slog.Warn("extent file is damaged", "extent", id, "error", err)
		s.startReplacement(id, model.UnknownSize)
	}
	return nil, status.Errorf(status.Unavailable, "extent %s is not readable on node %v: %v", id, s.network.Self(), errors.Unwrap(err))
}

// retainFile returns a reference to the open file of id. If there is none, it registers
// opened, which may be nil.
func (s *Store) retainFile(id model.ExtentID, opened *chunkfile.File) *chunkfile.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.files[id]; existing != nil {
		if opened != nil {
			opened.Release()
		}
		return existing.Retain()
	}
	if opened != nil && len(s.files) < s.openFileLimit {
		s.files[id] = opened.Retain()
	}
	return opened
}

// closeFiles drops the store's reference to the selected files.
func (s *Store) closeFiles(selected func(model.ExtentID, *chunkfile.File) bool) {
	var dropped []*chunkfile.File
	s.mutex.Lock()
	for id, file := range s.files {
		if selected(id, file) {
			delete(s.files, id)
			dropped = append(dropped, file)
		}
	}
	s.mutex.Unlock()
	// Closing a large unlinked file is slow, so the mutex is not held.
	for _, file := range dropped {
		file.Release()
	}
}
