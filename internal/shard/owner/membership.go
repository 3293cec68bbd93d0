package owner

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	membershipCheckCount    = 10
	membershipCheckTimeout  = time.Second
	membershipCheckInterval = 50 * time.Millisecond
)

// GuardMembership runs change, which makes resultingVoters the voters of shard, once a majority
// of them holds every published extent, and so does each other one that answers and has disk space.
// No extent is published meanwhile.
func (s *Service) GuardMembership(ctx context.Context, shard model.ShardID, resultingVoters []model.NodeID, change func() error) error {
	owned, err := s.getShard(shard)
	if err != nil {
		return err
	}
	owned.membershipMutex.Lock()
	defer owned.membershipMutex.Unlock()
	if _, err := owned.getLeader(); err != nil {
		return err
	}
	appliedIndex, err := replica.QueryCatalog(owned.replica, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return err
	}
	for range membershipCheckCount {
		checkContext, cancel := context.WithTimeout(ctx, membershipCheckTimeout)
		reports := replica.GetStatus.CallEach(checkContext, s.config.Network, resultingVoters, &shard)
		cancel()
		reports = slices.DeleteFunc(reports, func(r replica.Status) bool { return r.IsDiskFull && !r.Complete })
		if len(reports) <= len(resultingVoters)/2 || slices.ContainsFunc(reports, func(r replica.Status) bool { return !r.Complete }) {
			break
		}
		if !slices.ContainsFunc(reports, func(r replica.Status) bool { return r.AppliedIndex < appliedIndex }) {
			return change()
		}
		wait.Sleep(ctx, membershipCheckInterval)
	}
	return status.Errorf(status.Unavailable, "the resulting voters of shard %d do not hold every published pack yet", shard)
}
