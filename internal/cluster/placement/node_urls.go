package placement

import (
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// GetClusterID is Directory.GetClusterID.
func (s *Service) GetClusterID() string { return s.Directory.GetClusterID() }

// GetNodeURL returns the URL at which the node id serves clients. It is empty for an unknown node.
func (s *Service) GetNodeURL(id model.NodeID) string {
	identity, _ := s.Directory.getIdentity(id)
	return identity.URL
}

// ListSilentNodes returns the other members that are not live in the node's map.
func (s *Service) ListSilentNodes() (nodes []model.NodeID) {
	view := s.getMap()
	for index := range view.Nodes {
		if node := &view.Nodes[index]; node.ID != s.self && !node.Removed && node.Liveness != plan.Live {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}
