package placement

import (
	"context"
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// After a full outage the system shard may have no leader, and a command that gives data up then waits for every node
// that the cached maps list as a member. It takes the newest map of any survivor. So a removal is acknowledged
// only when two disks have it in their cached map.

// storeRemovalMethod succeeds once the cached map of the called node has the removal of the named one.
var storeRemovalMethod = transport.NewMethod[nodeRequest, empty](228).WithTimeout(callTimeout)

// distributeRemoval follows the committed removal of the named node.
func (s *Service) distributeRemoval(ctx context.Context, name string) error {
	node := model.NewNodeID(name)
	if err := s.storeRemoval(ctx, node); err != nil {
		return err
	}
	// The system shard has just committed, so a quorum of these is running.
	peers := slices.DeleteFunc(slices.Clone(s.Directory.GetReplicas(model.SystemShard)), func(peer model.NodeID) bool {
		return peer == node || peer == s.self || !slices.Contains(s.ListRunningNodes(), peer)
	})
	// A node of release 0.5 stores its map only in its next round.
	isSupported := s.Directory.GetClusterVersion() >= model.ClusterVersion6
	if len(storeRemovalMethod.CallEach(ctx, s.Network, peers, &nodeRequest{Name: name})) == 0 && len(peers) > 0 && isSupported {
		return status.Errorf(status.OutcomeUnknown, "node %s is removed, but no second node has stored that map", name)
	}
	return nil
}

func (s *Service) handleStoreRemoval(ctx context.Context, request *nodeRequest) (*empty, error) {
	return &empty{}, s.storeRemoval(ctx, model.NewNodeID(request.Name))
}

// storeRemoval makes the committed removal of node durable in this node's cached map.
func (s *Service) storeRemoval(ctx context.Context, node model.NodeID) error {
	replicas := s.Directory.GetReplicas(model.SystemShard)
	endpoints := make([]transport.Endpoint, len(replicas))
	for index, replica := range replicas {
		endpoints[index] = s.Network.Peer(replica)
	}
	isMember := func() bool {
		record := s.getMap().GetNode(node)
		return record != nil && !record.Removed
	}
	if isMember() {
		_, _, _ = s.fetchMapFromAny(ctx, endpoints, len(endpoints)) // The check below covers a failure.
	}
	if isMember() {
		return status.Errorf(status.OutcomeUnknown, "node %s is removed, but this node has not received that map", s.Directory.GetNodeName(node))
	}
	return s.Directory.saveMap()
}
