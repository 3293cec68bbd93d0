package replica

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/actorapi"
)

// PullExtent stores an extent of an open stage on this node.
func (s *Store) PullExtent(ctx context.Context, call *PullExtentCall) (*actorapi.Empty, error) {
	r, err := s.getReplica(call.ID.Stage().Shard)
	if err != nil {
		return nil, err
	}
	if err := s.config.Disk.CheckFreeBytes(diskspace.MinForExtents + max(call.Source.Size, 0)); err != nil && !s.config.Extents.Has(call.ID) {
		return nil, err
	}
	if !call.Repo.IsZero() {
		defer r.retireIfGarbage(catalog.ExtentKey{Repo: call.Repo, Extent: call.ID})
	}
	return nil, s.config.Extents.Pull(ctx, call.ID, call.Source)
}

// IsComplete reports whether this node's replica of shard holds every published extent.
func (s *Store) IsComplete(shard model.ShardID) bool {
	report, err := s.getReplicaStatus(context.Background(), &shard)
	return err == nil && report.Complete
}

func (s *Store) getReplicaStatus(_ context.Context, shard *model.ShardID) (*Status, error) {
	r, err := s.getReplica(*shard)
	if err != nil {
		return nil, err
	}
	report := &Status{IsDiskFull: s.config.Disk.CheckFreeBytes(diskspace.MinForExtents) != nil}
	report.AppliedIndex, report.Complete, err = r.holdsExtents()
	return report, err
}

func (s *Store) findMissingExtents(_ context.Context, call *ExtentList) (*ExtentList, error) {
	return s.SelectMissingExtents(call.Extents), nil
}

// SelectMissingExtents returns those of keys that this node does not store. It modifies keys.
func (s *Store) SelectMissingExtents(keys []catalog.ExtentKey) *ExtentList {
	return &ExtentList{Extents: slices.DeleteFunc(keys, func(key catalog.ExtentKey) bool { return s.config.Extents.Has(key.Extent) })}
}
