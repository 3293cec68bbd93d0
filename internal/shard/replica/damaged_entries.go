package replica

import (
	"errors"
	"log/slog"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/repodb"
)

// changeDatabaseEntry calls change, which unlinks or replaces the database of id in dataDirectory, with that
// database locked. If the file system refuses to give up the old file, it sets that aside and calls change again.
func (r *Replica) changeDatabaseEntry(dataDirectory string, id model.RepoID, change func() error) error {
	mutex := r.lockDatabase(id)
	r.releaseExportedDatabase(id)
	err := change()
	mutex.Unlock()
	if !durable.IsUnremovable(err) {
		return err
	}
	defer r.lockAllDatabases()()
	path := repodb.GetPath(dataDirectory, id)
	if rebuildErr := durable.RebuildDirectoryWithout(path, getCopyDirectory(r.config.DataDirectory)); rebuildErr != nil {
		return errors.Join(err, rebuildErr)
	}
	slog.Error("set aside a database that cannot be removed; check the file system", "path", path, "error", err)
	r.databaseScanSignal.Notify() // It copies the other databases that were left out.
	return change()
}
