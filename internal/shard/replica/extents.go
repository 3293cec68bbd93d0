package replica

import (
	"cmp"
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// PullExtent stores a published extent, or one of an open stage, on this node.
func (s *Store) PullExtent(ctx context.Context, call *PullExtentCall) (*actorapi.Empty, error) {
	r, err := s.getReplica(call.ID.UploadID().Shard)
	if err != nil {
		return nil, err
	}
	minFreeBytes := cmp.Or(call.MinFreeBytes, diskspace.MinForExtents)
	if !s.config.Extents.Has(call.ID) {
		if err := s.config.Extents.ReserveExtentBytes(max(call.Source.Size, 0), minFreeBytes); err != nil {
			return nil, err
		}
	}
	err = s.config.Extents.PullWithWatermark(ctx, call.ID, call.Source, minFreeBytes)
	if r.retireIfGarbage(catalog.ExtentKey{Repo: call.Repo, Extent: call.ID}) {
		return nil, status.Errorf(status.Unavailable, "the stage of extent %s is closed on this replica", call.ID)
	}
	return nil, err
}

func (s *Store) findMissingExtents(_ context.Context, call *ExtentList) (*ExtentList, error) {
	return s.SelectMissingExtents(call.Extents), nil
}

// SelectMissingExtents returns those of keys that this node does not store. It modifies keys.
func (s *Store) SelectMissingExtents(keys []catalog.ExtentKey) *ExtentList {
	return &ExtentList{Extents: slices.DeleteFunc(keys, func(key catalog.ExtentKey) bool { return s.config.Extents.Has(key.Extent) })}
}

// HasRefusedExtent reports whether a new extent did not fit on this node recently.
func (s *Store) HasRefusedExtent() bool { return s.config.Extents.HasRefusedExtent() }

// SetStageWatermark is that of filestore.Store.
func (s *Store) SetStageWatermark(stage model.UploadID, minFreeBytes int64) (reset func()) {
	return s.config.Extents.SetStageWatermark(stage, minFreeBytes)
}
