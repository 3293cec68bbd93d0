package filestore

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
)

// GetTemporaryDirectory returns the directory in which files for Install are written.
func (s *Store) GetTemporaryDirectory() string { return filepath.Join(s.directory, "tmp") }

func (s *Store) getShardDirectory(shard model.ShardID) string {
	return filepath.Join(s.directory, strconv.FormatUint(uint64(shard), 10))
}

func (s *Store) getPath(id model.ExtentID) string {
	return filepath.Join(s.getShardDirectory(id.UploadID().Shard), id.String())
}

// recoverDirectory also syncs every directory, because an earlier process may have ended
// between a rename and its sync.
func (s *Store) recoverDirectory(directory string) (err error) {
	if s.directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := errors.Join(durable.RemoveTemporaryDirectories(s.getQuarantineDirectory(), s.GetTemporaryDirectory()), os.MkdirAll(s.directory, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	paths := []string{s.directory, filepath.Dir(s.directory)}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(s.directory, entry.Name()))
	}
	return syncPaths(paths...)
}

// syncPaths syncs directories and regular files, which need the same system calls.
func syncPaths(paths ...string) error {
	for _, path := range paths {
		if err := durable.SyncFile(path); err != nil {
			return err
		}
	}
	return nil
}

// Install makes a finished file of the temporary directory the durable extent id,
// replacing any earlier file. The caller knows that it has the content of that extent.
func (s *Store) Install(id model.ExtentID, temporaryPath string) error {
	return s.install(id, temporaryPath, true)
}

func (s *Store) install(id model.ExtentID, temporaryPath string, isVerified bool) error {
	file, err := chunkfile.Open(temporaryPath, nil)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := file.WriteID(id, isVerified); err != nil {
		return err
	}
	if err := s.moveIntoShard(id, temporaryPath); err != nil {
		return err
	}
	s.closeFiles(func(openID model.ExtentID, open *chunkfile.File) bool {
		return openID == id && open.Inode() != file.Inode()
	}) // That frees the replaced file.
	s.recordVerification(id, file.Size(), isVerified)
	return nil
}

func (s *Store) moveIntoShard(id model.ExtentID, temporaryPath string) error {
	if err := syncPaths(temporaryPath); err != nil {
		return err
	}
	s.namespace.RLock()
	err := s.renameDurably(id, temporaryPath)
	s.namespace.RUnlock()
	if _, isRenameError := errors.AsType[*os.LinkError](err); !isRenameError || !durable.IsUnremovable(err) {
		return err
	}
	s.namespace.Lock()
	defer s.namespace.Unlock()
	if _, statErr := os.Lstat(s.getPath(id)); errors.Is(statErr, fs.ErrNotExist) {
		return err // The cause is not an earlier file.
	}
	if err := s.quarantineFile(id, err); err != nil {
		return err
	}
	return s.renameDurably(id, temporaryPath)
}

// renameDurably moves temporaryPath to the path of id. The caller locks namespace.
func (s *Store) renameDurably(id model.ExtentID, temporaryPath string) error {
	s.markUnreliable(id)
	path := s.getPath(id)
	if err := diskio.Write(filepath.Dir(path), func() error {
		if err := s.createShardDirectory(id.UploadID().Shard); err != nil {
			return err
		}
		if err := os.Rename(temporaryPath, path); err != nil {
			diskio.ReportFailure(filepath.Dir(temporaryPath)) // The error does not say which directory has refused.
			return err
		}
		return syncPaths(filepath.Dir(path))
	}); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.unreliable, id)
	return nil
}

// createShardDirectory syncs the parent only for the first extent of a shard in this process.
func (s *Store) createShardDirectory(shard model.ShardID) error {
	directory := s.getShardDirectory(shard)
	_, isDurable := s.durableShards.Load(shard)
	if _, err := os.Stat(directory); err == nil && isDurable {
		return nil
	}
	s.durableShards.Delete(shard)
	if err := errors.Join(os.MkdirAll(directory, 0o700), syncPaths(s.directory)); err != nil {
		return err
	}
	s.durableShards.Store(shard, nil)
	return nil
}

func (s *Store) listShards() ([]model.ShardID, error) {
	entries, err := os.ReadDir(s.directory)
	var shards []model.ShardID
	for _, entry := range entries {
		if shard, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			shards = append(shards, model.ShardID(shard))
		}
	}
	return shards, err
}

func (s *Store) listFiles(shard model.ShardID) ([]model.ExtentID, error) {
	entries, err := os.ReadDir(s.getShardDirectory(shard))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var ids []model.ExtentID
	for _, entry := range entries {
		if id, err := hex.DecodeString(entry.Name()); err == nil && len(id) == len(model.ExtentID{}) {
			ids = append(ids, model.ExtentID(id))
		}
	}
	return ids, err
}

// RemoveShard removes the shard's extents at once. Acquired files stay readable.
func (s *Store) RemoveShard(shard model.ShardID) error {
	s.namespace.Lock()
	defer s.namespace.Unlock()
	s.closeFiles(func(id model.ExtentID, _ *chunkfile.File) bool { return id.UploadID().Shard == shard })
	if err := durable.RemoveOrQuarantineDirectory(s.getShardDirectory(shard), s.getQuarantineDirectory()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.unverified, func(id model.ExtentID, _ int64) bool { return id.UploadID().Shard == shard })
	maps.DeleteFunc(s.unreliable, func(id model.ExtentID, _ unreliableReason) bool { return id.UploadID().Shard == shard })
	return nil
}
