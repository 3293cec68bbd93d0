package proxy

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

	"gitfleet/internal/storage/durable"
)

// pinnedCluster identifies the nodes that the proxy may use. The zero value is any cluster.
type pinnedCluster struct {
	ClusterID string `json:"cluster_id"`
	// RecoveryID is the last forced recovery. The nodes that it has banned do not have it.
	RecoveryID string `json:"recovery_id"`
}

// pin holds the pinnedCluster. It is safe for concurrent use.
type pin struct {
	// path is empty if the pin is not stored.
	path    string
	current atomic.Pointer[pinnedCluster]
	// mutex serializes changes.
	mutex sync.Mutex
}

func openPin(directory string) (*pin, error) {
	p, stored := new(pin), new(pinnedCluster)
	p.current.Store(stored)
	if directory == "" {
		return p, nil
	}
	p.path = filepath.Join(directory, "cluster-pin.json")
	data, err := os.ReadFile(p.path)
	if err == nil {
		err = json.Unmarshal(data, stored)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return nil, fmt.Errorf("--state-dir: open %s: %w", p.path, err)
	}
	return p, nil
}

func (p *pin) getRecoveryID() string { return p.current.Load().RecoveryID }

// checkClusterID pins the first id that it gets.
func (p *pin) checkClusterID(id string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch pinned := p.current.Load().ClusterID; {
	case id == "":
		return errors.New("the node has not joined a cluster yet")
	case pinned == "":
		p.storeCluster(&pinnedCluster{ClusterID: id})
	case pinned != id:
		return fmt.Errorf("the node belongs to cluster %.40s, but the proxy is pinned to %s; to change clusters, restart it with an empty --state-dir", id, pinned)
	}
	return nil
}

// acceptResponse reports whether a node that has the recovery sentID is still known to be a member. laterID is the
// node's own last recovery if that differs. Only such a node can advance the pin, so a banned one cannot take it over.
func (p *pin) acceptResponse(sentID, laterID string) bool {
	if laterID == "" {
		return p.getRecoveryID() == sentID
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.current.Load(); current.RecoveryID == sentID {
		p.storeCluster(&pinnedCluster{ClusterID: current.ClusterID, RecoveryID: laterID})
	}
	return p.getRecoveryID() == laterID
}

func (p *pin) storeCluster(cluster *pinnedCluster) {
	p.current.Store(cluster)
	slog.Info("pinned the cluster", "cluster_id", cluster.ClusterID, "recovery_id", cluster.RecoveryID)
	if p.path == "" {
		return
	}
	data, _ := json.Marshal(cluster) // Strings have an encoding.
	if err := durable.WriteFile(p.path, data); err != nil {
		slog.Error("the pin will not outlast a restart", "error", err)
	}
}
