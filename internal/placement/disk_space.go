package placement

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/multiraft"
	"gitfleet/internal/placement/plan"
	"gitfleet/internal/status"
)

// A leader with little disk space refuses writes that the other replicas could take, so free
// space overrides the preferred leader of the map. It is not recorded in the map, because a full
// disk may also prevent that write.
const (
	// minLeaderFreeBytes is the space below which a leader starts to refuse large pushes.
	minLeaderFreeBytes = 1 << 30
	// freeBytesHysteresis separates the conditions for giving leadership away and taking it back.
	freeBytesHysteresis = 128 << 20
)

// transferToFreeDisk gives the leadership of shard to a voter with clearly more than freeBytes.
func (s *Service) transferToFreeDisk(ctx context.Context, shard *plan.Shard, group *multiraft.Group, state plan.Group, freeBytes int64) error {
	for index := range shard.Replicas {
		node := shard.Replicas[(index+int(shard.ID))%len(shard.Replicas)] // The offset spreads a node's shards.
		if node == s.self || !slices.Contains(state.Voters, node) || !slices.Contains(state.CaughtUp, node) {
			continue
		}
		if s.transferLeadership(ctx, shard.ID, group, node, freeBytes+freeBytesHysteresis) == nil {
			return nil
		}
	}
	return status.Errorf(status.Unavailable, "no voter of shard %d with more than %d free bytes can lead", shard.ID, freeBytes)
}

// getRequiredFreeBytes returns the space that the preferred leader of shard needs to take over
// from this node. A node that leaves the shard requires none.
func (s *Service) getRequiredFreeBytes(shard *plan.Shard) int64 {
	if !slices.Contains(shard.Replicas, s.self) {
		return 0
	}
	return min(s.Shards.GetFreeBytes(), minLeaderFreeBytes+freeBytesHysteresis)
}

// transferLeadership makes node the leader of shard if it has every blob and minFreeBytes of space.
func (s *Service) transferLeadership(ctx context.Context, shard model.ShardID, group *multiraft.Group, node model.NodeID, minFreeBytes int64) error {
	request := s.newReplicaRequest(shard)
	request.WillLead, request.MinFreeBytes = true, minFreeBytes
	if _, err := prepareReplicaMethod.Call(ctx, s.Network.Peer(node), request); err != nil {
		return err
	}
	return group.TransferLeadership(ctx, node)
}
