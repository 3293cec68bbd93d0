package replica

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/repodb"
)

// readRows serves a part of a row extent from the log or, after a checkpoint, from the database.
func (s *Store) readRows(ctx context.Context, request *chunkcache.RowsRequest) (*chunkcache.RowsResponse, error) {
	extent := request.Extent
	r, err := s.getReplica(extent.Repo.Shard())
	if err != nil {
		return nil, err
	}
	seq, _ := extent.GetRowKey()
	logged, err := r.getLoggedEffects(extent.Repo)
	if err != nil {
		return nil, err
	}
	if seq < logged.FirstSeq {
		return RunWithRepair(ctx, r, extent.Repo, func() (*chunkcache.RowsResponse, error) {
			data, err := repodb.ReadChunks(s.config.DataDirectory, extent, request.Start, request.End)
			return &chunkcache.RowsResponse{Data: data}, err
		})
	}
	if seq-logged.FirstSeq >= uint64(len(logged.Indexes)) {
		// The database can be ahead of the log. The checksum of each chunk covers the extent's id.
		if data, err := repodb.ReadChunks(s.config.DataDirectory, extent, request.Start, request.End); err == nil {
			return &chunkcache.RowsResponse{Data: data}, nil
		}
		return nil, status.Errorf(status.Unavailable, "the replica has not applied seq %d of repository %s", seq, extent.Repo)
	}
	content, err := s.readLoggedRows(ctx, &actorapi.LoggedRowsRequest{Extent: extent, Index: logged.Indexes[seq-logged.FirstSeq]})
	if err == nil {
		return &chunkcache.RowsResponse{Data: content.Data[request.Start:request.End]}, nil
	}
	if current, _ := r.getLoggedEffects(extent.Repo); current.FirstSeq > seq {
		return s.readRows(ctx, request) // A checkpoint has truncated the log meanwhile.
	}
	return nil, err
}

func (s *Store) readLoggedRows(_ context.Context, request *actorapi.LoggedRowsRequest) (*actorapi.Payload, error) {
	extent := request.Extent
	r, err := s.getReplica(extent.Repo.Shard())
	if err != nil {
		return nil, err
	}
	effect, err := r.readLoggedEffect(request.Index)
	if err != nil {
		return nil, err
	}
	seq, position := extent.GetRowKey()
	if int(position) < len(effect.Rows) {
		data := effect.Rows[position].Data
		if model.NewRowExtent(model.LayerID{Repo: extent.Repo, Seq: seq, EffectID: effect.Change.EffectID}, position, int64(len(data))) == extent {
			return &actorapi.Payload{Data: data}, nil
		}
	}
	return nil, status.Errorf(status.Unavailable, "effect %x at seq %d did not add extent %s", effect.Change.EffectID, seq, extent.ID)
}
