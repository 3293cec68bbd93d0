package localcluster

import (
	"encoding/json"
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
