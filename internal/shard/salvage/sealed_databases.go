package salvage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb"
	"gitfleet/internal/worker/repodb/pagedelta"
)

// linkSealedDatabases makes the databases of the snapshot at index readable, if the node has stored that snapshot's
// catalog and has not moved all of them yet. It links them into d.linkDirectory, which has the layout of
// a data directory, and decodes those that are deltas.
func (d *Disk) linkSealedDatabases(shard model.ShardID, index uint64) error {
	sealed, err := filepath.Abs(repodb.GetSealedDirectory(d.directory, shard, index))
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(sealed)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := d.createLinkDirectory(); err != nil {
		return err
	}
	directory := repodb.GetShardDirectory(d.linkDirectory, shard)
	err = os.MkdirAll(directory, 0o700)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, pagedelta.DeltaSuffix) {
			// Without the result, the repository is read from its former database, and reported.
			outputPath := filepath.Join(directory, pagedelta.GetTargetPath(name))
			if _, statErr := os.Lstat(outputPath); statErr != nil && pagedelta.DecodeFile(outputPath, filepath.Join(sealed, name)) != nil {
				err = errors.Join(err, os.RemoveAll(outputPath))
			}
		} else if !strings.Contains(name, "-") { // ReadDir sorts it before its deltas, so none is decoded through this link.
			err = errors.Join(err, os.Symlink(filepath.Join(sealed, name), filepath.Join(directory, name)))
		}
	}
	return err
}

func (d *Disk) createLinkDirectory() (err error) {
	if d.linkDirectory == "" {
		d.linkDirectory, err = os.MkdirTemp("", "gitfleet-salvage-")
	}
	return err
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
