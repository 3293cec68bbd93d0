package backup

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// commitImportStep needs no actor, because the packs of a backup have been validated and have their indexes.
func (l Leader) commitImportStep(ctx context.Context, call *backupapi.StepCall) (*backupapi.Empty, error) {
	if err := cmp.Or(l.Config.Disk.CheckOwnerSpace(diskspace.MinForWrites), waitForBackupShare(ctx, call)); err != nil {
		return nil, err
	}
	layerID := model.LayerID{Repo: call.Import.Repo, Seq: call.Seq, EffectID: call.EffectID}
	repository, err := l.getImportingRepository(ctx, call.Import)
	if err != nil || repository.State.GetLayerID() == layerID {
		return nil, err
	}
	if call.Seq != repository.State.Seq+1 {
		return nil, status.Errorf(status.Conflict, "the step has seq %d, expected %d", call.Seq, repository.State.Seq+1)
	}
	command := &catalog.Import{ID: call.Import, ExpectedSeq: repository.State.Seq}
	if call.SharedVersion != nil {
		command.Pins = []model.VersionMapping{{Source: *call.SharedVersion, Restored: layerID}}
	}
	var files []model.Extent
	if len(call.Spools) > 0 {
		s, err := l.service.extents.Bind(l.Leader).OpenStage(layerID.Repo)
		if err != nil {
			return nil, err
		}
		defer s.Release()
		if err := l.replicateSpools(ctx, s, call); err != nil {
			return nil, err
		}
		l.service.extents.Bind(l.Leader).State.MembershipMutex.RLock()
		defer l.service.extents.Bind(l.Leader).State.MembershipMutex.RUnlock()
		if !s.HasQuorum(l.Group.GetStatus()) {
			return nil, status.Errorf(status.Unavailable, "the replicas of shard %d changed while they stored an imported pack", l.ShardID)
		}
		command.Stage, files = s.ID.Index, s.Extents
	}
	command.Effect = newImportEffect(call, layerID, repository.State.EffectID, files)
	command.Effect.Change.RetiredExtents, err = replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []model.ExtentID {
		return c.ListExtentsAddedAt(layerID.Repo, call.RetiredSeqs)
	})
	if err == nil {
		_, err = l.Propose(&catalog.Command{Import: command})
	}
	return nil, err
}

// replicateSpools stores the spools of call as the extents of s.
func (l Leader) replicateSpools(ctx context.Context, s *extents.Stage, call *backupapi.StepCall) error {
	_, err := s.BuildAndReplicate(ctx, &call.Spools[0], func() (*actorapi.StageResponse, error) {
		// No actor reads PendingPack. It only states that there are extents to replicate.
		response := &actorapi.StageResponse{PendingPack: []byte{0}}
		for ordinal, size := range call.ListFileSizes() {
			extent := model.Extent{ID: s.ID.NewExtentID(uint64(ordinal)), Size: size}
			_, err := l.Config.Replicas.PullExtent(ctx, &replica.PullExtentCall{ID: extent.ID, Source: call.Spools[ordinal], Repo: call.Import.Repo})
			if err != nil {
				return nil, err
			}
			response.Extents = append(response.Extents, extent)
		}
		return response, nil
	})
	return err
}

// newImportEffect returns the effect that produces snapshot. files parallels call.ListFileSizes.
func newImportEffect(call *backupapi.StepCall, layerID model.LayerID, parentID uint64, files []model.Extent) *catalog.Effect {
	logged := &catalog.Effect{Change: model.Change{EffectID: call.EffectID, SizeBytes: call.SizeBytes, AddedExtents: files}}
	effect := &layer.Effect{
		ID: call.EffectID, ParentID: parentID, Time: time.Now().UnixMilli(), Totals: call.Totals, CopiedRefs: call.Refs, RetiredPacks: call.Ordinals,
	}
	for _, imported := range call.Packs {
		added := &layer.Pack{Ordinal: imported.Ordinal, Index: imported.Index}
		switch {
		case imported.IndexFileBytes > 0:
			added.DataExtent, added.IndexExtent = &files[0], &files[1]
		case imported.FileBytes > 0:
			added.DataExtent = &files[0]
		case imported.IsRows:
			added.DataExtent = new(model.NewRowExtent(layerID, uint8(len(logged.Rows)), int64(len(imported.Data))))
			logged.Rows = append(logged.Rows, catalog.RowBytes{Data: imported.Data})
		default:
			added.Data = imported.Data
		}
		effect.AddedPacks = append(effect.AddedPacks, added)
	}
	logged.Data = layer.Encode(effect)
	return logged
}
