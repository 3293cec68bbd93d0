package replica

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// maxConcurrentReplays bounds the memory of the effects that are being applied to exported layers.
const maxConcurrentReplays = 4

// ExportLayer builds a snapshot from this node's replica. A worker reads the database only if
// the log no longer has the effects after base.
func (s *Store) ExportLayer(ctx context.Context, layerID model.LayerID, base *layer.Layer) (*layer.Layer, error) {
	r, err := s.getReplica(layerID.Repo.Shard())
	if err != nil {
		return nil, err
	}
	var seq uint64
	if err := r.viewUnreleased(layerID.Repo, func(_ *catalog.Catalog, repository *model.Repository) { seq = repository.State.Seq }); err != nil {
		return nil, err
	}
	if seq < layerID.Seq {
		return nil, status.Errorf(status.Unavailable, "the replica has applied sequence number %d", seq)
	}
	replayed, err := s.replayLog(ctx, layerID, base)
	// After any failure of the replay, the worker either succeeds or reports the cause.
	if err == nil && replayed.GetSnapshot(layerID.Repo) == layerID {
		return replayed, nil
	}
	whole, err := RunWithRepair(ctx, r, layerID.Repo, func() (*actorapi.Payload, error) {
		exported, err := worker.Call(ctx, s.config.Workers, layerID.Repo, actorapi.ExportLayer, &layerID)
		if status.GetCode(err) == status.Unavailable { // The worker does not know which versions are pinned.
			if damage := r.checkPinnedVersions(layerID.Repo); status.GetCode(damage) == status.Corrupt {
				return nil, damage
			}
		}
		return exported, err
	})
	if err != nil {
		return nil, err
	}
	return new(layer.Layer).ApplyEncodedDelta(whole.Data)
}

// replayLog advances replayed toward snapshot for as long as the log has the next effect.
func (s *Store) replayLog(ctx context.Context, layerID model.LayerID, replayed *layer.Layer) (*layer.Layer, error) {
	if err := s.replaySlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.replaySlots.Release(1)
	for replayed.Seq < layerID.Seq {
		logged, err := s.readEffects(ctx, &actorapi.EffectsRequest{Repo: layerID.Repo, AfterSeq: replayed.Seq, UntilSeq: layerID.Seq})
		if err != nil || logged.FirstSeq != replayed.Seq+1 || len(logged.Effects) == 0 {
			return replayed, err
		}
		effects, err := layer.DecodeEffects(logged.Effects)
		if err != nil {
			return nil, err
		}
		if replayed, err = replayed.Apply(effects); err != nil {
			return nil, err
		}
	}
	return replayed, nil
}
