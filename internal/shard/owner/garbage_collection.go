package owner

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxCollectionAttempts bounds the repetitions of a collection whose garbage a concurrent push has used.
	maxCollectionAttempts = 3
	housekeepingBatchSize = 16
)

// runningCollection excludes other collections of its repository, and compactions of the packs that it reads.
type runningCollection struct {
	// minOrdinal is nil until the collection has chosen its version.
	minOrdinal atomic.Pointer[int64]
	finished   chan struct{}
	// forkDeadline ends the wait of all forks, because the pin batches of a parent would otherwise each wait in turn.
	forkDeadline time.Time
}

// runHousekeeping collects the garbage whose retention has ended, and reviews lineages.
func (s *shard) runHousekeeping() {
	s.runLeaderLoop("housekeeping", s.observer.housekeepingSignal, func(l leader) (time.Duration, error) {
		interval := min(max(l.service.config.UnreachableRetention, retryInterval), maintenanceInterval)
		if _, err := l.readClock(); err != nil { // A node that has just started has no estimate yet.
			return 0, err
		}
		maxMarkTime := max(l.readExpiryTime(), 0)
		var failure error
		for cursor := (catalog.HousekeepingTask{}); ; {
			tasks, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) []catalog.HousekeepingTask {
				return c.ListHousekeepingTasks(cursor, maxMarkTime, housekeepingBatchSize)
			})
			if len(tasks) == 0 || l.hasTermEnded() {
				return interval, cmp.Or(failure, err)
			}
			var group errgroup.Group
			for _, task := range tasks {
				group.Go(func() error { return l.runHousekeepingTask(task) })
			}
			failure, cursor = cmp.Or(failure, group.Wait()), tasks[len(tasks)-1]
		}
	})
}

func (l leader) runHousekeepingTask(task catalog.HousekeepingTask) error {
	repository, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(task.Repo) })
	switch {
	case err != nil:
	case task.MarkTime > 0 && repository != nil && repository.Phase == model.Live:
		if _, err = l.collectGarbage(l.ctx, task.Repo, false, nil); err != nil { // The cause may be permanent.
			_, err = l.propose(&catalog.Command{FinishCollection: &model.LayerID{Repo: task.Repo}})
			err = cmp.Or(err, l.markGarbage(task.Repo))
		}
	case task.MarkTime > 0 || repository != nil && repository.Phase == model.PendingFork: // A later round runs the task.
	default:
		if !catalog.IsReleased(repository) {
			err = l.reviewLineage(repository)
		}
		if err == nil {
			_, err = l.propose(&catalog.Command{FinishReview: &task})
		}
	}
	return err
}

// markGarbage makes sure that a collection of the repository follows the retention of unreachable objects.
func (l leader) markGarbage(id model.RepoID) error {
	_, err := l.propose(&catalog.Command{MarkGarbage: &id})
	return err
}

// readExpiryTime returns the latest time from which the retention of unreachable objects has certainly passed.
func (l leader) readExpiryTime() int64 {
	return l.getEarliestTime() - l.service.config.UnreachableRetention.Milliseconds()
}

func (l leader) serveCollection(ctx context.Context, call *shardapi.CollectCall) (*shardapi.CollectResponse, error) {
	repository, err := l.readRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	getResult := func(c *catalog.Catalog) catalog.CollectionResult {
		return c.GetCollectionResult(call.Nonce)
	}
	before, err := replica.QueryCatalog(l.replica, getResult) // It may expire during a long collection.
	if err != nil {
		return nil, err
	}
	removed, err := l.collectGarbage(ctx, repository.State.ID, call.IsImmediate, call)
	if err != nil {
		return nil, err
	}
	after, err := replica.QueryCatalog(l.replica, getResult) // An earlier call may have been running.
	if err != nil {
		return nil, err
	}
	collected, err := l.replica.GetLiveRepository(repository.State.ID)
	if err != nil {
		return nil, err
	}
	if call.IsImmediate && !collected.State.Collected.IsZero() {
		l.service.config.Chunks.RequestEarlyExpiry()
	}
	response := &shardapi.CollectResponse{
		RemovedObjectCount: max(before.ObjectCount+removed.RemovedObjectCount, after.ObjectCount), RemovedBytes: max(before.Bytes+removed.RemovedBytes, after.Bytes),
		SizeBytes: collected.SizeBytes,
	}
	return response, l.findRetainingForks(ctx, collected, response)
}

// collectGarbage removes the unreachable objects of a repository: with isImmediate all of them, and
// otherwise those whose retention has ended. ctx only bounds the wait for another collection.
// requester is nil for housekeeping.
func (l leader) collectGarbage(ctx context.Context, id model.RepoID, isImmediate bool, requester *shardapi.CollectCall) (removed *actorapi.StageResponse, err error) {
	running := &runningCollection{finished: make(chan struct{}), forkDeadline: time.Now().Add(maxCollectionWait)}
	for {
		other, isBusy := l.shard.collections.LoadOrStore(id, running)
		if !isBusy {
			break
		}
		select {
		case <-other.(*runningCollection).finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer close(running.finished)
	defer l.shard.collections.Delete(id)
	for attempt := 0; removed == nil && err == nil && attempt < maxCollectionAttempts; attempt++ {
		removed, err = l.attemptCollection(id, isImmediate, requester, running)
	}
	if removed == nil && err == nil {
		err = status.Errorf(status.Unavailable, "pushes made unreachable objects reachable again during %d collections", maxCollectionAttempts)
	}
	garbageCollectionCounter.RecordResult(err)
	if err != nil && status.GetCode(err) != status.NotFound {
		slog.Warn("garbage collection failed", "repository_id", id, "error", err)
	}
	return removed, err
}

// attemptCollection returns nil if the result was outdated when it was to be committed.
func (l leader) attemptCollection(id model.RepoID, isImmediate bool, requester *shardapi.CollectCall, running *runningCollection) (*actorapi.StageResponse, error) {
	running.minOrdinal.Store(nil)
	<-l.startCompaction(id, minorCompaction) // These only wait for the compactions that are running.
	<-l.startCompaction(id, majorCompaction)
	var collection *actorapi.CollectionRequest
	var needsMark bool
	var repository *model.Repository
	removed, err := l.rewritePacks(id, true, requester, func(current *model.Repository, request *actorapi.StageRequest) (err error) {
		repository = current
		ancestors, describeError := l.describeAncestors(l.ctx, repository) // One that gives no answer counts as shared.
		if collection, err = l.newCollectionRequest(repository, ancestors, isImmediate); err != nil {
			return err
		}
		request.Collection = collection
		if !isImmediate && !collection.HasExpiredMark {
			l.setInheritedRetention(l.ctx, request, repository, ancestors, l.readExpiryTime())
		}
		// Deleted ancestors may have garbage that this collection does not remove.
		needsMark = describeError != nil || len(collection.DependentCounts) > 0 && !isImmediate && !collection.HasExpiredMark
		next, err := callActor(l.ctx, l, id, actorapi.GetNextOrdinal, request)
		if err == nil {
			running.minOrdinal.Store(&next.Ordinal)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	current, err := l.replica.GetLiveRepository(id)
	if err != nil || len(removed.PendingPack) > 0 && current.State.Collected.End <= repository.State.Seq {
		return nil, err
	}
	if (collection.MarkSeq > 0 || collection.HasExpiredMark) && current.GarbageMark != nil {
		_, err = l.propose(&catalog.Command{FinishCollection: &model.LayerID{Repo: id, Seq: collection.MarkSeq}})
	}
	if needsMark && err == nil {
		err = l.markGarbage(id)
	}
	if err != nil && len(removed.PendingPack) > 0 {
		return nil, status.Errorf(status.OutcomeUnknown, "the collection was committed, but its garbage mark may not be cleared: %v", err)
	}
	return removed, err
}

func (l leader) newCollectionRequest(repository *model.Repository, ancestors ancestorStates, isImmediate bool) (request *actorapi.CollectionRequest, err error) {
	request = &actorapi.CollectionRequest{IsImmediate: isImmediate, DependentCounts: ancestors.countDependents(repository)}
	mark := repository.GarbageMark
	if isImmediate {
		request.MarkSeq = repository.State.Seq
	} else if mark != nil && mark.Time <= l.readExpiryTime() {
		request.MarkSeq, request.HasExpiredMark = mark.Seq, true
	}
	if repository.Origin != nil {
		request.RestoredSeq = repository.Origin.Restored.Seq
	}
	request.PinnedSeqs, err = l.replica.ListPinnedSeqs(repository.State.ID)
	return request, err
}
