package salvage

import (
	"errors"
	"os"
	"path/filepath"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
)

// linkSealedDatabases makes the databases of the snapshot at index readable, if the node has stored that snapshot's
// catalog and has not moved all of them yet. It links their directory into d.linkDirectory, which has the layout of
// a data directory.
func (d *Disk) linkSealedDatabases(shard model.ShardID, index uint64) error {
	sealed, err := filepath.Abs(repodb.GetSealedDirectory(d.directory, shard, index))
	if _, statErr := os.Stat(sealed); err != nil || errors.Is(statErr, os.ErrNotExist) {
		return err
	}
	if d.linkDirectory == "" {
		if d.linkDirectory, err = os.MkdirTemp("", "gitfleet-salvage-"); err != nil {
			return err
		}
	}
	link := repodb.GetShardDirectory(d.linkDirectory, shard)
	return errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Symlink(sealed, link))
}

// getDatabaseRoot returns the data directory that has the database of id.
func (d *Disk) getDatabaseRoot(id model.RepoID) string {
	if d.linkDirectory != "" {
		if _, err := os.Stat(repodb.GetPath(d.linkDirectory, id)); err == nil {
			return d.linkDirectory
		}
	}
	return d.directory
}
