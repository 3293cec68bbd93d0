package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const (
	maxEffectBatchBytes = 4 << 20
	// maxReplayBatchBytes can be decoded within the limits of a shared worker.
	maxReplayBatchBytes = 1 << 20
	// A node fills the tables of tableCreationsPerSecond new databases, and of maxTableCreationBurst at once.
	// The first effects of the others go to their journals, at a tenth of the cost.
	tableCreationsPerSecond, maxTableCreationBurst = 1, 32
	// A checkpoint writes one database at a time, and one more after each writerGrowthInterval.
	// At full concurrency from the start it would delay requests. See journal/design/cold-repositories.md.
	writerGrowthInterval = time.Second
	// releaseCheckpointDelay lets the purges of many repositories share one checkpoint.
	releaseCheckpointDelay = 10 * time.Second
)

// journalWriter is the method AppendEffects or CreateWithJournal of a repodb.JournalBatch.
type journalWriter func(dataDirectory string, request *actorapi.CheckpointRequest) (isWritten bool, err error)

// BeginCheckpoint implements multiraft.StateMachine.
func (r *Replica) BeginCheckpoint(position multiraft.Position) func(context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	checkpoint := r.catalog.BeginCheckpoint()
	return func(ctx context.Context) error {
		err := r.writeCheckpoint(ctx, position, checkpoint)
		checkpointCounter.RecordResult(err)
		return err
	}
}

// runEarlyCheckpoint bounds the activation of a busy repository, whose effects could otherwise fill the log.
func (r *Replica) runEarlyCheckpoint() time.Duration {
	isNeeded, _ := QueryCatalog(r, (*catalog.Catalog).NeedsCheckpoint)
	if group, err := r.GetGroup(); isNeeded && err == nil {
		_ = group.Checkpoint(r.ctx) // A failure is logged, and later effects signal again.
	}
	return wait.Never
}

// removeReleasedDatabases frees the space of purged repositories on a low disk, which cannot wait for a paced checkpoint.
func (r *Replica) removeReleasedDatabases() time.Duration {
	if group, err := r.GetGroup(); err == nil && r.store.isDiskLow() {
		_ = group.Checkpoint(r.ctx) // A failure is logged, and a paced checkpoint repeats the removal.
	}
	return wait.Never
}

// writeCheckpoint stores the catalog rows last: until then a restart replays the log,
// and a database that is ahead of the catalog skips what it already has.
func (r *Replica) writeCheckpoint(ctx context.Context, position multiraft.Position, checkpoint *catalog.Checkpoint) error {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	if err := r.removeBaseDatabases(); err != nil {
		return err
	}
	for _, id := range checkpoint.Released {
		if err := r.removeDatabase(id); err != nil {
			return err
		}
	}
	if len(checkpoint.Released) > 0 { // No replay repeats the removal once the rows are stored.
		if err := r.syncShardDirectory(); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.updateDatabases(ctx, checkpoint.Databases), ctx.Err(), r.config.Disk.CheckFreeBytes(diskspace.MinForCheckpoints)); err != nil {
		return err
	}
	for _, stored := range checkpoint.Unpinned {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !r.shrinkDatabase(ctx, stored) {
			r.databaseScanSignal.Notify() // The scan repeats an erasure.
		}
	}
	if len(checkpoint.Databases) > 0 {
		failpoint.WaitIfHeld(failpoint.CatalogWrite)
	}
	if err := r.rows.Write(position, checkpoint.ListRows()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoint = position
	r.catalog.FinishCheckpoint(checkpoint)
	r.resizeRowCache()
	r.updatePendingBytes()
	return nil
}

func (r *Replica) updateDatabases(ctx context.Context, updates []catalog.DatabaseUpdate) error {
	if len(updates) == 0 {
		return nil
	}
	r.store.runningCheckpointCount.Add(1)
	defer r.store.runningCheckpointCount.Add(-1)
	remaining, err := r.writeJournals(ctx, updates)
	if err != nil {
		return err
	}
	err = runPacedTasks(ctx, r.store.databaseWriteSlots, time.Tick(writerGrowthInterval), remaining, func(ctx context.Context, update catalog.DatabaseUpdate) error {
		err := r.updateDatabase(ctx, update)
		databaseCounter.RecordResult(err)
		return err
	})
	if err != nil {
		return err
	}
	return durable.SyncDirectory(repodb.GetShardDirectory(r.config.DataDirectory, r.id))
}

// updateDatabase makes the effects of update independent of the log. A database that is damaged
// on every replica fails only its own repository: no replay could restore it, so the log need not wait.
func (r *Replica) updateDatabase(ctx context.Context, update catalog.DatabaseUpdate) error {
	_, err := RunWithRepair(ctx, r, update.Repo, func() (*actorapi.Empty, error) { return nil, r.writeEffects(ctx, update) })
	if !errors.Is(err, errDatabaseLost) {
		return err
	}
	slog.Error("the database of a repository is damaged on every replica", "repository_id", update.Repo, "error", err)
	r.config.Workers.Evict(update.Repo) // An active actor would continue to accept pushes.
	return r.writeEffectBatches(ctx, update, r.preserveEffects)
}

// preserveEffects appends the effects of request, and then their row extents, to a damaged database.
func (r *Replica) preserveEffects(request *actorapi.CheckpointRequest) error {
	err := repodb.PreserveEffects(r.config.DataDirectory, request)
	for _, located := range request.RowIndexes {
		effect, readErr := r.readLoggedEffect(located.Index)
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		for _, rows := range effect.Rows {
			err = cmp.Or(err, repodb.PreserveEffects(r.config.DataDirectory, &actorapi.CheckpointRequest{Repo: request.Repo, FirstSeq: located.Seq, Effects: [][]byte{rows.Data}}))
		}
	}
	return err
}

// writeEffects durably adds logged effects to a repository's database. The node writes them to
// the journal if it can; otherwise a worker updates the tables.
func (r *Replica) writeEffects(ctx context.Context, update catalog.DatabaseUpdate) error {
	return r.writeEffectBatches(ctx, update, func(request *actorapi.CheckpointRequest) error {
		isWritten, err := repodb.AppendEffects(r.config.DataDirectory, request)
		if !isWritten && err == nil {
			err = r.updateTables(ctx, request)
		}
		return err
	})
}

// writeEffectBatches calls write, with the database locked, for each batch of the effects of update.
func (r *Replica) writeEffectBatches(ctx context.Context, update catalog.DatabaseUpdate, write func(*actorapi.CheckpointRequest) error) error {
	defer r.lockDatabase(update.Repo).Unlock()
	for logged := update.Effects; len(logged.Indexes) > 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		effects, rowIndexes, err := r.readLoggedEffects(logged, maxEffectBatchBytes)
		if err != nil {
			return err
		}
		request := &actorapi.CheckpointRequest{
			Repo: update.Repo, FirstSeq: logged.FirstSeq, Effects: effects, RowIndexes: rowIndexes,
			ClusterVersion: r.config.Directory.GetClusterVersion(),
		}
		if err := write(request); err != nil {
			return err
		}
		logged = logged.Skip(len(effects))
	}
	return nil
}
