package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/wait"
)

// Observer is told of the changes that concern a shard's owner. Its methods must not block or call the Replica.
type Observer interface {
	// OnNewTerm reports the first entry of a leader.
	OnNewTerm()
	// OnRelease reports a deleted repository whose data is no longer kept.
	OnRelease(id model.RepoID)
	// OnReset reports that the replica skips entries or is destroyed, so any repository may be gone.
	OnReset()
	// OnCollectionDue and OnExpiryChange are those of catalog.Observer.
	OnCollectionDue()
	OnExpiryChange(expiresAt int64)
}

// Replica is this node's copy of one data shard, and its multiraft.StateMachine.
type Replica struct {
	// pendingBytes is the replica's part of diskspace.AddPendingBytes. mutex guards it.
	pendingBytes int64
	usageSample  atomic.Pointer[usageSample]

	id       model.ShardID
	config   Config
	store    *Store
	host     *multiraft.Host
	observer Observer
	rows     *catalogdb.Shard
	// ctx ends when the replica stops.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	tasks      []*wait.Task

	mutex      sync.RWMutex
	catalog    *catalog.Catalog
	checkpoint multiraft.Position
	// extentChangeIndex is the result of GetExtentChangeIndex.
	extentChangeIndex uint64
	// watchers has an entry for each repository whose next change a request is waiting for.
	watchers map[model.RepoID]*watcher

	// databaseLocks serialize the update, replacement and removal of a database file.
	databaseLocks    [64]sync.Mutex
	repairs          singleflight.Group
	checkpointSignal wait.Task
	// releaseSignal reports a repository whose database the next checkpoint removes.
	releaseSignal wait.Task

	// databaseScan is guarded by mutex. So is historyChangeIndex, the last entry that made an earlier scan invalid.
	databaseScan       databaseScanState
	historyChangeIndex uint64
	databaseScanSignal wait.Task
	// unlistedCandidates, which mutex guards, has the files for which the last scan met no record.
	unlistedCandidates []model.RepoID
	unlistedSignal     wait.Task

	// fetchMutex is held during FetchSnapshot. fetchEndTime is zero unless a fetch may have left files.
	fetchMutex      sync.Mutex
	fetchEndTime    time.Time
	incomingCleanup wait.Task
	// haveDeltasFilledDisk is guarded by fetchMutex. It is reset when a fetch succeeds.
	haveDeltasFilledDisk bool
	// hasUnsyncedCopies, which fetchMutex guards, is set while the incoming directory may be that of an earlier process.
	hasUnsyncedCopies bool
	// mayHaveBase is false if only checkpoints have written to the shard's directory since removeBaseDatabases.
	mayHaveBase atomic.Bool

	// checkpointMutex is held while a checkpoint is written.
	checkpointMutex sync.Mutex
	// exportMutex is acquired after a database lock.
	exportMutex sync.Mutex
	exports     []*checkpointExport

	scrub wait.Task

	extents                  pendingExtents
	extentSignal, scanSignal wait.Task
	// unreachedExtents belongs to retireDroppedExtents.
	unreachedExtents map[model.ExtentID]bool
}

// OpenReplica loads the last checkpoint of shard, if there is one. host runs the shard's Raft group.
func (s *Store) OpenReplica(host *multiraft.Host, shard model.ShardID, observer Observer) (*Replica, error) {
	if previous, err := s.getReplica(shard); err == nil {
		previous.stop()
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &Replica{
		id: shard, config: s.config, store: s, host: host, observer: observer, rows: s.catalogs.GetShard(shard), ctx: ctx, cancel: cancel,
		watchers: map[model.RepoID]*watcher{},
	}
	if err := r.loadCheckpoint(); err != nil {
		cancel()
		return nil, err
	}
	r.mayHaveBase.Store(true)
	r.recoverIncomingDatabases(r.checkpoint.Index)
	r.startExtentSync()
	r.startExtentScans()
	r.startUnlistedRemoval()
	r.startDatabaseScans()
	r.startIncomingCleanup()
	r.startScrub()
	r.AddTask(&r.checkpointSignal, 0, r.runEarlyCheckpoint)
	r.AddTask(&r.releaseSignal, releaseCheckpointDelay, r.removeReleasedDatabases)
	s.replicas.Store(shard, r)
	return r, nil
}

// Context returns a context that ends when the replica stops.
func (r *Replica) Context() context.Context { return r.ctx }

// AddTask starts task, and stops it with the replica. runRound must return once Context ends.
// AddTask is called before the replica is given to its host.
func (r *Replica) AddTask(task *wait.Task, delay time.Duration, runRound func() time.Duration) {
	r.tasks = append(r.tasks, task)
	task.Start(delay, runRound)
}

// loadCheckpoint resets the catalog to the stored rows. The caller excludes other users of it, and then calls finishInstallation.
func (r *Replica) loadCheckpoint() error {
	position, err := r.rows.GetPosition()
	if err != nil {
		return err
	}
	r.checkpoint, r.catalog = position, catalog.New(r.rows, position.Index, r)
	r.resizeRowCache()
	r.updatePendingBytes()
	r.extentChangeIndex = position.Index
	r.extents.reset()
	r.scanSignal.Notify()
	r.databaseScan = databaseScanState{isIncomplete: true, isUnverified: true}
	if err := r.installIncomingDatabases(position.Index); err != nil {
		slog.Error("cannot install the databases of a snapshot; the scan copies them again", "shard", r.id, "error", err)
	}
	return nil
}

func (r *Replica) stop() {
	r.store.replicas.CompareAndDelete(r.id, r)
	r.mutex.Lock() // No reader of the catalog store outlives this.
	r.cancel()
	r.updatePendingBytes()
	r.mutex.Unlock()
	r.background.Wait()
	for _, task := range r.tasks {
		task.Stop()
	}
}

// Destroy implements multiraft.StateMachine.
func (r *Replica) Destroy() error {
	r.stop()
	r.observer.OnReset()
	// A failed write of the catalog would end the process. Rows that remain are removed later,
	// because ListStoredShards lists their shard. If the shard returns first, the scans of its
	// databases and extents keep the replica incomplete until it has copied the files again.
	err := r.config.Disk.CheckFreeBytes(diskspace.MinForCheckpoints)
	keepsBase := err == nil && r.keepsBase() && r.config.Extents.KeepShardAsBase(r.id) == nil
	if err == nil {
		err = r.rows.Remove()
	}
	if err = errors.Join(err, r.removeIncomingFiles()); err == nil && keepsBase {
		return nil
	}
	return errors.Join(err, r.removeShardDirectory(), r.config.Extents.RemoveShard(r.id))
}

// GetCheckpoint implements multiraft.StateMachine.
func (r *Replica) GetCheckpoint() multiraft.Position {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.checkpoint
}

// Apply implements multiraft.StateMachine. It returns a catalog.Outcome.
func (r *Replica) Apply(index uint64, data []byte) any {
	var command *catalog.Command
	if len(data) == 0 {
		r.observer.OnNewTerm() // A new leader's first entry is empty.
	} else {
		var err error
		if command, err = catalog.DecodeCommand(data); err != nil {
			panic(fmt.Sprintf("apply entry %d of shard %d: %v", index, r.id, err))
		}
		// An entry can arrive before the placement map that announces its version. After a failure
		// the next entry or map repeats the attempt.
		if err := r.config.Directory.RaiseClusterVersion(command.Version); err != nil {
			slog.Error("cannot raise the cluster version", "error", err)
		}
		if command.RequiresErasure() {
			r.host.RequestLogErasure()
		}
		if command.PinRebuild != nil {
			r.beginEpoch(command.PinRebuild.Epoch)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousEpoch := r.catalog.GetPinRebuild().Epoch
	outcome := r.catalog.Apply(index, command)
	skipsEffects := command != nil && command.SkipEffects != nil && outcome.Err == nil
	if skipsEffects || r.catalog.GetPinRebuild().Epoch != previousEpoch { // See checkRecoveredHistory.
		r.databaseScan, r.historyChangeIndex = databaseScanState{isIncomplete: true}, index
		r.databaseScanSignal.Notify()
		r.scanSignal.Notify()
	}
	if skipsEffects { // Its extents were garbage until now.
		for _, extent := range command.SkipEffects.Version.Extents {
			r.config.Extents.CancelRetirement(extent.ID)
		}
	}
	if command != nil && command.RequiresExtents() {
		r.extentChangeIndex = index
	}
	r.updatePendingBytes()
	if r.catalog.NeedsCheckpoint() {
		r.checkpointSignal.Notify()
	}
	return outcome
}

// OnRepositoryChange implements catalog.Observer.
func (r *Replica) OnRepositoryChange(repository *model.Repository) {
	id := repository.State.ID
	if watcher, found := r.watchers[id]; found {
		close(watcher.changed)
		delete(r.watchers, id)
	}
	if catalog.IsReleased(repository) {
		r.observer.OnRelease(id)
		r.releaseSignal.Notify()
	}
}

// OnCollectionDue implements catalog.Observer.
func (r *Replica) OnCollectionDue() { r.observer.OnCollectionDue() }

// OnExpiryChange implements catalog.Observer.
func (r *Replica) OnExpiryChange(expiresAt int64) { r.observer.OnExpiryChange(expiresAt) }

// ViewCatalog calls read with the applied state. It fails once the replica has stopped.
func (r *Replica) ViewCatalog(read func(*catalog.Catalog) error) error {
	r.mutex.RLock()
	return r.viewAndUnlock(r.catalog, read)
}

// ViewCatalogWithHook is ViewCatalog, but calls beforeWait before it waits for a writer or reads the disk.
func (r *Replica) ViewCatalogWithHook(beforeWait func(), read func(*catalog.Catalog) error) error {
	if !r.mutex.TryRLock() {
		beforeWait()
		r.mutex.RLock()
	}
	return r.viewAndUnlock(r.catalog.WithReadHook(beforeWait), read)
}

func (r *Replica) viewAndUnlock(view *catalog.Catalog, read func(*catalog.Catalog) error) error {
	defer r.mutex.RUnlock()
	if r.ctx.Err() != nil {
		return NewNoReplicaError(r.id)
	}
	return read(view)
}

// QueryCatalog is ViewCatalog for a query that cannot fail.
func QueryCatalog[T any](r *Replica, query func(*catalog.Catalog) T) (result T, err error) {
	err = r.ViewCatalog(func(c *catalog.Catalog) error {
		result = query(c)
		return nil
	})
	return result, err
}

// GetGroup returns the Raft group of the replica. It fails with NotLeader while the host has none.
func (r *Replica) GetGroup() (*multiraft.Group, error) {
	if r.host != nil {
		if group := r.host.GetGroup(r.id); group != nil {
			return group, nil
		}
	}
	return nil, NewNoReplicaError(r.id)
}

// GetLiveRepository returns the record of a live repository. It does not confirm leadership.
func (r *Replica) GetLiveRepository(id model.RepoID) (repository *model.Repository, err error) {
	err = r.ViewCatalog(func(c *catalog.Catalog) error {
		repository, err = c.GetLiveRepository(id)
		return err
	})
	return repository, err
}
