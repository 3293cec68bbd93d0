package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/support/pacing"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/repodb"
)

// replica is this node's copy of one data shard, and its multiraft.StateMachine.
type replica struct {
	*Service
	id   model.ShardID
	rows *catalogdb.Shard
	// ctx ends when the replica stops.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	mutex      sync.RWMutex
	catalog    *catalog.Catalog
	checkpoint multiraft.Position
	// watchers has an entry for each repository whose next change a request is waiting for.
	watchers map[model.RepoID]*watcher

	// databaseLocks serialize the update, replacement and removal of a database file.
	databaseLocks    [64]sync.Mutex
	repairs          singleflight.Group
	checkpointSignal wait.Signal

	extents                  pendingExtents
	extentSignal, scanSignal wait.Signal

	// The remaining fields are used while the replica leads.
	maintenanceSignal, expirySignal, recoverySignal wait.Signal
	// enteredTerm is the last term in which enterEpoch succeeded.
	enteredTerm atomic.Uint64
	// expiryCheckTime is when runExpiry runs next without a signal, in Unix milliseconds.
	expiryCheckTime atomic.Int64
	clock           quorumClock
	writes          writeQueues
	pins            pinBatcher
	unpinSlots      *semaphore.Weighted
	compactions     singleflight.Group
	// activeForks and activeStages hold what requests on this node are still working on.
	// Maintenance aborts any other pending fork or open stage.
	activeForks  sync.Map // model.RepoID -> nil
	activeStages sync.Map // nonce -> *stage
	// membershipMutex is shared while extents are published and exclusive while voters change.
	membershipMutex sync.RWMutex
}

// OpenStateMachine loads the last checkpoint of shard, if there is one.
func (s *Service) OpenStateMachine(shard model.ShardID) (multiraft.StateMachine, error) {
	if previous, err := s.getReplica(shard); err == nil {
		previous.stop()
	}
	r := &replica{
		Service: s, id: shard, rows: s.store.GetShard(shard),
		watchers: map[model.RepoID]*watcher{}, checkpointSignal: wait.NewSignal(),
		extentSignal: wait.NewSignal(), scanSignal: wait.NewSignal(), unpinSlots: semaphore.NewWeighted(maxConcurrentUnpins),
		maintenanceSignal: wait.NewSignal(), expirySignal: wait.NewSignal(), recoverySignal: wait.NewSignal(),
	}
	if err := r.loadCheckpoint(); err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.background.Go(r.runExtentSync)
	r.background.Go(r.runExtentScans)
	r.background.Go(r.runMaintenance)
	r.background.Go(r.runExpiry)
	r.background.Go(r.runRecovery)
	r.background.Go(r.runScrub)
	r.background.Go(r.runEarlyCheckpoints)
	s.replicas.Store(shard, r)
	return r, nil
}

// loadCheckpoint resets the catalog to the stored rows. The caller excludes other users of it.
func (r *replica) loadCheckpoint() error {
	position, err := r.rows.GetPosition()
	if err != nil {
		return err
	}
	r.checkpoint, r.catalog = position, catalog.New(r.rows, position.Index, r)
	r.extents.reset()
	r.scanSignal.Notify()
	return nil
}

func (r *replica) stop() {
	r.replicas.CompareAndDelete(r.id, r)
	r.mutex.Lock() // No reader of the catalog store outlives this.
	r.cancel()
	r.mutex.Unlock()
	r.background.Wait()
}

// Destroy implements multiraft.StateMachine.
func (r *replica) Destroy() error {
	r.stop()
	r.dropCachedRefs()
	// A failed write of the catalog would end the process. Rows that remain are removed later,
	// because ListStoredShards lists their shard.
	err := r.disk.checkFreeBytes(minFreeBytesForCheckpoints)
	if err == nil {
		err = r.rows.Remove()
	}
	return errors.Join(err, os.RemoveAll(repodb.GetShardDirectory(r.config.DataDirectory, r.id)), r.config.Extents.RemoveShard(r.id))
}

// dropCachedRefs is called when the replica skips entries, which may delete repositories.
func (r *replica) dropCachedRefs() {
	for id := range r.refs.Keys() {
		if id.Shard() == r.id {
			r.refs.Invalidate(id)
		}
	}
}

// GetCheckpoint implements multiraft.StateMachine.
func (r *replica) GetCheckpoint() multiraft.Position {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.checkpoint
}

// Apply implements multiraft.StateMachine. It returns a catalog.Outcome.
func (r *replica) Apply(index uint64, data []byte) any {
	var command *catalog.Command
	if len(data) == 0 {
		r.maintenanceSignal.Notify() // A new leader's first entry is empty.
		r.expirySignal.Notify()
	} else {
		var err error
		if command, err = catalog.DecodeCommand(data); err != nil {
			panic(fmt.Sprintf("apply entry %d of shard %d: %v", index, r.id, err))
		}
		// An entry can arrive before the placement map that announces its version. After a failure
		// the next entry or map repeats the attempt.
		if command.Version > model.ClusterVersion1 {
			if err := r.config.Directory.RaiseClusterVersion(command.Version); err != nil {
				slog.Error("cannot raise the cluster version", "error", err)
			}
		}
		if command.Commit != nil && len(command.Commit.Stages)+len(command.Commit.Effect.Rows) == 0 {
			pacing.Writes.RecordSmallPush()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	outcome := r.catalog.Apply(index, command)
	if r.catalog.NeedsCheckpoint() {
		r.checkpointSignal.Notify()
	}
	return outcome
}

// OnRepositoryChange implements catalog.Observer.
func (r *replica) OnRepositoryChange(repository *model.Repository) {
	id := repository.State.ID
	if watcher, found := r.watchers[id]; found {
		close(watcher.changed)
		delete(r.watchers, id)
	}
	if catalog.IsReleased(repository) {
		r.refs.Invalidate(id)
		r.recentPushes.remove(id)
		r.maintenanceSignal.Notify()
	}
}

// OnCollectionDue implements catalog.Observer.
func (r *replica) OnCollectionDue() { r.expirySignal.Notify() }

// OnExpiryChange implements catalog.Observer.
func (r *replica) OnExpiryChange(expiresAt int64) {
	if expiresAt < r.expiryCheckTime.Load() {
		r.expirySignal.Notify()
	}
}

// viewCatalog calls read with the applied state. It fails once the replica has stopped.
func (r *replica) viewCatalog(read func(*catalog.Catalog) error) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.ctx.Err() != nil {
		return newNoReplicaError(r.id)
	}
	return read(r.catalog)
}

// queryCatalog is viewCatalog for a query that cannot fail.
func queryCatalog[T any](r *replica, query func(*catalog.Catalog) T) (result T, err error) {
	err = r.viewCatalog(func(c *catalog.Catalog) error {
		result = query(c)
		return nil
	})
	return result, err
}

func (r *replica) getGroup() (*multiraft.Group, error) {
	if group := r.host.GetGroup(r.id); group != nil {
		return group, nil
	}
	return nil, newNoReplicaError(r.id)
}
