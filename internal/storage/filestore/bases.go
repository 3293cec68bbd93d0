package filestore

import (
	"context"
	"log/slog"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// KeepShardAsBase hides the shard's extents until a Pull has verified each, which then copies only its damaged chunks.
func (s *Store) KeepShardAsBase(shard model.ShardID) error {
	ids, err := s.listFiles(shard)
	s.closeFiles(func(id model.ExtentID, _ *chunkfile.File) bool { return id.UploadID().Shard == shard })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if _, isUnreliable := s.unreliable[id]; !isUnreliable {
			s.unreliable[id] = unverifiedBase
		}
	}
	return err
}

// adoptBase makes the base of id an extent again if it has size bytes and is intact or repairable.
func (s *Store) adoptBase(ctx context.Context, id model.ExtentID, size int64) {
	s.mutex.Lock()
	isBase := s.unreliable[id] == unverifiedBase
	s.mutex.Unlock()
	if !isBase {
		return
	}
	progress, err := s.verifyExtent(ctx, id)
	if err != nil || progress.Size != size {
		slog.Debug("cannot reuse an extent file", "extent", id, "size", progress.Size, "expected_size", size, "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreliable[id] == unverifiedBase {
		delete(s.unreliable, id)
	}
}
