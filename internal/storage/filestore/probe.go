package filestore

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// CheckDirectories returns an error if the store's directory cannot be synced, or if it or a
// subdirectory refuses new files.
func (s *Store) CheckDirectories() error {
	shards, _ := s.listShards() // Install needs no listing.
	paths := []string{s.directory, s.GetTemporaryDirectory()}
	// A regular file can have the name of a shard that this node does not hold.
	mayBeFile := map[string]bool{}
	for _, shard := range shards {
		_, wasWritten := s.durableShards.Load(shard)
		path := s.getShardDirectory(shard)
		paths, mayBeFile[path] = append(paths, path), !wasWritten
	}
	for _, path := range paths {
		if err := unix.Access(path, unix.W_OK|unix.X_OK); err == nil || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if info, err := os.Stat(path); err == nil && !info.IsDir() && mayBeFile[path] {
			continue
		}
		// Access ignores the capabilities of a user other than root, so only a failed creation counts.
		file, err := os.CreateTemp(path, "probe")
		if err != nil {
			return err
		}
		_, _ = file.Close(), os.Remove(file.Name()) // listFiles skips that name.
	}
	directory, err := os.Open(s.directory) // syncPaths would start all threads of an idle node.
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The next write creates it.
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
