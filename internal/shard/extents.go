package shard

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const (
	membershipCheckCount    = 10
	membershipCheckTimeout  = time.Second
	membershipCheckInterval = 50 * time.Millisecond
)

// pullExtent stores an extent of an open stage on this node.
func (s *Service) pullExtent(ctx context.Context, call *pullExtentCall) (*actorapi.Empty, error) {
	r, err := s.getReplica(call.ID.Stage().Shard)
	if err != nil {
		return nil, err
	}
	if err := s.disk.checkFreeBytes(minFreeBytesForExtents + max(call.Source.Size, 0)); err != nil && !s.config.Extents.Has(call.ID) {
		return nil, err
	}
	if !call.Repo.IsZero() {
		defer r.retireIfGarbage(catalog.ExtentKey{Repo: call.Repo, Extent: call.ID})
	}
	return nil, s.config.Extents.Pull(ctx, call.ID, call.Source)
}

// IsComplete reports whether this node's replica of shard holds every published extent.
func (s *Service) IsComplete(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.Complete
}

func (s *Service) getReplicaStatus(_ context.Context, shard *model.ShardID) (*replicaStatus, error) {
	r, err := s.getReplica(*shard)
	if err != nil {
		return nil, err
	}
	report := &replicaStatus{IsDiskFull: s.disk.checkFreeBytes(minFreeBytesForExtents) != nil}
	report.AppliedIndex, report.Complete, err = r.holdsExtents()
	return report, err
}

// GuardMembership runs change, which makes resultingVoters the voters of shard, once a majority
// of them holds every published extent, and so does each other one that answers and has disk space.
// No extent is published meanwhile.
func (s *Service) GuardMembership(ctx context.Context, shard model.ShardID, resultingVoters []model.NodeID, change func() error) error {
	r, err := s.getReplica(shard)
	if err != nil {
		return err
	}
	r.membershipMutex.Lock()
	defer r.membershipMutex.Unlock()
	if _, err := r.getLeader(); err != nil {
		return err
	}
	appliedIndex, err := queryCatalog(r, (*catalog.Catalog).GetAppliedIndex)
	if err != nil {
		return err
	}
	for range membershipCheckCount {
		checkContext, cancel := context.WithTimeout(ctx, membershipCheckTimeout)
		reports := replicaStatusMethod.CallEach(checkContext, s.config.Network, resultingVoters, &shard)
		cancel()
		reports = slices.DeleteFunc(reports, func(r replicaStatus) bool { return r.IsDiskFull && !r.Complete })
		if len(reports) <= len(resultingVoters)/2 || slices.ContainsFunc(reports, func(r replicaStatus) bool { return !r.Complete }) {
			break
		}
		if !slices.ContainsFunc(reports, func(r replicaStatus) bool { return r.AppliedIndex < appliedIndex }) {
			return change()
		}
		wait.Sleep(ctx, membershipCheckInterval)
	}
	return status.Errorf(status.Unavailable, "the resulting voters of shard %d do not hold every published pack yet", shard)
}
