package placement

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// An administrative request waits up to electionTimeout for a leader.
const electionTimeout = 10 * time.Second

// DrainNode starts moving every replica off the named node.
func (s *Service) DrainNode(ctx context.Context, name string) error {
	return retryDuringElection(ctx, func(ctx context.Context) error {
		_, err := callLeader(ctx, s, model.SystemShard, drainNodeMethod, &nodeRequest{Name: name})
		return err
	})
}

func retryDuringElection(ctx context.Context, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	return retryTransientErrors(ctx, operation)
}

// retryTransientErrors repeats an idempotent operation while it gets no answer or no leader.
// Its error is status.OutcomeUnknown if any attempt may have been applied.
func retryTransientErrors(ctx context.Context, operation func(context.Context) error) error {
	code, backoff := status.Unavailable, wait.Backoff{Initial: minActiveInterval, Max: minIdleInterval / 2}
	var lastErr error
	for {
		err := operation(ctx)
		if lastErr == nil || ctx.Err() == nil { // An attempt that ctx has interrupted does not show the cause.
			lastErr = err
		}
		switch status.GetCode(err) {
		case status.OutcomeUnknown:
			code = status.OutcomeUnknown
		case status.Unavailable, status.NotLeader:
		default:
			if err != nil && code == status.OutcomeUnknown {
				return status.MarkOutcomeUnknown(err)
			}
			return err
		}
		if !backoff.Wait(ctx) {
			return status.Errorf(code, "stopped retrying: %v", lastErr)
		}
	}
}

func (s *Service) handleDrainNode(ctx context.Context, request *nodeRequest) (*empty, error) {
	if err := s.confirmPlacementLeadership(ctx); err != nil {
		return nil, err
	}
	return s.updateNode(request.Name, func(current *plan.Map, node *plan.Node) error {
		remainingCount := 0
		for _, other := range current.Nodes {
			if other.ID != node.ID && !other.IsEvacuating() {
				remainingCount++
			}
		}
		if !node.Draining && remainingCount < plan.ReplicationFactor {
			return status.Errorf(status.Conflict, "draining node %s would leave %d nodes for %d replicas; add a node first",
				node.Name, remainingCount, plan.ReplicationFactor)
		}
		node.Draining = true
		return nil
	})
}

// updateNode commits the record of the named node after change has modified a copy of it.
func (s *Service) updateNode(name string, change func(*plan.Map, *plan.Node) error) (*empty, error) {
	defer s.leaderSignal.Notify()
	return &empty{}, s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		// Only cached maps have a node that joined in a history which a forced recovery dropped.
		id := model.NewNodeID(name)
		stored := cmp.Or(current.GetNode(id), s.getMap().GetNode(id))
		if stored == nil {
			return nil, status.Errorf(status.NotFound, "the cluster has no node named %q", name)
		}
		node := *stored
		if err := change(current, &node); err != nil {
			return nil, err
		}
		slog.Info("operator changed a node", "peer", name, "draining", node.Draining, "removed", node.Removed, "maintenance", node.InMaintenance)
		return current.NewUpdate([]plan.Node{node}, nil), nil
	})
}
