package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"gitfleet/internal/storage/durable"
)

const manifestVersion = 1

// GetManifestPath returns the path of cluster.json.
func (c *Cluster) GetManifestPath() string { return filepath.Join(c.config.Directory, "cluster.json") }

// WriteManifest atomically writes cluster.json.
func (c *Cluster) WriteManifest() error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(c.GetManifestPath(), append(data, '\n'))
}

// ReadManifest returns the exported fields of the cluster.json at path. A file without a version has version 1.
func ReadManifest(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	manifest := &Cluster{Version: 1}
	if err := json.Unmarshal(data, manifest); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if manifest.Version != manifestVersion {
		return nil, fmt.Errorf("%s has format version %d, but this release reads version %d", path, manifest.Version, manifestVersion)
	}
	return manifest, nil
}

// markDirectory sets the sticky bit of directory. Git creates no directory with that bit, whatever the umask is.
func markDirectory(directory string) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	if err := os.Chmod(directory, info.Mode()|os.ModeSticky); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil // The directory of another user stays unmarked, so clients need --data-dir.
}

// IsMarkedDirectory reports whether Open has marked directory. One that came with a checkout is not marked.
func IsMarkedDirectory(directory string) bool {
	info, err := os.Lstat(directory)
	return err == nil && info.Mode()&os.ModeSticky != 0
}
