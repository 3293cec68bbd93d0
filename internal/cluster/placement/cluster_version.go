package placement

import (
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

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

// checkVersions refuses a caller that cannot read what this node may already have written.
// status.NameExists is the code on which a node of any release stops. It is used only once the map
// has risen: a node raises itself to model.MinClusterVersion, and must not stop a cluster below it.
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
