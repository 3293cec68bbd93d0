package replica

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
)

// stalledCopyCount failures to copy an extent, about a second apart, mean that no reachable replica
// has it, or that it does not fit on this disk.
const stalledCopyCount = 3

// IsComplete reports whether this node's replica of shard holds every database and published extent.
func (s *Store) IsComplete(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.Complete
}

// IsStalled returns Status.IsStalled of this node's replica of shard.
func (s *Store) IsStalled(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.IsStalled
}

// IsUnverified returns Status.IsUnverified of this node's replica of shard.
func (s *Store) IsUnverified(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.IsUnverified
}

// GetCopyProgress returns Status.AppliedIndex and Status.CompleteIndex of this node's replica of shard.
func (s *Store) GetCopyProgress(shard model.ShardID) (appliedIndex, completeIndex uint64) {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	if err != nil {
		return 0, 0
	}
	return report.AppliedIndex, report.CompleteIndex
}

// GetExtentChangeIndex returns a log index after which this node's replica of shard has applied no
// entry that requires an extent. A complete replica that has applied it is a copy of this one.
func (s *Store) GetExtentChangeIndex(shard model.ShardID) uint64 {
	r, err := s.getReplica(shard)
	if err != nil {
		return 0
	}
	index, _ := QueryCatalog(r, func(*catalog.Catalog) uint64 { return r.extentChangeIndex })
	return index
}

func (s *Store) getReplicaStatus(_ context.Context, shard *model.ShardID) (*Status, error) {
	r, err := s.getReplica(*shard)
	if err != nil {
		return nil, err
	}
	report := &Status{IsDiskFull: s.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil}
	var missing []uncheckedExtent
	var isScanned bool
	var databaseScan databaseScanState
	damaged := map[model.ExtentID]bool{}
	err = r.ViewCatalog(func(c *catalog.Catalog) error {
		report.AppliedIndex, isScanned, missing = c.GetAppliedIndex(), r.extents.isScanned(c), r.extents.listUnchecked()
		databaseScan = r.databaseScan
		for _, id := range s.config.Extents.ListUnreliable(r.id) {
			if c.IsStageClosed(id.UploadID().Index) {
				damaged[id] = true
			}
		}
		return nil
	})
	if !isScanned {
		return report, err
	}
	missing = slices.DeleteFunc(missing, func(extent uncheckedExtent) bool { return s.config.Extents.Has(extent.Extent.ID) })
	hasExtents := len(missing) == 0
	if hasExtents && len(damaged) > 0 {
		err = r.VisitExtents(nil, func(extent catalog.PublishedExtent) {
			hasExtents = hasExtents && (extent.IsLost || !damaged[extent.Extent.ID])
		})
	}
	report.Complete, report.IsUnverified = hasExtents && !databaseScan.isIncomplete, hasExtents && databaseScan.isUnverified
	if !report.Complete && !databaseScan.isIncomplete && !report.IsDiskFull {
		report.CompleteIndex = findCompleteIndex(missing, damaged)
	}
	report.IsStalled = !report.Complete && !databaseScan.isCopying() && !slices.ContainsFunc(missing, uncheckedExtent.isBeingCopied)
	return report, err
}

// findCompleteIndex returns Status.CompleteIndex. An extent is published after the entry that opens its stage.
// damaged also has the files whose directory entry is still being synced.
func findCompleteIndex(missing []uncheckedExtent, damaged map[model.ExtentID]bool) uint64 {
	var stageIndexes []uint64
	for _, extent := range missing {
		if !extent.isBeingCopied() {
			return 0
		}
		stageIndexes = append(stageIndexes, extent.Extent.ID.UploadID().Index)
	}
	for id := range damaged {
		stageIndexes = append(stageIndexes, id.UploadID().Index)
	}
	if len(stageIndexes) == 0 {
		return 0
	}
	return slices.Min(stageIndexes)
}

// ListUnavailableExtents returns the extents that are marked as lost, or that this replica has repeatedly failed to copy.
func (r *Replica) ListUnavailableExtents() (unavailable []catalog.PublishedExtent, err error) {
	err = r.ViewCatalog(func(c *catalog.Catalog) error {
		if !r.extents.isScanned(c) {
			return status.Errorf(status.Unavailable, "the extents of shard %d have not been scanned yet", r.id)
		}
		unavailable = r.extents.listLost()
		for _, extent := range r.extents.listUnchecked() {
			if !extent.isBeingCopied() {
				unavailable = append(unavailable, extent.PublishedExtent)
			}
		}
		return nil
	})
	return unavailable, err
}

func (e uncheckedExtent) isBeingCopied() bool { return e.failedCopyCount < stalledCopyCount }
