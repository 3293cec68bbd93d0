package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/catalog"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
	"gitfleet/internal/wait"
)

const (
	blobSyncInterval = 5 * time.Minute
	blobSyncDelay    = 100 * time.Millisecond

	membershipCheckCount    = 10
	membershipCheckTimeout  = time.Second
	membershipCheckInterval = 50 * time.Millisecond
)

// pullBlob stores a blob of an open stage on this node.
func (s *Service) pullBlob(ctx context.Context, call *pullBlobCall) (*actorapi.Empty, error) {
	r, err := s.getReplica(call.ID.Stage().Shard)
	if err != nil {
		return nil, err
	}
	if err := s.disk.checkFreeBytes(minFreeBytesForBlobs + max(call.Source.Size, 0)); err != nil && !s.config.Blobs.Has(call.ID) {
		return nil, err
	}
	defer r.blobSignal.Notify() // The stage may have been discarded during the copy.
	return nil, s.config.Blobs.Pull(ctx, call.ID, call.Source)
}

// runBlobSync keeps the stored blobs equal to the published and staged ones.
func (r *replica) runBlobSync() {
	for interval := blobSyncInterval; r.blobSignal.WaitWithTimeout(r.ctx, interval) && wait.Sleep(r.ctx, blobSyncDelay); {
		interval = blobSyncInterval
		version := r.blobVersion.Load()
		if err := r.syncBlobs(); err != nil {
			slog.Debug("blob synchronization will be retried", "shard", r.id, "error", err)
			interval, version = retryInterval, 0
		}
		r.syncedBlobVersion.Store(version)
	}
}

func (r *replica) syncBlobs() error {
	var published []model.Blob
	var openStages map[uint64]uint64
	var appliedIndex uint64
	err := r.viewCatalog(func(c *catalog.Catalog) error {
		published, openStages, appliedIndex = c.ListBlobs(), c.ListStages(), c.GetAppliedIndex()
		return nil
	})
	if err != nil {
		return err
	}
	missing := make(map[model.BlobID]model.Blob, len(published))
	for _, blob := range published {
		missing[blob.ID] = blob
	}
	stored, err := r.config.Blobs.List(r.id)
	for _, id := range slices.Concat(stored, r.config.Blobs.ListUnreliable(r.id)) {
		_, isPublished := missing[id]
		// Only a stage that the applied log has closed can have left garbage.
		if stage := id.Stage().Index; !isPublished && stage <= appliedIndex && openStages[stage] == 0 {
			r.config.Blobs.Retire(id)
		}
	}
	for _, id := range stored {
		delete(missing, id)
	}
	for _, blob := range missing {
		pullError := r.disk.checkFreeBytes(minFreeBytesForWrites + blob.Size)
		if pullError == nil {
			pullError = r.config.Blobs.PullLimited(r.ctx, blob.ID, blob)
		}
		err = errors.Join(err, pullError)
	}
	return err
}

// IsComplete reports whether this node's replica of shard holds every published blob.
func (s *Service) IsComplete(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.Complete
}

func (s *Service) getReplicaStatus(_ context.Context, shard *model.ShardID) (*replicaStatus, error) {
	r, err := s.getReplica(*shard)
	if err != nil {
		return nil, err
	}
	report := &replicaStatus{IsDiskFull: s.disk.checkFreeBytes(minFreeBytesForBlobs) != nil}
	var unchecked []catalog.BlobKey
	err = r.viewCatalog(func(c *catalog.Catalog) error {
		report.AppliedIndex = c.GetAppliedIndex()
		if r.syncedBlobVersion.Load() != r.blobVersion.Load() || len(s.config.Blobs.ListUnreliable(r.id)) > 0 {
			unchecked = c.ListRequiredBlobs()
		}
		return nil
	})
	report.Complete = len(s.selectMissingBlobs(unchecked).Blobs) == 0
	return report, err
}

// GuardMembership runs change, which makes resultingVoters the voters of shard, once a majority
// of them holds every published blob, and so does each other one that answers and has disk space.
// No blob is published meanwhile.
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
