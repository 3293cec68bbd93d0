package filestore

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/status"
)

// pullStartTimeout bounds the wait for a Pull that has not been called yet.
const pullStartTimeout = 30 * time.Second

// Progress describes the verified prefix of an extent.
type Progress struct {
	// Paths lists where the file is, in the order in which it is renamed.
	Paths    []string
	Inode    uint64
	Size     int64
	Complete bool
}

// WaitForBytes blocks until Pull has written more than offset bytes of an extent, or all of
// it. A complete extent is not durable until Pull has returned.
func (s *Store) WaitForBytes(ctx context.Context, id model.ExtentID, offset int64) (Progress, error) {
	for expired := time.After(pullStartTimeout); ; {
		var latest transfer
		s.mutex.Lock()
		if t := s.transfers[id]; t != nil {
			latest.file, latest.attempt = t.file, t.attempt
		}
		started := s.transferStarted
		s.mutex.Unlock()
		if s.Has(id) {
			return s.verifyExtent(ctx, id)
		}
		if latest.attempt != nil {
			return s.waitForAttempt(ctx, latest.attempt, id, latest.file, offset)
		}
		if s.isRetired(id) { // A new leader has discarded the stage, and no Pull will follow.
			return Progress{}, status.Errorf(status.Unavailable, "extent %s was retired before it was read", id)
		}
		select {
		case <-started:
		case <-ctx.Done():
			return Progress{}, newPullError(id, ctx.Err())
		case <-expired:
			return Progress{}, status.Errorf(status.Unavailable, "no pull of extent %s started within %v", id, pullStartTimeout)
		}
	}
}

// WaitForInstallation blocks until a Pull that has started has ended, and fails unless the extent is then installed.
func (s *Store) WaitForInstallation(ctx context.Context, id model.ExtentID) error {
	var attempt context.Context
	s.mutex.Lock()
	if t := s.transfers[id]; t != nil {
		attempt = t.attempt
	}
	s.mutex.Unlock()
	if attempt != nil {
		select {
		case <-attempt.Done():
		case <-ctx.Done():
			return newPullError(id, ctx.Err())
		}
	}
	if !s.Has(id) {
		return status.Errorf(status.Unavailable, "the pull of extent %s failed, or the extent was retired", id)
	}
	return nil
}

func (s *Store) waitForAttempt(ctx, attempt context.Context, id model.ExtentID, file *chunkfile.Growing, offset int64) (Progress, error) {
	if file == nil {
		<-attempt.Done()
		return Progress{}, newPullError(id, context.Cause(attempt))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stop := context.AfterFunc(attempt, func() { cancel(context.Cause(attempt)) })
	defer stop()
	size, complete, err := file.WaitForBytes(ctx, offset)
	if err != nil {
		return Progress{}, newPullError(id, err)
	}
	return Progress{Paths: []string{file.Path(), s.getPath(id)}, Inode: file.Inode(), Size: size, Complete: complete}, nil
}
