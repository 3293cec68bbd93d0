package extents

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// A copy of a shard is a replica that has applied the log and holds every published extent. Raft
// replicates only the log, so the leader checks the extents before a replica gains a vote, leaves
// the group or is destroyed. See journal/design/complete-copies.md.

const (
	membershipCheckTimeout  = time.Second
	membershipCheckInterval = 50 * time.Millisecond
	// extentCopyTimeout bounds the wait for running copies. Under steady pushes, a slow replica always lacks the newest extents.
	extentCopyTimeout = 3 * time.Second
)

// GuardMembership runs change, which makes resultingVoters the voters of shard, if they are copies.
// No extent is published meanwhile.
func (s *Service) GuardMembership(ctx context.Context, shard model.ShardID, resultingVoters []model.NodeID, change func() error) error {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return err
	}
	// This first check blocks no push, and fails if a replica is unreachable, failing or far behind.
	if err := l.CheckCopies(ctx, resultingVoters); err != nil {
		return err
	}
	l.State.MembershipMutex.Lock()
	defer l.State.MembershipMutex.Unlock()
	if err := l.checkCopiesUpTo(ctx, resultingVoters, math.MaxUint64); err != nil {
		return err
	}
	return change()
}

// CheckPromotion succeeds if learner may become the voter that shard lacks: it is a copy, is unverified, or has
// every extent that it can obtain. In the last two cases its vote protects the log, but it replaces no replica.
func (s *Service) CheckPromotion(ctx context.Context, shard model.ShardID, learner model.NodeID) error {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return err
	}
	appliedIndex, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return err
	}
	reports, err := l.waitForExtents(ctx, []model.NodeID{learner}, appliedIndex)
	if err == nil && !reports[0].Complete && !reports[0].IsStalled && !reports[0].IsUnverified {
		return status.Errorf(status.Unavailable, "node %s is still copying the packs of shard %d", s.Config.Directory.GetNodeName(learner), shard)
	}
	return err
}

// CheckRedundant succeeds if the voters of shard hold everything that former, which is no member, may store.
func (s *Service) CheckRedundant(ctx context.Context, shard model.ShardID, former model.NodeID) error {
	l, err := s.GetShardLeader(shard)
	if err != nil {
		return err
	}
	// In this order, an extent that is marked as lost meanwhile fails one of the checks.
	copiesErr := l.CheckCopies(ctx, l.Group.GetStatus().Voters)
	restoredCount, err := l.restoreExtents(ctx, former)
	if restoredCount > 0 {
		return status.Errorf(status.Unavailable, "the voters of shard %d have to copy %d restored extents", shard, restoredCount)
	}
	return errors.Join(copiesErr, err)
}

// CheckCopies succeeds if every voter is a copy, except for a minority that lacks the disk space.
// It does not require the extents that are published after the call.
func (l Leader) CheckCopies(ctx context.Context, voters []model.NodeID) error {
	appliedIndex, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return err
	}
	return l.checkCopiesUpTo(ctx, voters, appliedIndex)
}

func (l Leader) checkCopiesUpTo(ctx context.Context, voters []model.NodeID, requiredIndex uint64) error {
	reports, err := l.waitForExtents(ctx, voters, requiredIndex)
	if err != nil {
		return err
	}
	reports = slices.DeleteFunc(reports, func(r replica.Status) bool { return r.IsDiskFull && !r.Complete })
	if len(reports) <= len(voters)/2 || slices.ContainsFunc(reports, func(r replica.Status) bool { return !r.Complete }) {
		return status.Errorf(status.Unavailable, "the voters of shard %d do not hold every published pack yet", l.ShardID)
	}
	return nil
}

// waitForExtents returns the status of each of nodes, with Complete set if it lacks only extents that were published
// after requiredIndex. It waits for up to extentCopyTimeout, and only while every incomplete replica is copying.
func (l Leader) waitForExtents(ctx context.Context, nodes []model.NodeID, requiredIndex uint64) ([]replica.Status, error) {
	for deadline := time.Now().Add(extentCopyTimeout); ; {
		reports, err := l.collectStatus(ctx, nodes)
		isCopying, isBlocked := false, false
		for index := range reports {
			switch report := &reports[index]; {
			case report.Complete || report.IsDiskFull:
			case report.CompleteIndex == 0:
				isBlocked = true
			case report.CompleteIndex >= requiredIndex:
				report.Complete = true
			default:
				isCopying = true
			}
		}
		if !isCopying || isBlocked || time.Now().After(deadline) || !wait.Sleep(ctx, membershipCheckInterval) {
			return reports, err
		}
	}
}

// collectStatus returns the status of each of nodes, once it has applied what this replica has applied.
func (l Leader) collectStatus(ctx context.Context, nodes []model.NodeID) ([]replica.Status, error) {
	appliedIndex, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, membershipCheckTimeout)
	defer cancel()
	for {
		reports := replica.GetStatus.CallEach(ctx, l.Config.Network, nodes, &l.ShardID)
		hasAllReports := len(reports) == len(nodes)
		if hasAllReports && !slices.ContainsFunc(reports, func(r replica.Status) bool { return r.AppliedIndex < appliedIndex }) {
			return reports, nil
		}
		if !hasAllReports || !wait.Sleep(ctx, membershipCheckInterval) {
			return nil, status.Errorf(status.Unavailable, "a replica of shard %d is unreachable or has not applied entry %d", l.ShardID, appliedIndex)
		}
	}
}
