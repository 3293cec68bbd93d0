package filestore

import (
	"errors"
	"log/slog"
	"path/filepath"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
)

func (s *Store) getQuarantineDirectory() string { return filepath.Join(s.directory, "quarantine") }

// quarantineFile frees the path of id after an unlink or a rename has failed with cause.
// The caller holds the write lock of namespace.
func (s *Store) quarantineFile(id model.ExtentID, cause error) error {
	s.durableShards.Delete(id.UploadID().Shard) // The rebuild can fail between its exchange and its sync.
	if err := durable.RebuildDirectoryWithout(s.getPath(id), s.getQuarantineDirectory()); err != nil {
		return errors.Join(cause, err)
	}
	slog.Error("set aside an extent file that cannot be removed; check the file system", "path", s.getPath(id), "error", cause)
	return nil
}
