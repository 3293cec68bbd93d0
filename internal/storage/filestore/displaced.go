package filestore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"gitfleet/internal/model"
)

// A file that the verification replaces has the content of another extent, and may be the last copy of that.
// It stays in a directory of its own, as a displaced file, while an unverified file has its size.

// displacedNameFormat has the size of the content, and the extent under whose name it was stored.
const displacedNameFormat = "%d-%s"

func (s *Store) getDisplacedDirectory() string { return filepath.Join(s.directory, "displaced") }

// keepDisplaced durably links the current file of extent as a displaced file.
func (s *Store) keepDisplaced(extent model.Extent) error {
	directory := s.getDisplacedDirectory()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// The link exists if a crash or an error has interrupted the replacement.
	path := filepath.Join(directory, fmt.Sprintf(displacedNameFormat, extent.Size, extent.ID))
	if err := os.Link(s.getPath(extent.ID), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncPaths(directory, s.directory)
}

// listDisplaced returns the paths of the displaced files by the size of their content.
func (s *Store) listDisplaced() map[int64][]string {
	// The directory rarely exists. After another error, a later pass of the verification lists it again.
	entries, _ := os.ReadDir(s.getDisplacedDirectory())
	pathsBySize := map[int64][]string{}
	for _, entry := range entries {
		var size int64
		if _, err := fmt.Sscanf(entry.Name(), displacedNameFormat, &size, new(string)); err == nil {
			pathsBySize[size] = append(pathsBySize[size], filepath.Join(s.getDisplacedDirectory(), entry.Name()))
		}
	}
	return pathsBySize
}

// removeDisplaced keeps only the displaced files whose content has one of the sizes in unverified.
func (s *Store) removeDisplaced(unverified map[model.ExtentID]int64) {
	pathsBySize := s.listDisplaced()
	for _, size := range unverified {
		delete(pathsBySize, size)
	}
	for _, paths := range pathsBySize {
		for _, path := range paths {
			if err := os.Remove(path); err != nil {
				slog.Warn("cannot remove a displaced extent file", "error", err)
			}
		}
	}
}
