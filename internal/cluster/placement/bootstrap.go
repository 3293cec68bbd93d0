package placement

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/status"
)

// stagedMap is an initial map that has not been activated.
type stagedMap struct {
	// mutex is held while the groups are bootstrapped.
	mutex   sync.Mutex
	initial *plan.Map
}

// waitForActivation returns when no activation is running, so that a group that is about to
// be bootstrapped is not joined as an empty replica instead.
func (m *stagedMap) waitForActivation() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
}

func (s *Service) handleStageMap(_ context.Context, initial *plan.Map) (*empty, error) {
	s.staged.mutex.Lock()
	defer s.staged.mutex.Unlock()
	if err := s.describeNode().checkEmpty(); err != nil {
		return nil, status.Errorf(status.Conflict, "%v", err)
	}
	s.staged.initial = initial
	return &empty{}, nil
}

func (s *Service) handleActivateMap(_ context.Context, request *activateRequest) (*empty, error) {
	if err := s.activateStagedMap(request.ClusterID); err != nil {
		return nil, err
	}
	if s.getMap().ClusterID != request.ClusterID {
		return nil, status.Errorf(status.Conflict, "node %s has not staged cluster %s", s.Identity.Name, request.ClusterID)
	}
	return &empty{}, nil
}

// activateStagedMap bootstraps the local groups if the staged map is that of clusterID.
func (s *Service) activateStagedMap(clusterID string) error {
	s.staged.mutex.Lock()
	defer s.staged.mutex.Unlock()
	initial := s.staged.initial
	if initial == nil || initial.ClusterID != clusterID || s.getMap().Version != 0 {
		return nil
	}
	s.staged.initial = nil
	slog.Info("bootstrapping", "cluster_id", clusterID, "shard_count", len(initial.Shards)-1)
	s.applyUpdate(initial.GetChanges(0))
	var bootstraps errgroup.Group
	bootstraps.SetLimit(initializeConcurrency)
	for _, shard := range initial.Shards {
		if shard.HasHolder(s.self) {
			bootstraps.Go(func() error { return s.host.Bootstrap(shard.ID, shard.Replicas) })
		}
	}
	defer s.nodeSignal.Notify()
	return errors.Join(bootstraps.Wait(), s.Directory.saveMap())
}
