package placement

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/status"
)

const bootstrapConcurrency = 64

// preparedMap is an initial map that has not been activated.
type preparedMap struct {
	// mutex is held while the groups are bootstrapped.
	mutex sync.Mutex
	// initial is the newest of candidates, which has the map of each concurrent Initialize by cluster id.
	initial    atomic.Pointer[plan.Map]
	candidates map[string]*plan.Map
}

// getClusterID returns the empty string if no map is prepared.
func (m *preparedMap) getClusterID() string {
	if initial := m.initial.Load(); initial != nil {
		return initial.ClusterID
	}
	return ""
}

// waitForActivation returns when no activation is running, so that a group that is about to
// be bootstrapped is not joined as an empty replica instead.
func (m *preparedMap) waitForActivation() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
}

// getArbiter returns the node with the lowest id, which activates initial before any other node does.
func getArbiter(initial *plan.Map) *plan.Node { return &initial.Nodes[0] }

// handlePrepareMap ensures that of two maps with a common node at most one is activated. The later map must
// contain the arbiter of the earlier one. That node is the arbiter of both, or it discards the earlier map.
func (s *Service) handlePrepareMap(_ context.Context, initial *plan.Map) (*empty, error) {
	s.prepared.mutex.Lock()
	defer s.prepared.mutex.Unlock()
	if err := s.describeNode().checkEmpty(); err != nil {
		return nil, status.Errorf(status.Conflict, "%v", err)
	}
	for _, other := range s.prepared.candidates {
		if arbiter := getArbiter(other); initial.GetNode(arbiter.ID) == nil {
			return nil, status.Errorf(status.Conflict, "another init may have created cluster %s on node %s, which this one omits; "+
				"repeat init with that node, or restart the other nodes if it is lost", other.ClusterID, arbiter.Name)
		}
	}
	if getArbiter(initial).ID != s.self {
		maps.DeleteFunc(s.prepared.candidates, func(_ string, other *plan.Map) bool { return getArbiter(other).ID == s.self })
	}
	if s.prepared.candidates == nil {
		s.prepared.candidates = map[string]*plan.Map{}
	}
	s.prepared.candidates[initial.ClusterID] = initial
	s.prepared.initial.Store(initial)
	return &empty{}, nil
}

// handleActivateMap also succeeds on a node that has lost the map in a restart. That node joins
// through a seed, like one with an empty disk.
func (s *Service) handleActivateMap(_ context.Context, request *activateRequest) (*empty, error) {
	if err := s.activatePreparedMap(request.ClusterID); err != nil {
		return nil, err
	}
	if clusterID := s.getMap().ClusterID; clusterID != "" && clusterID != request.ClusterID {
		return nil, status.Errorf(status.Conflict, "%v: node %s belongs to cluster %s, not %s", ErrInitialized, s.Identity.Name, clusterID, request.ClusterID)
	}
	return &empty{}, nil
}

// activatePreparedMap bootstraps the local groups if the prepared map is that of clusterID.
func (s *Service) activatePreparedMap(clusterID string) error {
	s.prepared.mutex.Lock()
	defer s.prepared.mutex.Unlock()
	initial := s.prepared.candidates[clusterID]
	if initial == nil || s.getMap().Version != 0 {
		return nil
	}
	s.prepared.initial.Store(nil)
	s.prepared.candidates = nil
	slog.Info("bootstrapping", "cluster_id", clusterID, "shard_count", len(initial.Shards)-1)
	s.Receiver.applyUpdate(initial.GetChanges(0))
	var bootstraps errgroup.Group
	bootstraps.SetLimit(bootstrapConcurrency)
	for _, shard := range initial.Shards {
		if shard.HasHolder(s.self) {
			bootstraps.Go(func() error { return s.Host.Bootstrap(shard.ID, shard.Replicas) })
		}
	}
	defer s.Receiver.nodeSignal.Notify()
	return errors.Join(bootstraps.Wait(), s.Directory.saveMap())
}
