package replica

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/catalogdb"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/repodb"
)

const (
	catalogPath             = "/catalogs/"
	databaseCopyConcurrency = 8
	// databaseCopyRampInterval keeps the copy of a small shard from delaying the syncs of the log.
	databaseCopyRampInterval = time.Second
)

// serveCatalog streams the rows of a shard's last checkpoint.
func (s *Store) serveCatalog(w http.ResponseWriter, request *http.Request) error {
	shard, err := strconv.ParseUint(request.PathValue("shard"), 10, 32)
	if err != nil {
		return err
	}
	r, err := s.getReplica(model.ShardID(shard))
	if err != nil {
		return err
	}
	// The replica, and so the store, stays open until the stream ends.
	if err := r.ViewCatalog(func(*catalog.Catalog) error { r.background.Add(1); return nil }); err != nil {
		return err
	}
	defer r.background.Done()
	defer context.AfterFunc(r.ctx, func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })()
	transport.AbortStreamOnError(r.rows.Export(w))
	return nil
}

// FetchSnapshot implements multiraft.StateMachine. It copies the catalog checkpoint of
// source and each database at that checkpoint or later. A repeated call skips the finished copies.
// Extents follow after the installation.
func (r *Replica) FetchSnapshot(ctx context.Context, source model.NodeID) (multiraft.Position, func() error, error) {
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	defer func() { r.fetchEndTime = time.Now() }()
	var databases []model.Snapshot
	hasCollections := false
	imported, err := r.importCatalog(ctx, source, func(key string, value []byte) {
		if repository := catalog.DecodeRepositoryRow(key, value); !catalog.IsReleased(repository) && repository.State.Seq > 0 {
			databases = append(databases, repository.State.GetSnapshot())
			hasCollections = hasCollections || repository.State.Collected.End > 0
		}
	})
	if err == nil && r.config.Disk.CheckFreeBytes(diskspace.MinForWrites) != nil {
		err = errors.Join(os.RemoveAll(r.getIncomingRoot()), r.removeReleasedFiles(databases, imported.Position.Index))
	}
	if err == nil {
		err = r.copyDatabases(ctx, source, databases, imported.Position.Index)
	}
	if err != nil {
		return multiraft.Position{}, nil, err
	}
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
		defer r.mutex.Unlock()
		if err := imported.Commit(); err != nil {
			return err
		}
		return r.loadCheckpoint()
	}
	return imported.Position, install, nil
}

func (r *Replica) importCatalog(ctx context.Context, source model.NodeID, visit func(key string, value []byte)) (*catalogdb.Import, error) {
	if err := r.config.Disk.CheckFreeBytes(diskspace.MinForCheckpoints); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, catalogPath+strconv.Itoa(int(r.id)), nil)
	if err != nil {
		return nil, err
	}
	response, err := r.config.Network.DoHTTP(source, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return r.rows.ReadExport(response.Body, visit)
}

// copyDatabases makes the shard's directory and the incoming directory hold the databases of the checkpoint at index.
func (r *Replica) copyDatabases(ctx context.Context, source model.NodeID, databases []model.Snapshot, index uint64) error {
	directory := repodb.GetShardDirectory(r.config.DataDirectory, r.id)
	if err := repodb.CreateShardDirectory(directory); err != nil {
		return err
	}
	incomingDirectory := repodb.GetShardDirectory(r.getIncomingDirectory(), r.id)
	stored, err := listPaths(directory)
	if err := errors.Join(err, os.MkdirAll(incomingDirectory, 0o700)); err != nil {
		return err
	}
	slots := semaphore.NewWeighted(databaseCopyConcurrency)
	err = runPacedTasks(ctx, slots, time.Tick(databaseCopyRampInterval), databases, func(ctx context.Context, snapshot model.Snapshot) error {
		if repodb.CheckVersions(r.getIncomingDirectory(), snapshot, nil) == nil {
			return nil
		}
		if err := repodb.Remove(r.getIncomingDirectory(), snapshot.Repo); err != nil {
			return err
		}
		if path := repodb.GetPath(r.config.DataDirectory, snapshot.Repo); stored[path] && r.verifyDatabase(ctx, snapshot) == nil {
			return durable.SyncFile(path) // An earlier process may have died before it synced an append.
		}
		return r.copyDatabaseLimited(ctx, source, snapshot, index)
	})
	if err != nil {
		return err
	}
	for path := incomingDirectory; path != filepath.Clean(r.config.DataDirectory); path = filepath.Dir(path) {
		err = errors.Join(err, durable.SyncDirectory(path))
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}

// removeOtherDatabases removes every file of the shard's directory except the given databases.
func (r *Replica) removeOtherDatabases(databases []model.Snapshot) error {
	return r.removeUnlistedFiles(r.config.DataDirectory, databases)
}

func (r *Replica) removeUnlistedFiles(dataDirectory string, databases []model.Snapshot) error {
	directory := repodb.GetShardDirectory(dataDirectory, r.id)
	stored, err := listPaths(directory)
	for _, snapshot := range databases {
		delete(stored, repodb.GetPath(dataDirectory, snapshot.Repo))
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

func (r *Replica) copyDatabaseLimited(ctx context.Context, source model.NodeID, snapshot model.Snapshot, index uint64) error {
	if err := r.config.Disk.CheckFreeBytes(diskspace.MinForWrites); err != nil {
		return err
	}
	dataDirectory := r.getIncomingDirectory()
	// A replica without state has nothing to preserve, and a low disk has no room for second copies.
	if appliedIndex, _ := QueryCatalog(r, (*catalog.Catalog).GetAppliedIndex); appliedIndex == 0 || r.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil {
		dataDirectory = r.config.DataDirectory
	}
	size, err := r.copyDatabase(ctx, source, snapshot, index, dataDirectory)
	switch status.GetCode(err) {
	case "":
		for limiter := r.config.Extents.RepairLimiter(); size > 0 && err == nil; size -= int64(limiter.Burst()) {
			err = limiter.WaitN(ctx, min(int(size), limiter.Burst()))
		}
	case status.NotFound:
		return nil // The log after the checkpoint releases the repository.
	case status.Corrupt:
		if err = r.replaceDatabase(ctx, snapshot, dataDirectory); errors.Is(err, errDatabaseLost) || errors.Is(err, errDatabaseAbsent) {
			return nil // Only this repository fails. The scan after the installation asks the replicas again.
		}
	}
	return err
}
