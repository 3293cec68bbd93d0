// Package versiongate holds a node's copy of the cluster version, and stores it as the format
// version of the data directory. A release refuses a directory of a later version, so it never
// opens data that was written after a rise that it does not support.
package versiongate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
)

// dataFormat is the content of format.json in the data directory.
type dataFormat struct {
	Version  int    `json:"version"`
	NodeName string `json:"node_name"`
}

// Gate is the highest cluster version that a node has stored. It never decreases.
type Gate struct {
	path, nodeName string
	// mutex serializes writes of the file.
	mutex   sync.Mutex
	version atomic.Uint32
	// failure is set from a failed write of the file until one succeeds.
	failure atomic.Pointer[status.Error]
}

// Open verifies the version and name in a data directory, and writes nothing. Another node's
// directory would bring that node's Raft votes with it. The version of a new directory is 0, and the
// first RaiseClusterVersion records nodeName.
func Open(dataDirectory, nodeName string) (*Gate, error) {
	gate := &Gate{path: filepath.Join(dataDirectory, "format.json"), nodeName: nodeName}
	data, err := os.ReadFile(gate.path)
	if errors.Is(err, fs.ErrNotExist) {
		return gate, nil
	}
	if err != nil {
		return nil, err
	}
	var format dataFormat
	switch err := json.Unmarshal(data, &format); {
	case err != nil:
		return nil, fmt.Errorf("decode %s: %w", gate.path, err)
	case format.Version < int(model.ClusterVersion1) || format.Version > int(model.SupportedClusterVersion):
		return nil, fmt.Errorf("%s has format version %d, but this release reads versions 1 to %d", gate.path, format.Version, model.SupportedClusterVersion)
	case format.NodeName != nodeName:
		return nil, fmt.Errorf("data directory %s belongs to node %q, but --name is %q", dataDirectory, format.NodeName, nodeName)
	}
	gate.version.Store(uint32(format.Version))
	return gate, nil
}

// GetClusterVersion implements model.Directory.
func (g *Gate) GetClusterVersion() model.ClusterVersion {
	return model.ClusterVersion(g.version.Load())
}

// RaiseClusterVersion implements model.Directory.
func (g *Gate) RaiseClusterVersion(version model.ClusterVersion) error {
	if version <= g.GetClusterVersion() {
		return nil
	}
	if version > model.SupportedClusterVersion {
		return fmt.Errorf("the cluster is at version %d, but this release supports version %d", version, model.SupportedClusterVersion)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if version <= g.GetClusterVersion() {
		return nil
	}
	slog.Info("raising the cluster version", "cluster_version", version)
	return g.storeVersion(version)
}

// storeVersion publishes version once it is durable.
func (g *Gate) storeVersion(version model.ClusterVersion) error {
	data, err := json.Marshal(dataFormat{int(version), g.nodeName})
	if err != nil {
		return err
	}
	if err := durable.WriteFile(g.path, data); err != nil {
		message := fmt.Sprintf("node %s cannot store cluster version %d", g.nodeName, version)
		g.failure.Store(&status.Error{Code: status.Unavailable, Message: message, IsNodeFault: true})
		return fmt.Errorf("store cluster version %d: %w", version, err)
	}
	g.version.Store(uint32(version))
	g.failure.Store(nil)
	return nil
}

// CheckVersionStored fails while the cluster is at a version that the node could not store. The node must then refuse
// its clients, because it would serve them by other rules than its peers.
func (g *Gate) CheckVersionStored() error {
	if failure := g.failure.Load(); failure != nil {
		return new(*failure)
	}
	return nil
}
