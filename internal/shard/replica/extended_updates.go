package replica

import (
	"context"
	"os"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// Each update of the tables verifies and prunes the whole database. With a fixed size of the batches, the time for a
// backlog would be the product of its size and the database's. See journal/bugs/quadratic-checkpoints.md.

const (
	// effectGrowthFactor bounds the bytes that the tables gain for a byte of effects. An update takes the effects that
	// could double the database, so it lasts a small multiple of the passes that any update makes.
	effectGrowthFactor = 4
	// maxExtendedEffectCount bounds the size of a request.
	maxExtendedEffectCount = 1 << 16
)

// extendTableUpdate adds further batches of logged, which begins with request.Effects, in proportion to the size of
// the database. The worker then reads all of them from the log. The caller locks the database.
func (r *Replica) extendTableUpdate(ctx context.Context, request *actorapi.CheckpointRequest, logged catalog.LoggedEffects) error {
	effectCount, byteCount := len(request.Effects), countBytes(request.Effects)
	if effectCount == len(logged.Indexes) {
		return nil
	}
	maxBytes := r.getMaxUpdateBytes(request)
	for effectCount < min(len(logged.Indexes), maxExtendedEffectCount) && byteCount < maxBytes && ctx.Err() == nil {
		effects, rowIndexes, err := r.readLoggedEffects(logged.Skip(effectCount), maxEffectBatchBytes)
		if err != nil {
			return err
		}
		effectCount, byteCount = effectCount+len(effects), byteCount+countBytes(effects)
		request.Effects, request.EffectIndexes = nil, logged.Indexes[:effectCount]
		request.RowIndexes = append(request.RowIndexes, rowIndexes...)
	}
	return ctx.Err()
}

// getMaxUpdateBytes is 0 if the database is ahead of request, or if the disk may lack space for the versions that are pruned only at the end.
func (r *Replica) getMaxUpdateBytes(request *actorapi.CheckpointRequest) int64 {
	info, err := os.Stat(repodb.GetPath(r.config.DataDirectory, request.Repo))
	if err != nil || r.config.Disk.CheckFreeBytes(diskspace.MinForExtents+effectGrowthFactor*info.Size()) != nil ||
		repodb.IsAhead(r.config.DataDirectory, model.LayerID{Repo: request.Repo, Seq: request.FirstSeq - 1}) {
		return 0
	}
	return info.Size() / effectGrowthFactor
}

func countBytes(effects [][]byte) (byteCount int64) {
	for _, effect := range effects {
		byteCount += int64(len(effect))
	}
	return byteCount
}

func (s *Store) readEffectsAtIndexes(_ context.Context, request *actorapi.LoggedEffectsRequest) (*actorapi.EffectsResponse, error) {
	r, err := s.getReplica(request.Repo.Shard())
	if err != nil {
		return nil, err
	}
	effects, _, err := r.readLoggedEffects(catalog.LoggedEffects{Indexes: request.Indexes}, maxEffectBatchBytes)
	return &actorapi.EffectsResponse{Effects: effects}, err
}
