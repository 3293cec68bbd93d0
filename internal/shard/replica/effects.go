package replica

import (
	"bytes"
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// readLoggedEffects returns a non-empty prefix of logged, and locates those effects that add row extents.
func (r *Replica) readLoggedEffects(logged catalog.LoggedEffects, maxBytes int) (effects [][]byte, rowIndexes []actorapi.SeqIndex, err error) {
	effects = make([][]byte, 0, min(len(logged.Indexes), 64))
	for byteCount := 0; len(effects) < len(logged.Indexes) && byteCount < maxBytes; {
		index := logged.Indexes[len(effects)]
		effect, err := r.readLoggedEffect(index)
		if err != nil {
			return nil, nil, err
		}
		if len(effect.Rows) > 0 {
			rowIndexes = append(rowIndexes, actorapi.SeqIndex{Seq: logged.FirstSeq + uint64(len(effects)), Index: index})
			effect.Data = bytes.Clone(effect.Data) // It would keep the whole entry in memory.
		}
		effects = append(effects, effect.Data)
		byteCount += len(effect.Data)
	}
	return effects, rowIndexes, nil
}

func (r *Replica) readLoggedEffect(index uint64) (*catalog.Effect, error) {
	group, err := r.GetGroup()
	if err != nil {
		return nil, err
	}
	data, err := group.ReadEntry(index)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read entry %d of shard %d: %v", index, r.id, err)
	}
	if len(data) > maxReplayBatchBytes {
		threads.RequestAll()
	}
	command, err := catalog.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	return command.GetEffect(), nil
}

// viewUnreleased calls read with the record of a repository whose data is still kept.
func (r *Replica) viewUnreleased(id model.RepoID, read func(*catalog.Catalog, *model.Repository)) error {
	return r.ViewCatalog(func(c *catalog.Catalog) error {
		repository := c.GetRepository(id)
		if catalog.IsReleased(repository) {
			return shardapi.NewNotFoundError(id.String())
		}
		read(c, repository)
		return nil
	})
}

func (r *Replica) getLoggedEffects(id model.RepoID) (logged catalog.LoggedEffects, err error) {
	err = r.viewUnreleased(id, func(c *catalog.Catalog, repository *model.Repository) { logged = c.GetLoggedEffects(repository) })
	return logged, err
}

// readEffects serves an actor that catches up. If a checkpoint truncates the log meanwhile,
// it fails with Unavailable and the gateway repeats the request.
func (s *Store) readEffects(_ context.Context, request *actorapi.EffectsRequest) (*actorapi.EffectsResponse, error) {
	r, err := s.getReplica(request.Repo.Shard())
	if err != nil {
		return nil, err
	}
	logged, err := r.getLoggedEffects(request.Repo)
	if err != nil {
		return nil, err
	}
	if logged.FirstSeq > request.AfterSeq+1 {
		repodb.Prefetch(s.config.DataDirectory, request.Repo)
	}
	logged = logged.Skip(logged.CountThrough(request.AfterSeq))
	logged.Indexes = logged.Indexes[:logged.CountThrough(request.UntilSeq)]
	group, err := r.GetGroup()
	if err == nil && len(logged.Indexes) > 0 && request.MaxBytes > 0 {
		// Reading an entry only to omit it would take milliseconds. A smaller one may consist mostly of row extents.
		if size := group.GetEntrySize(logged.Indexes[0]); size > max(request.MaxBytes, maxEffectBatchBytes) {
			return &actorapi.EffectsResponse{FirstSeq: logged.FirstSeq, OmittedBytes: size}, nil
		}
	}
	effects, _, err := r.readLoggedEffects(logged, maxReplayBatchBytes)
	var size int64
	for _, effect := range effects {
		size += int64(len(effect))
	}
	if request.MaxBytes > 0 && size > request.MaxBytes {
		return &actorapi.EffectsResponse{FirstSeq: logged.FirstSeq, OmittedBytes: size}, nil
	}
	return &actorapi.EffectsResponse{FirstSeq: logged.FirstSeq, Effects: effects}, err
}
