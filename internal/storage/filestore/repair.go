package filestore

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/durable"
)

// repairInterval separates the repairs of one blob. Without it, replicas that all have a
// damaged chunk would trigger each other's repair in a loop.
const repairInterval = 5 * time.Second

// startVerification verifies every chunk of a blob in the background and repairs the damaged ones.
func (s *Store) startVerification(id model.BlobID) {
	s.startRepair(id, func() error {
		_, err := s.verifyBlob(s.lifetime, id)
		return err
	})
}

func (s *Store) verifyBlob(ctx context.Context, id model.BlobID) (Progress, error) {
	file, err := s.Acquire(id)
	if err != nil {
		return Progress{}, err
	}
	defer file.Release()
	progress := Progress{Paths: []string{file.Path()}, Inode: file.Inode(), Size: file.Size(), Complete: true}
	return progress, file.Repair(ctx, 0, chunkfile.CountChunks(file.Size()))
}

// startReplacement copies a blob whose file cannot be opened from another replica.
// The damaged file stays until the copy is durable, since it may be the last one.
func (s *Store) startReplacement(id model.BlobID) {
	s.markUnreliable(id)
	s.startRepair(id, func() error {
		return s.runTransfer(s.lifetime, id, model.Blob{ID: id, Size: model.UnknownSize}, true)
	})
}

func (s *Store) startRepair(id model.BlobID, repair func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.repairing[id] {
		return
	}
	s.repairing[id] = true
	go func() {
		if err := repair(); err != nil {
			slog.Warn("repair blob", "blob", id, "error", err)
		}
		time.AfterFunc(repairInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.repairing, id)
		})
	}()
}

// checkReplaceable returns a *durable.VersionError if the stored file of id is of a later release.
func (s *Store) checkReplaceable(id model.BlobID) error {
	file, err := chunkfile.Open(s.getPath(id), nil)
	if err == nil {
		file.Release()
	} else if later, isLater := errors.AsType[*durable.VersionError](err); isLater {
		return later
	}
	return nil
}
