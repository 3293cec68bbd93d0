package placement

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/diskspace"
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

// These cap the time for which a node receives no replicas after its disk was full, or after it was faulty.
const (
	maxFullDiskCooldown = 24 * time.Hour
	maxFaultCooldown    = time.Hour
)

// cooldown outlasts a recurring condition, twice as long each time that the condition returns after it.
type cooldown struct {
	isActive bool
	duration time.Duration
	lastTime time.Time
}

// update reports whether the condition holds, or did so within the current duration. That
// returns to minDuration after twice maxDuration without the condition.
func (c *cooldown) update(hasCondition bool, now time.Time, minDuration, maxDuration time.Duration) bool {
	if hasCondition {
		if now.Sub(c.lastTime) > 2*maxDuration {
			c.duration = minDuration
		} else if !c.isActive {
			c.duration = min(2*c.duration, maxDuration)
		}
		c.lastTime = now
	}
	c.isActive = hasCondition || now.Sub(c.lastTime) < c.duration
	return c.isActive
}

// spaceClassifier derives a node's plan.Space. The planner balances replica counts, so it would
// refill a disk that is too small for its share, or that stalls under it, and then empty it again.
type spaceClassifier struct {
	isFull                          bool
	fullDiskCooldown, faultCooldown cooldown
}

func (c *spaceClassifier) classify(freeBytes int64, isFaulty bool, now time.Time, minCooldown time.Duration) plan.Space {
	c.isFull = freeBytes < minLeaderFreeBytes || c.isFull && freeBytes < minLeaderFreeBytes+freeBytesHysteresis
	wasFull := c.fullDiskCooldown.update(c.isFull, now, minCooldown, maxFullDiskCooldown)
	wasFaulty := c.faultCooldown.update(isFaulty, now, minCooldown, maxFaultCooldown)
	switch {
	case c.isFull:
		return plan.Full
	case wasFull || wasFaulty:
		return plan.Limited
	default:
		return plan.Sufficient
	}
}

// getLeaderFreeBytes returns the space by which this node competes for leaderships. A failing directory
// refuses only some writes, so such a node still takes over from every disk that refuses all writes.
func (s *Service) getLeaderFreeBytes() int64 {
	if s.diskFailingSince.Load() != nil {
		return min(s.Shards.GetFreeBytes(), diskspace.MinForWrites+freeBytesHysteresis)
	}
	if s.Shards.HasRefusedExtent() {
		return min(s.Shards.GetFreeBytes(), minLeaderFreeBytes-1)
	}
	return s.Shards.GetFreeBytes()
}

// transferToAnyVoter gives the leadership of shard to a target voter with minFreeBytes of space.
func (s *Service) transferToAnyVoter(ctx context.Context, shard *plan.Shard, group *multiraft.Group, state plan.Group, minFreeBytes int64) error {
	for index := range shard.Replicas {
		node := shard.Replicas[(index+int(shard.ID))%len(shard.Replicas)] // The offset spreads a node's shards.
		if node == s.self || !slices.Contains(state.Voters, node) || !slices.Contains(state.CaughtUp, node) {
			continue
		}
		if s.transferLeadership(ctx, shard.ID, group, node, minFreeBytes, false) == nil {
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
	return min(s.getLeaderFreeBytes(), minLeaderFreeBytes+freeBytesHysteresis)
}

// transferLeadership makes node the leader of shard if it has every extent and minFreeBytes of space.
func (s *Service) transferLeadership(ctx context.Context, shard model.ShardID, group *multiraft.Group, node model.NodeID, minFreeBytes int64, isOptional bool) error {
	request := s.newReplicaRequest(shard)
	request.WillLead, request.MinFreeBytes, request.IsOptional = true, minFreeBytes, isOptional
	if err := s.prepareReplica(ctx, node, request); err != nil {
		return err
	}
	return group.TransferLeadership(ctx, node)
}
