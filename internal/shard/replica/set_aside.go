package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/setaside"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
	"gitfleet/internal/worker/repodb/pagedelta"
)

// A snapshot or a repair can give a replica a database that is ahead of its log. If a forced recovery ends the log
// there, that file can be the only copy of acknowledged writes, and the new epoch rewinds, replaces or removes it. So a
// replica sets such files aside before it takes anything from that epoch: its first entry, or a snapshot.
// The copies in the incoming directory are such files too.

// getEpochMarkerPath returns a file that exists once the replica has set aside what epoch drops. From then on a database
// can be ahead of a replayed log in the new history.
func (r *Replica) getEpochMarkerPath(epoch model.RecoveryEpoch) string {
	return filepath.Join(r.config.DataDirectory, "epochs", fmt.Sprintf("%d-%d", r.id, epoch))
}

// isNewEpoch reports whether setAsideDroppedWrites has yet to run for epoch.
func (r *Replica) isNewEpoch(epoch model.RecoveryEpoch) bool {
	if current, _ := QueryCatalog(r, (*catalog.Catalog).GetPinRebuild); epoch <= current.Epoch {
		return false
	}
	_, err := os.Lstat(r.getEpochMarkerPath(epoch))
	return err != nil
}

// setAsideDroppedWrites archives each database that has a version which epoch drops. snapshotRecords has the records of
// a snapshot from a leader of that epoch. It is nil if the next entry begins the epoch.
func (r *Replica) setAsideDroppedWrites(epoch model.RecoveryEpoch, snapshotRecords map[model.RepoID]*model.Repository) error {
	// A checkpoint removes a file before its id leaves isReleased, so this precedes the listings.
	isReleased, err := QueryCatalog(r, (*catalog.Catalog).GetPendingReleases)
	if err != nil {
		return err
	}
	dropped := droppedWrites{Replica: r, epoch: epoch, snapshotRecords: snapshotRecords, isPendingRelease: isReleased}
	err = fillArchive(setaside.NewArchive(r.config.DataDirectory, r.id, epoch), func(archive *setaside.Archive) error {
		return dropped.addDatabases(archive, r.config.DataDirectory)
	})
	if err == nil {
		err = fillArchive(setaside.NewIncomingArchive(r.config.DataDirectory, r.id, epoch), dropped.addIncomingDatabases)
	}
	if err != nil {
		return err
	}
	marker := r.getEpochMarkerPath(epoch)
	if err := errors.Join(os.MkdirAll(filepath.Dir(marker), 0o700), durable.SyncDirectory(r.config.DataDirectory), durable.WriteFile(marker, nil)); err != nil {
		slog.Warn("cannot record a recovery epoch; a restart may set aside databases of its history", "shard", r.id, "error", err)
	}
	return nil
}

// fillArchive calls addDatabases and commits archive, unless an earlier call has done that.
func fillArchive(archive *setaside.Archive, addDatabases func(*setaside.Archive) error) error {
	if archive.IsCommitted() {
		return nil
	}
	if err := addDatabases(archive); err != nil {
		return err
	}
	if err := archive.Commit(); err != nil {
		return err
	}
	for _, entry := range archive.Entries {
		slog.Warn("a forced recovery has dropped writes that this disk has; `gitfleet salvage` exports them",
			"repository", entry.Record.Name, "repository_id", entry.Record.State.ID, "directory", archive.Directory)
	}
	return nil
}

// droppedWrites is the state of one call of setAsideDroppedWrites.
type droppedWrites struct {
	*Replica
	epoch            model.RecoveryEpoch
	snapshotRecords  map[model.RepoID]*model.Repository
	isPendingRelease map[model.RepoID]bool
}

// addDatabases adds the databases of dataDirectory that are ahead of the recovered log.
func (d *droppedWrites) addDatabases(archive *setaside.Archive, dataDirectory string) error {
	for _, id := range repodb.ListShardRepositories(dataDirectory, d.id) {
		record, err := QueryCatalog(d.Replica, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(id) })
		if err != nil {
			return err
		}
		isUnknown := record == nil && !d.isPendingRelease[id] && d.hasState()
		if d.snapshotRecords != nil {
			record = d.snapshotRecords[id]
		}
		if record == nil && isUnknown {
			record = &model.Repository{State: model.RepoState{ID: id}}
		}
		if record == nil || record.Phase == model.Deleted {
			continue
		}
		if err := d.addDatabaseIfAhead(archive, dataDirectory, record, getRecoveredSeq(&record.State, d.epoch)); err != nil {
			return err
		}
	}
	return nil
}

// addIncomingDatabases adds the copies of an unfinished snapshot. Deltas mean that the disk is low, so only one is decoded at a time.
func (d *droppedWrites) addIncomingDatabases(archive *setaside.Archive) error {
	decodedRoot := filepath.Join(d.getIncomingRoot(), "decoded")
	for _, deltaPath := range listDeltaPaths(repodb.GetShardDirectory(d.getIncomingDirectory(), d.id)) {
		directory, entryCount := repodb.GetShardDirectory(decodedRoot, d.id), len(archive.Entries)
		if err := errors.Join(os.RemoveAll(decodedRoot), os.MkdirAll(directory, 0o700)); err != nil {
			return err
		}
		err := pagedelta.DecodeFile(filepath.Join(directory, filepath.Base(pagedelta.GetTargetPath(deltaPath))), deltaPath)
		if err == nil {
			err = d.addDatabases(archive, decodedRoot)
		} else if !errors.Is(err, unix.ENOSPC) {
			slog.Error("cannot set aside a damaged copy of an unfinished snapshot", "path", deltaPath, "error", err)
			continue
		}
		if err == nil && len(archive.Entries) > entryCount {
			err = archive.ReplaceWithDelta(archive.Entries[entryCount].Record.State.ID, deltaPath)
		}
		if err != nil {
			return errors.Join(err, os.RemoveAll(decodedRoot))
		}
	}
	return errors.Join(os.RemoveAll(decodedRoot), d.addDatabases(archive, d.getIncomingDirectory()))
}

// getRecoveredSeq returns the last version of state that precedes epoch.
func getRecoveredSeq(state *model.RepoState, epoch model.RecoveryEpoch) uint64 {
	for _, start := range state.Epochs {
		if start.Epoch >= epoch {
			return start.Seq - 1
		}
	}
	return state.Seq
}

func (r *Replica) addDatabaseIfAhead(archive *setaside.Archive, dataDirectory string, record *model.Repository, recoveredSeq uint64) error {
	id := record.State.ID
	defer r.lockDatabase(id).Unlock()
	if !repodb.IsAhead(dataDirectory, model.LayerID{Repo: id, Seq: recoveredSeq}) {
		return nil
	}
	err := archive.AddDatabase(dataDirectory, r.config.Extents, record, recoveredSeq)
	if status.GetCode(err) == status.Corrupt || durable.IsInodeDamage(err) { // A salvage could not read it either.
		slog.Error("cannot set aside a damaged database that is ahead of its log", "repository_id", id, "error", err)
		return nil
	}
	return err
}

// beginEpoch precedes the application of an entry of command.PinRebuild. Like a failed write of the catalog, a failure
// ends the process, because the entry would destroy the files.
func (r *Replica) beginEpoch(epoch model.RecoveryEpoch) {
	if !r.isNewEpoch(epoch) {
		return
	}
	if err := r.setAsideDroppedWrites(epoch, nil); err != nil && r.ctx.Err() == nil {
		panic(fmt.Sprintf("set aside the dropped writes of shard %d; free some disk space and start the node again: %v", r.id, err))
	}
}

// findNewEpoch returns the epoch of the shard's leader, or 0 unless isNewEpoch holds for it.
func (r *Replica) findNewEpoch() model.RecoveryEpoch {
	if group, err := r.GetGroup(); err == nil {
		if epoch := model.GetRecoveryEpoch(group.GetRole().Term); r.isNewEpoch(epoch) {
			return epoch
		}
	}
	return 0
}

// ListSetAsideRecords returns the record of each database that is set aside on this node.
func (s *Store) ListSetAsideRecords() (records []model.Repository, err error) {
	archives, err := setaside.ListArchives(s.config.DataDirectory)
	for _, archive := range archives {
		for index := range archive.Entries {
			records = append(records, archive.Entries[index].Record)
		}
	}
	return records, err
}
