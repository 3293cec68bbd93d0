package placement

import "gitfleet/internal/model"

// GetClusterID is Directory.GetClusterID.
func (s *Service) GetClusterID() string { return s.Directory.GetClusterID() }

// GetNodeURL returns the URL at which the node id serves clients. It is empty for an unknown node.
func (s *Service) GetNodeURL(id model.NodeID) string {
	identity, _ := s.Directory.getIdentity(id)
	return identity.URL
}
