package filestore

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/storage/durable"
)

// repairInterval separates the repairs of one extent. Without it, replicas that all have a
// damaged chunk would trigger each other's repair in a loop.
const repairInterval = 5 * time.Second

// startVerification verifies every chunk of an extent in the background and repairs the damaged ones.
func (s *Store) startVerification(id model.ExtentID) {
	s.startRepair(id, func() error {
		_, err := s.verifyExtent(s.lifetime, id)
		return err
	})
}

func (s *Store) verifyExtent(ctx context.Context, id model.ExtentID) (Progress, error) {
	file, err := s.Acquire(id)
	if err != nil {
		return Progress{}, err
	}
	defer file.Release()
	progress := Progress{Paths: []string{file.Path()}, Inode: file.Inode(), Size: file.Size(), Complete: true}
	return progress, file.Repair(ctx, 0, chunkfile.CountChunks(file.Size()))
}

// VerifySize starts the replacement of a file that does not have extent.Size, which must be the published size.
// Nothing else tells a file without an id from that of another extent.
func (s *Store) VerifySize(extent model.Extent) {
	if info, err := os.Stat(s.getPath(extent.ID)); err != nil || chunkfile.MatchesFileSize(extent.Size, info.Size()) {
		return
	}
	file, err := chunkfile.Open(s.getPath(extent.ID), nil)
	if err != nil {
		return // The scrub or a read replaces an invalid file.
	}
	defer file.Release()
	if file.Size() != extent.Size {
		slog.Warn("extent file is damaged", "extent", extent.ID, "size", file.Size(), "expected_size", extent.Size)
		s.startReplacement(extent.ID, extent.Size)
	}
}

// startReplacement copies an extent whose file is invalid from another replica.
// The damaged file stays until the copy is durable, since it may be the last one.
func (s *Store) startReplacement(id model.ExtentID, size int64) {
	s.markUnreliable(id)
	s.startRepair(id, func() error {
		return s.runTransfer(s.lifetime, id, model.Extent{ID: id, Size: size}, true, diskspace.MinForHousekeeping)
	})
}

func (s *Store) startRepair(id model.ExtentID, repair func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.repairing[id] || s.lifetime.Err() != nil {
		return
	}
	s.repairing[id] = true
	s.background.Go(func() {
		if err := repair(); err != nil {
			slog.Warn("repair extent", "extent", id, "error", err)
		}
		time.AfterFunc(repairInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.repairing, id)
		})
	})
}

// checkReplaceable returns a *durable.VersionError if the stored file of id is of a later release.
func (s *Store) checkReplaceable(id model.ExtentID) error {
	file, err := chunkfile.Open(s.getPath(id), nil)
	if err == nil {
		file.Release()
	} else if later, isLater := errors.AsType[*durable.VersionError](err); isLater {
		return later
	}
	return nil
}
