package backup

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/backupapi"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// sharedVersionsTimeout bounds canReadVersions, so that BeginImport answers within a client's timeout.
const sharedVersionsTimeout = 10 * time.Second

// canReadVersions reports whether every byte of the versions was read in time. Otherwise a restore copies them from its backup.
// It is false if a database or pack is damaged, or if a forced recovery has given a sequence number another content.
func (l Leader) canReadVersions(ctx context.Context, versions []model.VersionMapping) bool {
	ctx, cancel := context.WithTimeout(ctx, sharedVersionsTimeout)
	defer cancel()
	threads.RequestAll()
	isRead := map[model.ExtentID]bool{}
	for _, version := range versions {
		exported, err := l.Config.Replicas.ExportLayer(ctx, version.Restored, new(layer.Layer))
		if err != nil {
			return false
		}
		for _, stored := range exported.Packs {
			for _, extent := range []*model.Extent{stored.DataExtent, stored.IndexExtent} {
				if extent == nil || isRead[extent.ID] {
					continue
				}
				if !l.canReadExtent(ctx, *extent) {
					return false
				}
				isRead[extent.ID] = true
			}
		}
	}
	return true
}

func (l Leader) canReadExtent(ctx context.Context, extent model.Extent) bool {
	buffer := make([]byte, min(extent.Size, backupapi.MaxReadBytes))
	for offset := int64(0); offset < extent.Size; offset += backupapi.MaxReadBytes {
		part := buffer[:min(extent.Size-offset, backupapi.MaxReadBytes)]
		if ctx.Err() != nil || l.Config.Chunks.ReadWithoutCaching(ctx, extent, part, offset) != nil {
			return false
		}
	}
	return true
}

// verifyImportedRefs opens the layer of imported above the lineage of source, as the published repository will.
func (l Leader) verifyImportedRefs(ctx context.Context, imported, source *model.Repository) error {
	if imported.State.Seq == 0 {
		return nil
	}
	published := source.SelectBackedUpFields()
	state := &published.State
	published.Name, state.ID, state.Seq, state.EffectID = imported.Name, imported.State.ID, imported.State.Seq, imported.State.EffectID
	_, err := kernel.CallActor(ctx, l.Leader, state.ID, actorapi.VerifyRefs, &actorapi.ListRefsRequest{Repo: published.GetActorState()})
	return err
}
