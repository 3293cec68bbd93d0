package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

var releaseWarning = rate.Sometimes{Interval: 30 * time.Second}

// computeClusterVersion returns the highest version that every member of current has reported it
// supports. A member without a report may run any release, so it prevents a rise until it reports
// or is removed. A rise that a reporter has stored stands even if a forced recovery dropped it.
func computeClusterVersion(current *plan.Map, reports map[model.NodeID]*report) model.ClusterVersion {
	stored, supported := current.ClusterVersion.Normalize(), model.SupportedClusterVersion
	for _, node := range current.Nodes {
		if !node.Removed && reports[node.ID] == nil {
			supported = model.ClusterVersion1
		}
	}
	for id, received := range reports {
		stored = max(stored, received.CallerInfo.ClusterVersion)
		if node := current.GetNode(id); node == nil || !node.Removed || node.Identity != received.CallerInfo.Identity {
			supported = min(supported, received.CallerInfo.SupportedVersion)
		}
	}
	return max(stored, supported)
}

// MayRunBesideFirstRelease reports whether a running member may support only cluster version 1. This node
// is at version 2 by itself, and its report, or an entry that it proposes, would raise the cluster's version and stop that member.
func (d *Directory) MayRunBesideFirstRelease() bool {
	view := d.view.Load()
	return view.Version > 0 && view.ClusterVersion < model.ClusterVersion2 && !d.hasCheckedReleases.Load()
}

// checkPeerReleases fails while a member that supports only cluster version 1 answers.
func (s *Service) checkPeerReleases(ctx context.Context) error {
	const probeConcurrency = 16
	if !s.Directory.MayRunBesideFirstRelease() {
		return nil
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(probeConcurrency)
	for _, node := range s.getMap().Nodes {
		if node.ID != s.self && !node.Removed {
			probes.Go(func() error {
				if err := s.Network.ProbeDial(ctx, node.ID); errors.Is(err, transport.ErrOutdatedPeer) {
					return fmt.Errorf("node %s: %w", node.Name, err)
				}
				return nil
			})
		}
	}
	if err := probes.Wait(); err != nil {
		releaseWarning.Do(func() { slog.Warn("this node stays unready beside an earlier release", "error", err) })
		return err
	}
	s.Directory.hasCheckedReleases.Store(true)
	return nil
}

// checkVersions refuses a caller that cannot read what this node may already have written.
// status.NameExists is the code on which a node of any release stops. It is used only once the map
// has risen: a node starts at version 2 by itself, and must not stop a running cluster of version 1.
func (s *Service) checkVersions(caller *callerInfo) error {
	name, supported := caller.Identity.Name, caller.SupportedVersion.Normalize()
	switch version := s.Directory.GetClusterVersion(); {
	case supported >= version:
		return nil
	case supported < s.getMap().ClusterVersion:
		return status.Errorf(status.NameExists, "the cluster is at version %d, but the release on node %s supports only version %d; upgrade that node",
			version, name, supported)
	default:
		return status.Errorf(status.Unavailable, "node %s is at cluster version %d, but the release on node %s supports only version %d; upgrade that node",
			s.Identity.Name, version, name, supported)
	}
}
