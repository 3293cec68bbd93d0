// Package chunkcache makes any extent of the cluster readable as a local file. A replica's
// own file is used in place; any other extent is a sparse file whose chunks are fetched on demand.
// The cache also holds the node-local extents that this node's workers create.
//
// Cache runs in the node. Client runs in a worker and reads the same files directly.
package chunkcache

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// DefaultMaxBytes applies if Config.MaxBytes is 0.
const DefaultMaxBytes = 8 << 30

// With less than defaultMinFreeBytes on its disk the cache evicts as above MaxBytes, so that idle files displace no replica.
const defaultMinFreeBytes = diskspace.MinForCache

// Config configures a Cache.
type Config struct {
	// Directory belongs to the cache. Its content does not survive a restart.
	Directory string
	// MaxBytes limits disk use. It is exceeded only by the files that running requests need.
	MaxBytes int64
	Store    *filestore.Store
	Network  *transport.Network
	Nodes    model.Directory
	// Disk replaces the monitor of Directory unless it is nil.
	Disk *diskspace.Monitor
	// minFreeBytes replaces defaultMinFreeBytes unless it is 0.
	minFreeBytes int64
}

// Cache is a node's set of cached and node-local extents. It is safe for concurrent use.
type Cache struct {
	fileLimit   int
	config      Config
	disk        *diskspace.Monitor
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
	// estimatedBytes grows with every reservation and is corrected by every eviction pass.
	estimatedBytes atomic.Int64
	evictionSignal wait.Signal
	// sharedReservationMutex is acquired before evictionMutex, which is held during an eviction pass.
	sharedReservationMutex, evictionMutex sync.Mutex
	prefetcher                            prefetcher
	dirtyChunks                           chan dirtyChunk
	// lastOriginRead is when a chunk of one of this node's own extents was last sent.
	lastOriginRead atomic.Pointer[time.Time]
	// Until earlyExpiryEnd, in Unix milliseconds, files expire after minOwnRetention.
	earlyExpiryEnd    atomic.Int64
	earlyExpirySignal wait.Signal

	mutex sync.Mutex
	files map[model.Extent]*chunkfile.File
}

// Open empties config.Directory and serves the cache to the other nodes.
func Open(config Config) (*Cache, error) {
	var err error
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if config.MaxBytes == 0 {
		config.MaxBytes = DefaultMaxBytes
	}
	config.minFreeBytes = cmp.Or(config.minFreeBytes, defaultMinFreeBytes)
	c := &Cache{
		fileLimit:         connlimit.GetFileCacheLimit(maxFileCount),
		disk:              cmp.Or(config.Disk, diskspace.NewMonitor(config.Directory)),
		config:            config,
		evictionSignal:    wait.NewSignal(),
		earlyExpirySignal: wait.NewSignal(),
		prefetcher:        prefetcher{callCounts: map[model.Extent]int{}, queue: make(chan model.Extent, maxQueuedPrefetches)},
		dirtyChunks:       make(chan dirtyChunk, maxQueuedWritebacks),
		files:             map[model.Extent]*chunkfile.File{},
	}
	if err := durable.RemoveTemporaryDirectories(filepath.Join(config.Directory, "quarantine"), c.getFileDirectory(), c.getTemporaryDirectory()); err != nil {
		return nil, fmt.Errorf("empty chunk cache: %w", err)
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.disk.SetReclaimer(c.reclaimSpace)
	config.Store.GetDisk().SetReclaimer(c.reclaimSpace)
	c.registerPeerMethods()
	c.background.Go(c.runSweeps)
	c.background.Go(c.runPrefetches)
	c.background.Go(c.runWriteback)
	c.background.Go(c.runEarlyExpiryCalls)
	return c, nil
}

// Close stops background work and removes the cache's files.
func (c *Cache) Close() {
	c.endLifetime()
	c.background.Wait()
	for _, entry := range c.listEntries() {
		c.removeFile(entry.extent, entry.file)
	}
}

func (c *Cache) getFileDirectory() string { return filepath.Join(c.config.Directory, "files") }

func (c *Cache) getTemporaryDirectory() string { return filepath.Join(c.config.Directory, "tmp") }

// Acquire returns the local file of extent. The caller loads the chunks it needs and
// releases the file. The extent's holders keep it until then, even if it is retired.
func (c *Cache) Acquire(extent model.Extent) (*chunkfile.File, error) {
	if file := c.acquireExisting(extent); file != nil {
		return file, nil
	}
	if c.isOwn(extent) {
		return nil, status.Errorf(status.Unavailable, "node-local extent %s has expired on node %v", extent.ID, extent.Node)
	}
	fetch := func(ctx context.Context, index int, store func(chunkfile.Chunk) error) error {
		return c.fillChunk(ctx, extent, index, store)
	}
	created, err := chunkfile.CreateSparse(c.getFileDirectory(), extent.Size, fetch)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "create cache file of %d bytes for extent %s: %v", extent.Size, extent.ID, err)
	}
	file := c.addFile(extent, created)
	if isNodeLocal(extent.ID) && extent.Size > chunkfile.ChunkBytes {
		c.startCopy(file)
	}
	return file, nil
}

// acquireExisting returns the cache's or the replica's file of extent, or nil.
func (c *Cache) acquireExisting(extent model.Extent) *chunkfile.File {
	c.mutex.Lock()
	file := c.files[extent]
	if file != nil {
		file.Retain()
	}
	c.mutex.Unlock()
	if file != nil {
		if file.IsLinked() {
			return file
		}
		c.removeFile(extent, file)
		file.Release()
	}
	if isNodeLocal(extent.ID) || extent.IsRows() {
		return nil
	}
	file, err := c.config.Store.Acquire(extent.ID)
	if err == nil && file.Size() != extent.Size {
		file.Release()
		return nil
	}
	return file
}

// addFile takes over created and returns a new reference to the registered file of extent.
func (c *Cache) addFile(extent model.Extent, created *chunkfile.File) *chunkfile.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.files[extent]; existing != nil {
		os.Remove(created.Path())
		created.Release()
		return existing.Retain()
	}
	c.files[extent] = created
	if len(c.files) > c.fileLimit {
		c.evictionSignal.Notify()
	}
	return created.Retain()
}

// removeFile unlinks a file if it is still registered. Its readers are not affected.
func (c *Cache) removeFile(extent model.Extent, file *chunkfile.File) {
	c.mutex.Lock()
	registered := c.files[extent] == file
	if registered {
		delete(c.files, extent)
	}
	c.mutex.Unlock()
	if registered {
		os.Remove(file.Path())
		file.Release()
	}
}

// Holds reports whether this node has a file for extent, and counts as a use of it: an extent
// that this node created stays for at least another minute.
func (c *Cache) Holds(extent model.Extent) bool {
	file := c.acquireExisting(extent)
	if file != nil {
		file.Release()
	}
	return file != nil
}
