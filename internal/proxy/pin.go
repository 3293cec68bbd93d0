package proxy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/storage/durable"
)

// maxSentRecoveryCount bounds the earlier recoveries in a request. A recovery implies all that had ended before it began.
const maxSentRecoveryCount = 8

// pinnedCluster identifies the nodes that the proxy may use. The zero value is any cluster.
type pinnedCluster struct {
	ClusterID string `json:"cluster_id"`
	// RecoveryID is the forced recovery that the proxy has learned last. The nodes that it has banned do not have it.
	RecoveryID string `json:"recovery_id"`
	// EarlierRecoveryIDs has the others, in the order in which it has learned them.
	EarlierRecoveryIDs []string `json:"earlier_recovery_ids,omitempty"`
}

func (c *pinnedCluster) getPreviousRecoveryID() string {
	if len(c.EarlierRecoveryIDs) == 0 {
		return ""
	}
	return c.EarlierRecoveryIDs[len(c.EarlierRecoveryIDs)-1]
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

// getCluster returns a value that is never modified.
func (p *pin) getCluster() *pinnedCluster { return p.current.Load() }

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

// setRecoveryIDs makes the nodes that a pinned recovery has banned refuse head. The result is for acceptResponse.
func (p *pin) setRecoveryIDs(head *tunnel.RequestHead) *pinnedCluster {
	pinned := p.getCluster()
	head.RecoveryID, head.EarlierRecoveryIDs = pinned.RecoveryID, pinned.EarlierRecoveryIDs[max(0, len(pinned.EarlierRecoveryIDs)-maxSentRecoveryCount):]
	return pinned
}

// acceptResponse reports whether a node that has the recoveries of sent is still known to be a member. laterID is the
// node's own last recovery if that differs. Only such a node can advance the pin, so a banned one cannot take it over.
// Nodes store concurrent recoveries in different orders, so the pin only grows.
func (p *pin) acceptResponse(sent *pinnedCluster, laterID string) bool {
	if laterID != "" && !slices.Contains(sent.EarlierRecoveryIDs, laterID) {
		p.addRecovery(sent.RecoveryID, laterID)
	}
	current := p.getCluster()
	return current.RecoveryID == sent.RecoveryID || current.RecoveryID == laterID && current.getPreviousRecoveryID() == sent.RecoveryID
}

// addRecovery does nothing unless sentID is the last recovery of the pin.
func (p *pin) addRecovery(sentID, addedID string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.current.Load(); current.RecoveryID == sentID {
		next := &pinnedCluster{ClusterID: current.ClusterID, RecoveryID: addedID}
		if sentID != "" {
			next.EarlierRecoveryIDs = append(slices.Clone(current.EarlierRecoveryIDs), sentID)
		}
		p.storeCluster(next)
	}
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
