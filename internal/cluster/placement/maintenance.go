package placement

import (
	"context"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// SetMaintenance moves the leaderships off the named node, and defers the replacement of its replicas for duration.
// A duration of 0 ends that, and also the deferral for a lost zone.
func (s *Service) SetMaintenance(ctx context.Context, name string, duration time.Duration) error {
	return retryDuringElection(ctx, func(ctx context.Context) error {
		_, err := callLeader(ctx, s, model.SystemShard, setMaintenanceMethod, &maintenanceRequest{name, duration})
		return err
	})
}

func (s *Service) handleSetMaintenance(ctx context.Context, request *maintenanceRequest) (*empty, error) {
	if err := s.confirmPlacementLeadership(ctx); err != nil {
		return nil, err
	}
	_, term, err := s.getLedGroup(model.SystemShard)
	if err != nil {
		return nil, err
	}
	now := s.readPreciseTime(term)
	return s.updateNode(request.Name, func(_ *plan.Map, node *plan.Node) error {
		switch {
		case request.Duration == 0:
			node.InMaintenance, node.DeferralEnd = false, 0
		case node.Removed:
			return status.Errorf(status.Conflict, "node %s has been removed", node.Name)
		case now.IsZero():
			return status.Errorf(status.Unavailable, "the clocks of the nodes disagree, so the end of the maintenance is unknown")
		default:
			node.InMaintenance, node.DeferralEnd = true, now.Add(request.Duration).UnixMilli()
		}
		return nil
	})
}

func (s *Service) isInMaintenance() bool {
	node := s.getMap().GetNode(s.self)
	return node != nil && node.InMaintenance
}

// isZoneLost reports whether two or more nodes of zone, and most of them, have failed together.
// Nodes whose absence has another explanation do not count.
func isZoneLost(nodes []plan.Node, zone string) bool {
	memberCount, failedCount := 0, 0
	for index := range nodes {
		if node := &nodes[index]; node.Zone == zone && !node.Removed && !node.InMaintenance && (node.Liveness != plan.Dead || node.IsRepairDeferred()) {
			if memberCount++; node.Liveness != plan.Live {
				failedCount++
			}
		}
	}
	return zone != "" && failedCount >= 2 && 2*failedCount > memberCount
}

// updateDeferral begins and ends the deferral of node, whose liveness in current was previous. A node of a lost zone keeps
// its deferral until it returns, because the machines of a zone start at different times. A grace period without the
// cluster's time ends every deferral, so a wrong clock may cause an early repair, but never a late one.
func (d *failureDetector) updateDeferral(current *plan.Map, node *plan.Node, previous plan.Liveness, now time.Time) {
	isTimeKnown, clusterTime := !d.clusterTimeAtStart.IsZero(), d.clusterTimeAtStart.Add(now.Sub(d.startedAt))
	if node.Liveness == plan.Dead && previous != plan.Dead && !node.InMaintenance && isZoneLost(current.Nodes, node.Zone) {
		node.DeferralEnd = clusterTime.Add(d.zoneGracePeriod - d.gracePeriod).UnixMilli()
	}
	hasEnded := now.Sub(d.startedAt) >= d.gracePeriod
	if remaining := time.UnixMilli(node.DeferralEnd).Sub(clusterTime); isTimeKnown {
		hasEnded = remaining <= 0 || remaining > 2*api.MaxRepairDeferral // All clocks have stepped back.
	}
	if hasEnded || node.Removed || node.Liveness == plan.Live && !node.InMaintenance {
		node.InMaintenance, node.DeferralEnd = false, 0
	}
}
