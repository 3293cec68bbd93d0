package placement

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// A leader with little disk space refuses writes that the other replicas could take, so free
// space overrides the preferred leader of the map. That does not depend on the map, because a full
// disk may also prevent its update.
const (
	// minLeaderFreeBytes is the space below which a leader starts to refuse large pushes.
	minLeaderFreeBytes = 1 << 30
	// minReadyFreeBytes is the space below which a gateway cannot spool an ordinary large push.
	minReadyFreeBytes = 32 << 20
	// freeBytesHysteresis separates the conditions for giving leadership away and taking it back.
	freeBytesHysteresis = 128 << 20
)

// maxLimitedDuration caps the time for which a disk that was full receives no replicas.
const maxLimitedDuration = 24 * time.Hour

// spaceClassifier derives a node's plan.Space. The planner balances replica counts, not bytes, so
// a disk that is too small for its share fills again. Each time, it stays Limited twice as long.
type spaceClassifier struct {
	space           plan.Space
	limitedDuration time.Duration
	lastFullTime    time.Time
}

func (c *spaceClassifier) classify(freeBytes int64, now time.Time, minLimitedDuration time.Duration) plan.Space {
	switch {
	case freeBytes < minLeaderFreeBytes || c.space == plan.Full && freeBytes < minLeaderFreeBytes+freeBytesHysteresis:
		if now.Sub(c.lastFullTime) > 2*maxLimitedDuration {
			c.limitedDuration = minLimitedDuration
		} else if c.space == plan.Sufficient {
			c.limitedDuration = min(2*c.limitedDuration, maxLimitedDuration)
		}
		c.space, c.lastFullTime = plan.Full, now
	case now.Sub(c.lastFullTime) < c.limitedDuration:
		c.space = plan.Limited
	default:
		c.space = plan.Sufficient
	}
	return c.space
}

// transferToAnyVoter gives the leadership of shard to a target voter with minFreeBytes of space.
func (s *Service) transferToAnyVoter(ctx context.Context, shard *plan.Shard, group *multiraft.Group, state plan.Group, minFreeBytes int64) error {
	for index := range shard.Replicas {
		node := shard.Replicas[(index+int(shard.ID))%len(shard.Replicas)] // The offset spreads a node's shards.
		if node == s.self || !slices.Contains(state.Voters, node) || !slices.Contains(state.CaughtUp, node) {
			continue
		}
		if s.transferLeadership(ctx, shard.ID, group, node, minFreeBytes) == nil {
			return nil
		}
	}
	return status.Errorf(status.Unavailable, "no voter of shard %d with %d free bytes can lead", shard.ID, minFreeBytes)
}

// getRequiredFreeBytes returns the space that the preferred leader of shard needs to take over
// from this node. A node that leaves the shard requires none.
func (s *Service) getRequiredFreeBytes(shard *plan.Shard) int64 {
	if !slices.Contains(shard.Replicas, s.self) {
		return 0
	}
	return min(s.Shards.GetFreeBytes(), minLeaderFreeBytes+freeBytesHysteresis)
}

// transferLeadership makes node the leader of shard if it has every extent and minFreeBytes of space.
func (s *Service) transferLeadership(ctx context.Context, shard model.ShardID, group *multiraft.Group, node model.NodeID, minFreeBytes int64) error {
	request := s.newReplicaRequest(shard)
	request.WillLead, request.MinFreeBytes = true, minFreeBytes
	if err := s.prepareReplica(ctx, node, request); err != nil {
		return err
	}
	return group.TransferLeadership(ctx, node)
}
