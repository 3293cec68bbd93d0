package filestore

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"gitfleet/internal/cluster/health"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	// A transfer fails after maxFailedRounds consecutive rounds over its sources without progress.
	maxFailedRounds = 3
	roundInterval   = 100 * time.Millisecond
)

// transfer is the state that the Pulls of one extent share. It exists until the extent is
// durable, or for transferRetention after the last Pull has failed.
type transfer struct {
	// copyLock is held by the Pull that is copying.
	copyLock *semaphore.Weighted
	// unlimitedCount is the number of callers that lift the repair rate limit.
	unlimitedCount atomic.Int32

	// Store.mutex guards the fields below. Only the holder of copyLock changes the last two.
	callerCount int
	lastUse     time.Time
	file        *chunkfile.Growing
	// attempt ends, with the failure as its cause, when the latest Pull stops copying.
	attempt context.Context
}

func (t *transfer) discardFile() {
	if t.file != nil {
		t.file.Close()
	}
}

// Pull returns once a verified copy of source is durable here as id. It reads from
// source.Node if that is set, and otherwise or after a failure from the replicas.
// Concurrent calls share one transfer, and a call resumes a recently failed one.
// It leaves diskspace.MinForExtents free. A failure has the code Unavailable, or Overloaded for a lack of space.
func (s *Store) Pull(ctx context.Context, id model.ExtentID, source model.Extent) error {
	return s.PullWithWatermark(ctx, id, source, diskspace.MinForExtents)
}

// PullWithWatermark is Pull that leaves minFreeBytes free.
func (s *Store) PullWithWatermark(ctx context.Context, id model.ExtentID, source model.Extent, minFreeBytes int64) error {
	s.CancelRetirement(id)
	return s.runTransfer(ctx, id, source, false, minFreeBytes)
}

// PullLimited is Pull under the rate limit of RepairLimiter, for a published extent.
func (s *Store) PullLimited(ctx context.Context, id model.ExtentID, source model.Extent) error {
	s.CancelRetirement(id)
	return s.runTransfer(ctx, id, source, true, diskspace.MinForWrites)
}

func (s *Store) runTransfer(ctx context.Context, id model.ExtentID, source model.Extent, limited bool, minFreeBytes int64) error {
	t := s.joinTransfer(id)
	if !limited {
		t.unlimitedCount.Add(1)
		defer t.unlimitedCount.Add(-1)
	}
	err := t.copyLock.Acquire(ctx, 1)
	if err == nil {
		if s.adoptBase(ctx, t, id, source.Size); !s.hasReadableCopy(id, source.Size) {
			err = s.runAttempt(ctx, t, id, source, minFreeBytes)
		}
		if err == nil {
			t.discardFile()
		}
		t.copyLock.Release(1)
	}
	s.leaveTransfer(id, t, err == nil)
	if err != nil {
		return newPullError(id, err)
	}
	return nil
}

func newPullError(id model.ExtentID, cause error) error {
	return ConvertPullError("pull extent "+id.String(), cause)
}

// ConvertPullError gives cause, which has failed action, the code Unavailable. A lack of space keeps the code Overloaded.
func ConvertPullError(action string, cause error) error {
	code := status.Unavailable
	if status.GetCode(cause) == status.Overloaded {
		code = status.Overloaded
	}
	return status.Errorf(code, "%s: %v", action, cause)
}

func (s *Store) joinTransfer(id model.ExtentID) *transfer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.transfers[id] == nil {
		s.transfers[id] = &transfer{copyLock: semaphore.NewWeighted(1)}
	}
	s.transfers[id].callerCount++
	return s.transfers[id]
}

func (s *Store) leaveTransfer(id model.ExtentID, t *transfer, succeeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.callerCount--
	t.lastUse = time.Now()
	if succeeded && t.callerCount == 0 {
		delete(s.transfers, id)
	}
}

func (s *Store) hasReadableCopy(id model.ExtentID, size int64) bool {
	if !s.Has(id) {
		return false
	}
	file, err := s.Acquire(id)
	if err != nil {
		return false
	}
	defer file.Release()
	return size == model.UnknownSize || size == file.Size()
}

func (s *Store) runAttempt(ctx context.Context, t *transfer, id model.ExtentID, source model.Extent, minFreeBytes int64) error {
	if err := s.checkReplaceable(id); err != nil {
		return err
	}
	var lastSender model.NodeID
	endAttempt, err := s.startAttempt(t)
	if err == nil {
		t.file.SetReserver(func(size int64) error { return s.ReserveExtentBytes(size, minFreeBytes) })
		lastSender, err = s.copyChunks(ctx, t, id, source)
	}
	if err == nil {
		failpoint.WaitForDelay(failpoint.PullInstallation)
		// An upload names the node that has its original. A repair copies whatever file a replica has.
		err = s.install(id, t.file.Path(), source.Node != 0 || s.equalsVerifiedFile(ctx, lastSender, id, t.file.Path()))
	}
	endAttempt(err)
	if err == nil || t.file == nil {
		return err
	}
	// An upload is not repeated under the same id, so its partial copy is of no use. Neither is one that cannot be appended to.
	if _, _, writeErr := t.file.GetProgress(); source.ID != id || writeErr != nil {
		t.file.Fail(err)
		t.file.Close()
	}
	return err
}

// startAttempt keeps the transfer's file if more chunks can be appended to it.
func (s *Store) startAttempt(t *transfer) (context.CancelCauseFunc, error) {
	file := t.file
	if file != nil {
		if _, complete, err := file.GetProgress(); complete || err != nil {
			file.Close()
			file = nil
		}
	}
	var err error
	if file == nil {
		file, err = chunkfile.NewGrowing(s.GetTemporaryDirectory(), chunkfile.DurableDirtyBytes)
	}
	attempt, endAttempt := context.WithCancelCause(context.Background())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.file, t.attempt = file, attempt
	close(s.transferStarted)
	s.transferStarted = make(chan struct{})
	return endAttempt, err
}

// listSources ends with the other replicas' copies of id, from which a slow replica
// finishes after the spool has been removed.
func (s *Store) listSources(id model.ExtentID, source model.Extent) []model.Extent {
	var sources []model.Extent
	if source.Node != 0 {
		sources = append(sources, source)
		source.ID = id
	}
	for _, node := range s.ListOtherReplicas(source.ID, 0) {
		source.Node = node
		sources = append(sources, source)
	}
	return sources
}

// copyChunks returns the node that sent the last chunk.
func (s *Store) copyChunks(ctx context.Context, t *transfer, id model.ExtentID, source model.Extent) (model.NodeID, error) {
	for failedRounds := 1; ; failedRounds++ {
		startSize, _, _ := t.file.GetProgress()
		var firstErr error
		for _, candidate := range s.listSources(id, source) {
			err := s.copyFromNode(ctx, t, candidate)
			if err == nil {
				return candidate.Node, nil
			}
			if _, _, writeErr := t.file.GetProgress(); writeErr != nil {
				return 0, writeErr
			}
			firstErr = cmp.Or(firstErr, err)
		}
		size, _, writeErr := t.file.GetProgress()
		if size > startSize {
			failedRounds = 0
		}
		if writeErr != nil || failedRounds == maxFailedRounds {
			return 0, cmp.Or(writeErr, firstErr, health.ErrNoSource)
		}
		if !wait.Sleep(ctx, roundInterval) {
			return 0, ctx.Err()
		}
	}
}

// copyFromNode appends the remaining chunks from source.Node. Under the rate limit it
// requests one chunk at a time, so that it does not occupy a buffer of the sender while it waits.
func (s *Store) copyFromNode(ctx context.Context, t *transfer, source model.Extent) error {
	for {
		offset, complete, err := t.file.GetProgress()
		if complete || err != nil {
			return err
		}
		request := chunkfile.Request{Extent: source, First: int(offset / chunkfile.ChunkBytes), Count: chunkfile.AllChunks}
		if t.unlimitedCount.Load() == 0 {
			request.Count = 1
			if err := s.repairLimiter.WaitN(ctx, estimateChunkBytes(source.Size, offset)); err != nil {
				return err
			}
		}
		size := offset
		err = request.Fetch(ctx, s.network, source.Node, chunksPath, func(chunk chunkfile.Chunk) error {
			size += int64(len(chunk.Data))
			return t.appendChunk(chunk, size, source.Size)
		})
		if err != nil {
			return err
		}
	}
}

func estimateChunkBytes(size, offset int64) int {
	if size < offset {
		return chunkfile.ChunkBytes
	}
	return int(min(size-offset, chunkfile.ChunkBytes))
}

// appendChunk writes a chunk that ends at the offset size.
func (t *transfer) appendChunk(chunk chunkfile.Chunk, size, expectedSize int64) error {
	if expectedSize != model.UnknownSize && (size > expectedSize || chunk.IsLast() && size < expectedSize) {
		err := fmt.Errorf("source has a chunk that ends at offset %d, expected size %d", size, expectedSize)
		t.file.Fail(err)
		return err
	}
	if _, err := t.file.Write(chunk.Data); err != nil || !chunk.IsLast() {
		return err
	}
	return t.file.Finish()
}
