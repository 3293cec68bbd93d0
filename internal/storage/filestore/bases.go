package filestore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/durable"
)

// baseMarkerName is an empty file in the directory of a shard that may have unverified bases.
const baseMarkerName = "base"

func (s *Store) getBaseMarkerPath(shard model.ShardID) string {
	return filepath.Join(s.getShardDirectory(shard), baseMarkerName)
}

// KeepShardAsBase hides the shard's extents until a Pull has verified each, which then copies only its damaged chunks.
// A restart before the last of them is verified hides them all again.
func (s *Store) KeepShardAsBase(shard model.ShardID) error {
	s.baseMutex.Lock()
	defer s.baseMutex.Unlock()
	if hasFiles, err := s.hideBases(shard); err != nil || !hasFiles {
		return err
	}
	return durable.WriteFile(s.getBaseMarkerPath(shard), nil)
}

// hideMarkedBases runs before the store is used.
func (s *Store) hideMarkedBases() error {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		shard, parseErr := strconv.ParseUint(entry.Name(), 10, 32)
		if _, statErr := os.Lstat(s.getBaseMarkerPath(model.ShardID(shard))); parseErr == nil && statErr == nil {
			_, hideErr := s.hideBases(model.ShardID(shard))
			err = errors.Join(err, hideErr)
		}
	}
	return err
}

// removeBaseMarkers removes the marker of each shard whose bases are all verified or removed.
func (s *Store) removeBaseMarkers() {
	s.baseMutex.Lock()
	defer s.baseMutex.Unlock()
	finished := maps.Clone(s.baseShards)
	s.mutex.Lock()
	for id := range s.unreliable {
		delete(finished, id.UploadID().Shard)
	}
	s.mutex.Unlock()
	for shard := range finished {
		_ = os.Remove(s.getBaseMarkerPath(shard)) // A marker that remains only repeats the verification after a restart.
		delete(s.baseShards, shard)
	}
}

func (s *Store) hideBases(shard model.ShardID) (hasFiles bool, err error) {
	s.baseShards[shard] = true
	ids, err := s.listFiles(shard)
	s.closeFiles(func(id model.ExtentID, _ *chunkfile.File) bool { return id.UploadID().Shard == shard })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if _, isUnreliable := s.unreliable[id]; !isUnreliable {
			s.unreliable[id] = unverifiedBase
		}
	}
	return len(ids) > 0, err
}

// adoptBase makes the base of id an extent again if it has size bytes and is intact or repairable.
func (s *Store) adoptBase(ctx context.Context, t *transfer, id model.ExtentID, size int64) {
	s.mutex.Lock()
	isBase := s.unreliable[id] == unverifiedBase
	s.mutex.Unlock()
	if !isBase {
		return
	}
	if err := s.verifyBase(ctx, t, id, size); err != nil {
		slog.Debug("cannot reuse an extent file", "extent", id, "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreliable[id] == unverifiedBase {
		delete(s.unreliable, id)
	}
}

// verifyBase reads one chunk at a time under baseLimiter, until a caller lifts the rate limit of t.
func (s *Store) verifyBase(ctx context.Context, t *transfer, id model.ExtentID, size int64) error {
	file, err := s.Acquire(id)
	if err != nil {
		return err
	}
	defer file.Release()
	if file.Size() != size {
		return fmt.Errorf("the file has %d bytes, expected %d", file.Size(), size)
	}
	index, chunkCount := 0, chunkfile.CountChunks(size)
	for err = file.Repair(ctx, 0, 0); err == nil && index < chunkCount && t.unlimitedCount.Load() == 0; index++ { // That call forgets earlier verifications.
		if err = s.baseLimiter.WaitN(ctx, estimateChunkBytes(size, int64(index)*chunkfile.ChunkBytes)); err == nil {
			err = file.Load(ctx, index, index+1)
		}
	}
	if err != nil {
		return err
	}
	return file.Load(ctx, index, chunkCount)
}
