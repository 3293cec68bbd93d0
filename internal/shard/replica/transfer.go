package replica

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

const (
	databaseCopyConcurrency = 8
	// databaseCopyRampInterval keeps the copy of a small shard from delaying the syncs of the log.
	databaseCopyRampInterval = time.Second
)

// FetchSnapshot implements multiraft.StateMachine. It copies the catalog checkpoint of
// source and each database at that checkpoint or later. A repeated call skips the finished copies.
// Extents follow after the installation.
func (r *Replica) FetchSnapshot(ctx context.Context, source model.NodeID) (multiraft.Position, func() error, error) {
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	defer func() { r.fetchEndTime = time.Now() }()
	defer r.incomingCleanup.Notify()
	var databases []model.LayerID
	hasCollections := false
	slots := r.store.getSourceSlots(source).snapshots
	if err := slots.Acquire(ctx, 1); err != nil {
		return multiraft.Position{}, nil, err
	}
	defer slots.Release(1)
	// Such a disk refuses the export, and only the copies can free it.
	if r.config.Disk.CheckFreeBytes(diskspace.MinForCheckpoints) != nil && r.findNewEpoch() == 0 {
		if err := r.discardUnusableCopies(); err != nil {
			return multiraft.Position{}, nil, err
		}
	}
	export, closeExport, err := r.openExport(ctx, source)
	if err != nil {
		return multiraft.Position{}, nil, err
	}
	defer closeExport()
	newEpoch, records := r.findNewEpoch(), map[model.RepoID]*model.Repository{}
	imported, err := r.rows.ReadExport(export, func(key string, value []byte) {
		repository := catalog.DecodeRepositoryRow(key, value)
		if newEpoch > 0 && repository != nil {
			records[repository.State.ID] = repository
		}
		if !catalog.IsReleased(repository) && repository.State.Seq > 0 {
			databases = append(databases, repository.State.GetLayerID())
			hasCollections = hasCollections || repository.State.Collected.End > 0
		}
	})
	export.stop()
	if err == nil && newEpoch > 0 {
		err = r.setAsideDroppedWrites(newEpoch, records)
	}
	if err == nil && r.config.Disk.CheckFreeBytes(diskspace.MinForWrites) != nil {
		err = errors.Join(r.discardUnusableCopies(), r.removeReleasedFiles(databases, imported.Position.Index))
	} else if err == nil {
		err = r.discardUnusableCopies()
	}
	if err == nil {
		err = r.copyDatabases(ctx, source, databases, imported.Position.Index)
	}
	if err != nil {
		return multiraft.Position{}, nil, err
	}
	r.haveDeltasFilledDisk = false
	install := func() error {
		if err := r.sealIncomingDatabases(databases, imported.Position.Index); err != nil {
			return err
		}
		// Checkpoints of the previous state create databases until the installation starts.
		if err := r.removeOtherDatabases(databases); err != nil {
			slog.Warn("failed to remove the databases that a snapshot lacks", "shard", r.id, "error", err)
		}
		if hasCollections {
			r.host.RequestLogErasure() // A skipped entry may have required it.
		}
		defer r.lockAllDatabases()()
		r.observer.OnReset()
		r.mutex.Lock()
		err := imported.Commit()
		if err == nil {
			err = r.loadCheckpoint()
		}
		r.mutex.Unlock()
		if err == nil {
			r.finishInstallation(imported.Position.Index)
		}
		return err
	}
	return imported.Position, install, nil
}

// copyDatabases makes the shard's directory and the incoming directory hold the databases of the checkpoint at index.
func (r *Replica) copyDatabases(ctx context.Context, source model.NodeID, databases []model.LayerID, index uint64) error {
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	if err := repodb.CreateShardDirectory(directory); err != nil {
		return err
	}
	r.mayHaveBase.Store(true)
	incomingDirectory := repodb.GetShardDirectory(r.getIncomingDirectory(), r.id)
	stored, err := listPaths(directory)
	if err == nil && r.hasIncomingDirectory() {
		err = r.removeUnlistedFiles(r.getIncomingDirectory(), databases)
		incoming, listErr := listPaths(incomingDirectory)
		maps.Copy(stored, incoming)
		err = errors.Join(err, listErr)
	}
	if err == nil && r.config.Disk.CheckFreeBytes(diskspace.MinForExtents) == nil {
		databases, err = r.streamDatabases(ctx, source, databases, stored)
	}
	if err != nil {
		return err
	}
	slots := r.store.getSourceSlots(source).databases
	err = runPacedTasks(ctx, slots, time.Tick(databaseCopyRampInterval), databases, func(ctx context.Context, layerID model.LayerID) error {
		if _, err := os.Stat(r.getDeltaPath(layerID)); err == nil || repodb.CheckVersions(r.getIncomingDirectory(), layerID, nil) == nil {
			return nil
		}
		if err := repodb.Remove(r.getIncomingDirectory(), layerID.Repo); err != nil {
			return err
		}
		if path := repodb.GetPath(r.config.DataDirectory, layerID.Repo); stored[path] && r.verifyDatabase(ctx, layerID) == nil {
			return durable.SyncFile(path) // An earlier process may have died before it synced an append.
		}
		return r.copyDatabaseLimited(ctx, source, layerID, index)
	})
	if err != nil {
		return err
	}
	for path := incomingDirectory; r.hasIncomingDirectory() && path != filepath.Clean(r.config.DataDirectory); path = filepath.Dir(path) {
		err = errors.Join(err, durable.SyncDirectory(path))
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}

// removeOtherDatabases removes every file of the shard's directory except the given databases.
func (r *Replica) removeOtherDatabases(databases []model.LayerID) error {
	return r.removeUnlistedFiles(r.config.DataDirectory, databases)
}

func (r *Replica) removeUnlistedFiles(dataDirectory string, databases []model.LayerID) error {
	directory := repodb.GetShardDirectory(dataDirectory, r.id)
	stored, err := listPaths(directory)
	for _, layerID := range databases {
		path := repodb.GetPath(dataDirectory, layerID.Repo)
		delete(stored, path)
		if stored[path+baseSuffix] && stored[r.getDeltaPath(layerID)] {
			delete(stored, path+baseSuffix)
			delete(stored, r.getDeltaPath(layerID))
		}
	}
	for path := range stored {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}

func listPaths(directory string) (map[string]bool, error) {
	entries, err := os.ReadDir(directory)
	paths := make(map[string]bool, len(entries))
	for _, entry := range entries {
		paths[filepath.Join(directory, entry.Name())] = true
	}
	return paths, err
}

func (r *Replica) copyDatabaseLimited(ctx context.Context, source model.NodeID, layerID model.LayerID, index uint64) error {
	if err := r.config.Disk.CheckFreeBytes(diskspace.MinForWrites); err != nil {
		return err
	}
	dataDirectory := r.getIncomingDirectory()
	copyFile := func() (int64, error) { return r.copyDatabase(ctx, source, layerID, index, dataDirectory) }
	if !r.hasState() {
		dataDirectory = r.config.DataDirectory // A replica without state has nothing to preserve.
	} else if err := r.createIncomingDirectory(); err != nil {
		return err
	} else if r.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil {
		if base, err := r.openDeltaBase(layerID.Repo); err != nil {
			dataDirectory = r.config.DataDirectory
		} else {
			defer base.Close()
			copyFile = func() (int64, error) { return r.copyDatabaseDelta(ctx, source, layerID, index, base) }
		}
	}
	size, err := copyFile()
	switch status.GetCode(err) {
	case "":
		snapshotDatabaseCounter.WithLabelValues("copied").Inc()
		err = waitForRepairCPU(ctx, limiter.RequestCost, int(size))
		for byteLimiter := r.config.Extents.RepairLimiter(); size > 0 && err == nil; size -= int64(byteLimiter.Burst()) {
			err = byteLimiter.WaitN(ctx, min(int(size), byteLimiter.Burst()))
		}
	case status.NotFound:
		return nil // The log after the checkpoint releases the repository.
	case status.Corrupt:
		if err = r.replaceDatabase(ctx, layerID, dataDirectory); errors.Is(err, errDatabaseLost) || errors.Is(err, errDatabaseAbsent) {
			return nil // Only this repository fails. The scan after the installation asks the replicas again.
		}
	}
	return err
}
