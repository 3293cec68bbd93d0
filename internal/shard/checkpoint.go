package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

const (
	maxEffectBatchBytes = 4 << 20
	// maxReplayBatchBytes can be decoded within the limits of a shared worker.
	maxReplayBatchBytes = 1 << 20
	// A checkpoint of more than largeCheckpointDatabaseCount databases also defers the first
	// effects of a repository to the journal, so that it keeps up with a burst of new repositories.
	largeCheckpointDatabaseCount = 32
	// A checkpoint writes one database at a time, and one more after each writerGrowthInterval.
	// At full concurrency from the start it would delay requests. See journal/cold-repositories.md.
	writerGrowthInterval = time.Second
)

// journalWriter is repodb.AppendEffects or repodb.CreateWithJournal.
type journalWriter func(dataDirectory string, request *actorapi.CheckpointRequest) (isWritten bool, err error)

// BeginCheckpoint implements multiraft.StateMachine.
func (r *replica) BeginCheckpoint(position multiraft.Position) func(context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	checkpoint := r.catalog.BeginCheckpoint()
	return func(ctx context.Context) error {
		err := r.writeCheckpoint(ctx, position, checkpoint)
		checkpointCounter.WithLabelValues(getResultLabel(err)).Inc()
		return err
	}
}

// runEarlyCheckpoints bounds the activation of a busy repository, whose effects could otherwise fill the log.
func (r *replica) runEarlyCheckpoints() {
	for r.checkpointSignal.Wait(r.ctx) {
		isNeeded, _ := queryCatalog(r, (*catalog.Catalog).NeedsCheckpoint)
		if group, err := r.getGroup(); isNeeded && err == nil {
			_ = group.Checkpoint(r.ctx) // A failure is logged, and later effects signal again.
		}
	}
}

// writeCheckpoint stores the catalog rows last: until then a restart replays the log,
// and a database that is ahead of the catalog skips what it already has.
func (r *replica) writeCheckpoint(ctx context.Context, position multiraft.Position, checkpoint *catalog.Checkpoint) error {
	for _, id := range checkpoint.Released {
		if err := r.removeDatabase(id); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.updateDatabases(ctx, checkpoint.Databases), ctx.Err(), r.disk.checkFreeBytes(minFreeBytesForCheckpoints)); err != nil {
		return err
	}
	for _, stored := range checkpoint.Unpinned {
		r.shrinkDatabase(ctx, stored)
	}
	if err := r.rows.Write(position, checkpoint.ListRows()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.checkpoint = position
	r.catalog.FinishCheckpoint(checkpoint)
	return nil
}

func (r *replica) updateDatabases(ctx context.Context, updates []catalog.DatabaseUpdate) error {
	if len(updates) == 0 {
		return nil
	}
	ticks := time.Tick(writerGrowthInterval)
	err := runPacedTasks(ctx, r.databaseWriteSlots, ticks, updates, func(ctx context.Context, update catalog.DatabaseUpdate) error {
		writeJournal := repodb.AppendEffects
		if update.Effects.FirstSeq == 1 && len(updates) > largeCheckpointDatabaseCount {
			writeJournal = repodb.CreateWithJournal
		}
		err := r.updateDatabase(ctx, update, writeJournal)
		databaseCounter.WithLabelValues(getResultLabel(err)).Inc()
		return err
	})
	if err != nil {
		return err
	}
	return durable.SyncDirectory(repodb.GetShardDirectory(r.config.DataDirectory, r.id))
}

// updateDatabase makes the effects of update independent of the log. A database that is damaged
// on every replica fails only its own repository: no replay could restore it, so the log need not wait.
func (r *replica) updateDatabase(ctx context.Context, update catalog.DatabaseUpdate, writeJournal journalWriter) error {
	_, err := runWithRepair(ctx, r, update.Repo, func() (*actorapi.Empty, error) { return nil, r.writeEffects(ctx, update, writeJournal) })
	if !errors.Is(err, errDatabaseLost) {
		return err
	}
	slog.Error("the database of a repository is damaged on every replica", "repository_id", update.Repo, "error", err)
	r.config.Workers.Evict(update.Repo) // An active actor would continue to accept pushes.
	return r.writeEffectBatches(update, r.preserveEffects)
}

// preserveEffects appends the effects of request, and then their row extents, to a damaged database.
func (r *replica) preserveEffects(request *actorapi.CheckpointRequest) error {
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
func (r *replica) writeEffects(ctx context.Context, update catalog.DatabaseUpdate, writeJournal journalWriter) error {
	return r.writeEffectBatches(update, func(request *actorapi.CheckpointRequest) error {
		isWritten, err := writeJournal(r.config.DataDirectory, request)
		if !isWritten && err == nil {
			err = r.updateTables(ctx, request)
		}
		return err
	})
}

// writeEffectBatches calls write, with the database locked, for each batch of the effects of update.
func (r *replica) writeEffectBatches(update catalog.DatabaseUpdate, write func(*actorapi.CheckpointRequest) error) error {
	defer r.lockDatabase(update.Repo).Unlock()
	for logged := update.Effects; len(logged.Indexes) > 0; {
		effects, rowIndexes, err := r.readLoggedEffects(logged, maxEffectBatchBytes)
		if err != nil {
			return err
		}
		request := &actorapi.CheckpointRequest{Repo: update.Repo, FirstSeq: logged.FirstSeq, Effects: effects, RowIndexes: rowIndexes}
		if err := write(request); err != nil {
			return err
		}
		logged = logged.Skip(len(effects))
	}
	return nil
}

// readLoggedEffects returns a non-empty prefix of logged, and locates those effects that add row extents.
func (r *replica) readLoggedEffects(logged catalog.LoggedEffects, maxBytes int) (effects [][]byte, rowIndexes []actorapi.SeqIndex, err error) {
	effects = make([][]byte, 0, min(len(logged.Indexes), 64))
	for byteCount := 0; len(effects) < len(logged.Indexes) && byteCount < maxBytes; {
		index := logged.Indexes[len(effects)]
		effect, err := r.readLoggedEffect(index)
		if err != nil {
			return nil, nil, err
		}
		if len(effect.Rows) > 0 {
			rowIndexes = append(rowIndexes, actorapi.SeqIndex{Seq: logged.FirstSeq + uint64(len(effects)), Index: index})
			effect.Data = bytes.Clone(effect.Data) // It would keep the whole entry in memory.
		}
		effects = append(effects, effect.Data)
		byteCount += len(effect.Data)
	}
	return effects, rowIndexes, nil
}

func (r *replica) readLoggedEffect(index uint64) (*catalog.Effect, error) {
	group, err := r.getGroup()
	if err != nil {
		return nil, err
	}
	data, err := group.ReadEntry(index)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read entry %d of shard %d: %v", index, r.id, err)
	}
	command, err := catalog.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	return command.GetEffect(), nil
}

// viewUnreleased calls read with the record of a repository whose data is still kept.
func (r *replica) viewUnreleased(id model.RepoID, read func(*catalog.Catalog, *model.Repository)) error {
	return r.viewCatalog(func(c *catalog.Catalog) error {
		repository := c.GetRepository(id)
		if catalog.IsReleased(repository) {
			return newNotFoundError(id.String())
		}
		read(c, repository)
		return nil
	})
}

func (r *replica) getLoggedEffects(id model.RepoID) (logged catalog.LoggedEffects, err error) {
	err = r.viewUnreleased(id, func(c *catalog.Catalog, repository *model.Repository) { logged = c.GetLoggedEffects(repository) })
	return logged, err
}

// readEffects serves an actor that catches up. If a checkpoint truncates the log meanwhile,
// it fails with Unavailable and the gateway repeats the request.
func (s *Service) readEffects(_ context.Context, request *actorapi.EffectsRequest) (*actorapi.EffectsResponse, error) {
	r, err := s.getReplica(request.Repo.Shard())
	if err != nil {
		return nil, err
	}
	logged, err := r.getLoggedEffects(request.Repo)
	if err != nil {
		return nil, err
	}
	if logged.FirstSeq > request.AfterSeq+1 {
		repodb.Prefetch(s.config.DataDirectory, request.Repo)
	}
	logged = logged.Skip(logged.CountThrough(request.AfterSeq))
	logged.Indexes = logged.Indexes[:logged.CountThrough(request.UntilSeq)]
	effects, _, err := r.readLoggedEffects(logged, maxReplayBatchBytes)
	var size int64
	for _, effect := range effects {
		size += int64(len(effect))
	}
	if request.MaxBytes > 0 && size > request.MaxBytes {
		return &actorapi.EffectsResponse{FirstSeq: logged.FirstSeq, OmittedBytes: size}, nil
	}
	return &actorapi.EffectsResponse{FirstSeq: logged.FirstSeq, Effects: effects}, err
}
