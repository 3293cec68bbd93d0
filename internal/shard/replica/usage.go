package replica

import (
	"errors"
	"io/fs"
	"os"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/worker/repodb"
)

// MeasureDiskBytes returns the size of a repository's files and database on this replica. While some
// of its packs are only in the log, the result is at least the size of all its packs.
func (r *Replica) MeasureDiskBytes(repository *model.Repository) (int64, error) {
	if repository.State.Seq == 0 {
		return 0, nil
	}
	var fileBytes, minBytes int64
	err := r.ViewCatalog(func(c *catalog.Catalog) error {
		fileBytes = c.SumExtentBytes(repository.State.ID)
		// The SizeBytes of a deleted ancestor may count files that no fork needed, and that are gone.
		if len(c.GetLoggedEffects(repository).Indexes) > 0 && (repository.Phase != model.Deleted || fileBytes == 0) {
			minBytes = repository.SizeBytes
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	database, err := os.Stat(repodb.GetPath(r.config.DataDirectory, repository.State.ID))
	if err == nil {
		fileBytes += database.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return max(fileBytes, minBytes), nil
}
