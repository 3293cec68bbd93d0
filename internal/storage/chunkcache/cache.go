// Package chunkcache makes any blob of the cluster readable as a local file. A replica's
// own file is used in place; any other blob is a sparse file whose chunks are fetched on demand.
// The cache also holds the node-local blobs that this node's workers create.
//
// Cache runs in the node. Client runs in a worker and reads the same files directly.
package chunkcache

import (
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
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// DefaultMaxBytes applies if Config.MaxBytes is 0.
const DefaultMaxBytes = 8 << 30

// Config configures a Cache.
type Config struct {
	// Directory belongs to the cache. Its content does not survive a restart.
	Directory string
	// MaxBytes limits disk use. It is exceeded only by files that are being read and by
	// this node's own blobs that were used within the last minute.
	MaxBytes int64
	Store    *filestore.Store
	Network  *transport.Network
	Nodes    model.Directory
}

// Cache is a node's set of cached and node-local blobs. It is safe for concurrent use.
type Cache struct {
	config      Config
	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup
	// estimatedBytes grows with every stored chunk and is corrected by every eviction pass.
	estimatedBytes atomic.Int64
	evictionSignal wait.Signal
	prefetcher     prefetcher
	// lastOriginRead is when a chunk of one of this node's own blobs was last sent.
	lastOriginRead atomic.Pointer[time.Time]

	mutex sync.Mutex
	files map[model.Blob]*chunkfile.File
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
	c := &Cache{
		config:         config,
		evictionSignal: wait.NewSignal(),
		prefetcher:     prefetcher{callCounts: map[model.Blob]int{}, queue: make(chan model.Blob, maxQueuedPrefetches)},
		files:          map[model.Blob]*chunkfile.File{},
	}
	for _, directory := range []string{c.getFileDirectory(), c.getTemporaryDirectory()} {
		if err := os.RemoveAll(directory); err != nil {
			return nil, fmt.Errorf("empty chunk cache: %w", err)
		}
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.registerPeerMethods()
	c.background.Go(c.runSweeps)
	c.background.Go(c.runPrefetches)
	return c, nil
}

// Close stops background work and removes the cache's files.
func (c *Cache) Close() {
	c.endLifetime()
	c.background.Wait()
	for _, entry := range c.listEntries() {
		c.removeFile(entry.blob, entry.file)
	}
}

func (c *Cache) getFileDirectory() string { return filepath.Join(c.config.Directory, "files") }

func (c *Cache) getTemporaryDirectory() string { return filepath.Join(c.config.Directory, "tmp") }

// Acquire returns the local file of blob. The caller loads the chunks it needs and
// releases the file. The blob's holders keep it until then, even if it is retired.
func (c *Cache) Acquire(blob model.Blob) (*chunkfile.File, error) {
	if file := c.acquireExisting(blob); file != nil {
		return file, nil
	}
	if c.isOwn(blob) {
		return nil, status.Errorf(status.Unavailable, "node-local blob %s has expired on node %d", blob.ID, blob.Node)
	}
	fetch := func(ctx context.Context, index int, store func(chunkfile.Chunk) error) error {
		return c.fillChunk(ctx, blob, index, store)
	}
	created, err := chunkfile.CreateSparse(c.getFileDirectory(), blob.Size, fetch)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "create cache file of %d bytes for blob %s: %v", blob.Size, blob.ID, err)
	}
	file := c.addFile(blob, created)
	if isNodeLocal(blob.ID) && blob.Size > chunkfile.ChunkBytes {
		c.startCopy(file)
	}
	return file, nil
}

// acquireExisting returns the cache's or the replica's file of blob, or nil.
func (c *Cache) acquireExisting(blob model.Blob) *chunkfile.File {
	c.mutex.Lock()
	file := c.files[blob]
	if file != nil {
		file.Retain()
	}
	c.mutex.Unlock()
	if file != nil {
		if file.IsLinked() {
			return file
		}
		c.removeFile(blob, file)
		file.Release()
	}
	if isNodeLocal(blob.ID) || blob.IsRows() {
		return nil
	}
	file, err := c.config.Store.Acquire(blob.ID)
	if err == nil && file.Size() != blob.Size {
		file.Release()
		return nil
	}
	return file
}

// addFile takes over created and returns a new reference to the registered file of blob.
func (c *Cache) addFile(blob model.Blob, created *chunkfile.File) *chunkfile.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.files[blob]; existing != nil {
		os.Remove(created.Path())
		created.Release()
		return existing.Retain()
	}
	c.files[blob] = created
	if len(c.files) > maxFileCount {
		c.evictionSignal.Notify()
	}
	return created.Retain()
}

// removeFile unlinks a file if it is still registered. Its readers are not affected.
func (c *Cache) removeFile(blob model.Blob, file *chunkfile.File) {
	c.mutex.Lock()
	registered := c.files[blob] == file
	if registered {
		delete(c.files, blob)
	}
	c.mutex.Unlock()
	if registered {
		os.Remove(file.Path())
		file.Release()
	}
}

// Holds reports whether this node has a file for blob, and counts as a use of it: a blob
// that this node created stays for at least another minute.
func (c *Cache) Holds(blob model.Blob) bool {
	file := c.acquireExisting(blob)
	if file != nil {
		file.Release()
	}
	return file != nil
}
