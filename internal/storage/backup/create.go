package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/storage/objectstore"
)

const (
	maxConcurrentExports = 32
	maxConcurrentReads   = 8
	maxOmittedCount      = 100_000
	// maxPendingRecords bounds how far the copying runs ahead of the first unfinished repository.
	maxPendingRecords = 16 << 10
	// A checkpoint follows the last one after minCheckpointInterval, or after checkpointIntervalFactor times its duration.
	minCheckpointInterval    = 5 * time.Minute
	checkpointIntervalFactor = 20
	// finalCheckpointTimeout is how long a canceled backup still writes to the store.
	finalCheckpointTimeout = 30 * time.Second
)

// CreateOptions configures Create.
type CreateOptions struct {
	// IsFull shares no data with earlier backups.
	IsFull bool
	Log    LogFunc
}

// creation is a running backup.
type creation struct {
	id       string
	isFull   bool
	cluster  Cluster
	store    objectstore.Store
	log      LogFunc
	lock     *storeLock
	writer   *bundleWriter
	records  *recordCache
	manifest manifest
	scratch  *scratchDatabase
	// layers has the entries of this backup, and baseLayers those of the backup that it builds on.
	layers, baseLayers scratchTable
	// ancestors caches the results of describeAncestor.
	ancestors scratchTable
	// reusableBundles and basePages do not change once the base is loaded. The first has the size of each bundle.
	reusableBundles             map[bundleID]int64
	basePages                   map[backupapi.Hash]block
	repositoryLocks, layerLocks keyedMutex
	unfinishedPacks             sync.Map // model.RepoID -> layerCopier.packs of a failed attempt
	failedCalls                 sync.Map // subject of callUnlessFailing -> []error
	readSlots                   *semaphore.Weighted
	// unlistedRecords has the results of salvager.saveRemainder.
	unlistedRecords []model.Repository
	// copyVersion is copyRepository, or its replacement in a salvage.
	copyVersion func(ctx context.Context, listed *model.Repository) (*model.Repository, error)
}

// Create backs up every live repository. The result has StatusPartial if the cluster could not supply some.
func Create(ctx context.Context, cluster Cluster, store objectstore.Store, options CreateOptions) (*Summary, error) {
	return runCreation(ctx, cluster, store, options, func(ctx context.Context, c *creation, ids, checkpoints []string) error {
		c.copyVersion = c.copyRepository
		return c.loadBases(ctx, slices.Max(append(ids, "")), checkpoints, c.scratch.getTable("c"))
	})
}

// runCreation calls prepare with the ids of the store's manifests and checkpoints. That loads the bases and sets copyVersion.
func runCreation(ctx context.Context, cluster Cluster, store objectstore.Store, options CreateOptions,
	prepare func(ctx context.Context, c *creation, ids, checkpoints []string) error,
) (*Summary, error) {
	start := time.Now()
	records, err := openRecordScanner(ctx, cluster, "")
	if err != nil {
		return nil, err
	}
	lockKind := createLock
	if options.IsFull {
		lockKind = fullLock
	}
	lock, err := acquireLock(ctx, store, lockKind)
	if err != nil {
		return nil, err
	}
	defer lock.release()
	scratch, err := openScratchDatabase()
	if err != nil {
		return nil, err
	}
	defer scratch.remove()
	writing, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriting()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalCheckpointTimeout, stopWriting) })()
	c := &creation{
		isFull: options.IsFull, cluster: cluster, store: store, log: options.Log, lock: lock, scratch: scratch, writer: newBundleWriter(writing, store),
		manifest: manifest{StartedAt: start.UnixMilli()}, layers: scratch.getTable("l"), baseLayers: scratch.getTable("b"), ancestors: scratch.getTable("a"),
		reusableBundles: map[bundleID]int64{}, basePages: map[backupapi.Hash]block{}, readSlots: semaphore.NewWeighted(maxConcurrentReads * backupapi.MaxReadBytes),
	}
	if c.manifest.RevokedTokens, err = listRevocations(ctx, cluster); err != nil {
		return nil, err
	}
	c.records = newRecordCache(c.writer)
	checkpoints, checkpointErr := listIDs(ctx, store, checkpointDirectory)
	ids, err := listIDs(ctx, store, manifestDirectory)
	if err := cmp.Or(checkpointErr, err); err != nil {
		return nil, err
	}
	c.id = newBackupID(start, slices.Concat(ids, checkpoints))
	if err := prepare(ctx, c, ids, checkpoints); err != nil {
		return nil, err
	}
	if err = c.copyRepositories(ctx, records); err == nil {
		err = cmp.Or(c.addUnlistedRecords(ctx), c.recordSourceVersion(ctx))
	}
	if err != nil {
		_ = c.writeCheckpoint() // Without it, the next backup only copies more.
		return nil, fmt.Errorf("the backup is not finished; run the command again to continue it: %w", err)
	}
	if err := c.commitManifest(manifestDirectory, &c.manifest); err != nil {
		return nil, err
	}
	for _, id := range append(checkpoints, c.id) {
		_ = store.Delete(ctx, path.Join(checkpointDirectory, id)) // The next backup tries again.
	}
	return c.manifest.getSummary(c.id), nil
}

// recordSourceVersion follows the last export, because the cluster version can rise during a backup.
func (c *creation) recordSourceVersion(ctx context.Context) error {
	source, err := getClusterStatus(ctx, c.cluster)
	if err == nil {
		c.manifest.SourceVersion = max(c.manifest.SourceVersion, model.ClusterVersion(source.ClusterVersion).Normalize())
	}
	return err
}

// getBundleSize returns 0 unless this backup may refer to the bundle.
func (c *creation) getBundleSize(id bundleID) int64 {
	if size, isNew := c.writer.sizes.Load(id); isNew {
		return size.(int64)
	}
	return c.reusableBundles[id]
}

func (c *creation) needsCopy(b block) bool { return c.getBundleSize(b.Bundle) == 0 }

func (c *creation) storeBlock(content []byte) (block, error) {
	blocks, err := c.writer.writeBlocks(content)
	return blocks[0], err
}

func (c *creation) storePage(content []byte) (block, error) {
	return c.storeUnlessKnown(c.basePages, content)
}

func (c *creation) storeUnlessKnown(known map[backupapi.Hash]block, content []byte) (block, error) {
	if stored := known[sha256.Sum256(content)]; !c.needsCopy(stored) {
		return stored, nil
	}
	return c.storeBlock(content)
}

// copyResult is the outcome of copyRepository.
type copyResult struct {
	name       string
	repository *model.Repository
	sources    []model.CopySource
	err        error
}

// copyRepositories copies concurrently, and records the results in name order.
func (c *creation) copyRepositories(ctx context.Context, records *recordScanner) error {
	group, ctx := errgroup.WithContext(ctx)
	pending := make(chan chan copyResult, maxPendingRecords)
	group.Go(func() error { return c.recordResults(ctx, pending) })
	group.Go(func() error {
		defer close(pending)
		slots := semaphore.NewWeighted(maxConcurrentExports)
		for next := ""; ; {
			listed, err := records.seekRecord(ctx, next)
			if listed == nil || slots.Acquire(ctx, 1) != nil {
				return cmp.Or(err, ctx.Err())
			}
			next = listed.Name + "\x00"
			result := make(chan copyResult, 1)
			group.Go(func() error {
				defer slots.Release(1)
				repository, err := c.copyVersion(ctx, listed)
				var sources []model.CopySource
				if repository != nil && err == nil {
					sources, err = c.findCopySources(ctx, repository)
				}
				result <- copyResult{listed.Name, repository, sources, err}
				return nil
			})
			select {
			case pending <- result:
			case <-ctx.Done():
			}
		}
	})
	return group.Wait()
}

func (c *creation) recordResults(ctx context.Context, pending <-chan chan copyResult) error {
	records := tableWriter{storePage: c.storePage}
	progress, checkpoint := time.Tick(progressInterval), time.After(minCheckpointInterval)
	for next := range pending {
		for next != nil {
			var err error
			select {
			case result := <-next:
				next, err = nil, c.recordResult(&records, result)
			case <-progress:
				c.log("backed up %d repositories, added %s", c.manifest.RepositoryCount, humanize.IBytes(uint64(c.writer.addedBytes.Load())))
			case start := <-checkpoint:
				err = c.writeCheckpoint()
				checkpoint = time.After(max(minCheckpointInterval, checkpointIntervalFactor*time.Since(start)))
			}
			if err := cmp.Or(context.Cause(ctx), err); err != nil {
				return err
			}
		}
	}
	err := records.endPage()
	c.manifest.Repositories = records.pages
	return err
}

func (c *creation) recordResult(records *tableWriter, result copyResult) error {
	if isClusterError(result.err) && len(c.manifest.Omitted) < maxOmittedCount {
		c.manifest.Omitted = append(c.manifest.Omitted, Failure{Name: result.name, Error: result.err.Error()})
		return nil
	}
	if result.err != nil || result.repository == nil {
		return result.err
	}
	stored := result.repository.SelectBackedUpFields()
	stored.CopySources, stored.RootID = result.sources, result.repository.GetRootID()
	c.manifest.RepositoryCount++
	return records.addEntry(stored.Name, encodeValue(&stored))
}

// writeCheckpoint lets the next backup reuse the layers that are copied so far.
func (c *creation) writeCheckpoint() error {
	return c.commitManifest(checkpointDirectory, &manifest{IsFull: c.isFull})
}

// commitManifest adds the copied layers to m, and writes it once the store has everything that it needs.
func (c *creation) commitManifest(directory string, m *manifest) error {
	layers, usage := tableWriter{storePage: c.storePage}, usageCounter{usedBytes: map[bundleID]int64{}}
	err := c.layers.visitEntries(func(stored tableEntry) error {
		entry, err := decodeValue[layerEntry](stored.Value, nil)
		if err != nil {
			return err
		}
		usage.addRanges(parseLayerKey(stored.Key).Repo, entry.Ranges)
		return layers.addEntry(stored.Key, stored.Value)
	})
	if err := cmp.Or(err, layers.endPage(), c.writer.flush()); err != nil {
		return err
	}
	for _, page := range slices.Concat(m.Repositories, layers.pages) {
		usage.addRanges(model.RepoID{}, listRanges([]block{page.Block}))
	}
	m.Layers, m.Bundles, m.AddedBytes, m.FinishedAt = layers.pages, usage.listUsages(c.getBundleSize), c.writer.addedBytes.Load(), time.Now().UnixMilli()
	sizes, err := listBundleSizes(c.writer.ctx, c.store)
	if err := cmp.Or(err, c.lock.checkHeld(), sizes.checkBundles(m.Bundles...)); err != nil {
		return err
	}
	return writeManifest(c.writer.ctx, c.store, path.Join(directory, c.id), m)
}
