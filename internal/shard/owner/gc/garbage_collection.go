package gc

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/metrics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxCollectionAttempts bounds the repetitions of a collection whose garbage a concurrent push has used.
	maxCollectionAttempts = 3
	housekeepingBatchSize = 16
	// maxInspectedPins bounds the rows that a collection reads with the catalog locked.
	maxInspectedPins = 20_000
)

// RunningCollection excludes other collections of its repository, and compactions of the packs that it reads.
type RunningCollection struct {
	// minOrdinal is nil until the collection has chosen its version.
	minOrdinal atomic.Pointer[int64]
	Finished   chan struct{}
	// ForkDeadline ends the wait of all forks, because the pin batches of a parent would otherwise each wait in turn.
	ForkDeadline time.Time
}

// startHousekeeping collects the garbage whose retention has ended, and reviews lineages.
func (s *shardState) startHousekeeping() {
	s.service.StartLeaderLoop(s.Shard, "housekeeping", &s.housekeepingSignal, func(l Leader) (time.Duration, error) {
		interval := min(max(l.Config.UnreachableRetention, kernel.RetryInterval), l.GetIdleInterval())
		if _, err := l.ReadClock(); err != nil { // A node that has just started has no estimate yet.
			return 0, err
		}
		maxMarkTime := max(l.ReadExpiryTime(), 0)
		var failure error
		for cursor := (catalog.HousekeepingTask{}); ; {
			tasks, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []catalog.HousekeepingTask {
				return c.ListHousekeepingTasks(cursor, maxMarkTime, housekeepingBatchSize)
			})
			if len(tasks) == 0 || l.HasTermEnded() {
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

func (l Leader) runHousekeepingTask(task catalog.HousekeepingTask) error {
	repository, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.Repository { return c.GetRepository(task.Repo) })
	switch {
	case err != nil:
	case task.MarkTime > 0 && repository != nil && repository.Phase == model.Live:
		if _, err = l.collectGarbage(l.Context, task.Repo, false, nil); err != nil { // The cause may be permanent.
			_, err = l.Propose(&catalog.Command{FinishCollection: &model.LayerID{Repo: task.Repo}})
			err = cmp.Or(err, l.markGarbage(task.Repo))
		}
	case task.MarkTime > 0 || repository != nil && repository.Phase == model.PendingFork: // A later round runs the task.
	default:
		if !catalog.IsReleased(repository) {
			err = l.ReviewLineage(repository)
		}
		if err == nil {
			_, err = l.Propose(&catalog.Command{FinishReview: &task})
		}
	}
	return err
}

// markGarbage makes sure that a collection of the repository follows the retention of unreachable objects.
func (l Leader) markGarbage(id model.RepoID) error {
	_, err := l.Propose(&catalog.Command{MarkGarbage: &id})
	return err
}

// ReadExpiryTime returns the latest time from which the retention of unreachable objects has certainly passed.
func (l Leader) ReadExpiryTime() int64 {
	return l.GetEarliestTime() - l.Config.UnreachableRetention.Milliseconds()
}

func (l Leader) serveCollection(ctx context.Context, call *shardapi.CollectCall) (*shardapi.CollectResponse, error) {
	repository, err := l.ReadRepository(ctx, &call.Target)
	if err != nil {
		return nil, err
	}
	charged := *call
	if err := l.Replica.ViewCatalog(func(c *catalog.Catalog) (err error) {
		charged.Target.Audit, err = l.ChargeChange(c, call.Target.Audit, repository.State.ID, kernel.CollectionChange)
		return err
	}); err != nil {
		return nil, err
	}
	getResult := func(c *catalog.Catalog) catalog.CollectionResult {
		return c.GetCollectionResult(call.Nonce)
	}
	before, err := replica.QueryCatalog(l.Replica, getResult) // It may expire during a long collection.
	if err != nil {
		return nil, err
	}
	removed, err := l.collectGarbage(ctx, repository.State.ID, call.IsImmediate, &charged)
	if err != nil {
		return nil, err
	}
	after, err := replica.QueryCatalog(l.Replica, getResult) // An earlier call may have been running.
	if err != nil {
		return nil, err
	}
	collected, err := l.Replica.GetLiveRepository(repository.State.ID)
	if err != nil {
		return nil, err
	}
	if call.IsImmediate && !collected.State.Collected.IsZero() {
		l.Config.Chunks.RequestEarlyExpiry()
	}
	response := &shardapi.CollectResponse{
		RemovedObjectCount: max(before.ObjectCount+removed.RemovedObjectCount, after.ObjectCount), RemovedBytes: max(before.Bytes+removed.RemovedBytes, after.Bytes),
		SizeBytes: collected.SizeBytes,
	}
	return response, l.service.fork.Bind(l.Leader).FindRetainingForks(ctx, collected, response)
}

// collectGarbage removes the unreachable objects of a repository: with isImmediate all of them, and
// otherwise those whose retention has ended. ctx only bounds the wait for another collection.
// requester is nil for housekeeping.
func (l Leader) collectGarbage(ctx context.Context, id model.RepoID, isImmediate bool, requester *shardapi.CollectCall) (removed *actorapi.StageResponse, err error) {
	running := &RunningCollection{Finished: make(chan struct{}), ForkDeadline: time.Now().Add(MaxCollectionWait)}
	for {
		other, isBusy := l.State.Collections.LoadOrStore(id, running)
		if !isBusy {
			break
		}
		select {
		case <-other.(*RunningCollection).Finished:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer close(running.Finished)
	defer l.State.Collections.Delete(id)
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
func (l Leader) attemptCollection(id model.RepoID, isImmediate bool, requester *shardapi.CollectCall, running *RunningCollection) (*actorapi.StageResponse, error) {
	running.minOrdinal.Store(nil)
	<-l.StartCompaction(id, MinorCompaction) // These only wait for the compactions that are running.
	<-l.StartCompaction(id, majorCompaction)
	var collection *actorapi.CollectionRequest
	var needsMark bool
	var repository *model.Repository
	removed, err := l.rewritePacks(id, true, l.chooseCollectionWatermark(), requester, func(current *model.Repository, request *actorapi.StageRequest) (err error) {
		repository = current
		ancestors, describeError := l.service.fork.Bind(l.Leader).DescribeAncestors(l.Context, repository) // One that gives no answer counts as shared.
		if collection, err = l.NewCollectionRequest(repository, ancestors, isImmediate); err != nil {
			return err
		}
		request.Collection = collection
		if !isImmediate && !collection.HasExpiredMark {
			l.SetInheritedRetention(l.Context, request, repository, ancestors, l.ReadExpiryTime())
		}
		// Deleted ancestors may have garbage that this collection does not remove.
		needsMark = describeError != nil || len(collection.DependentCounts) > 0 && !isImmediate && !collection.HasExpiredMark
		next, err := kernel.CallActor(l.Context, l.Leader, id, actorapi.GetNextOrdinal, request)
		if err == nil {
			running.minOrdinal.Store(&next.Ordinal)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	current, err := l.Replica.GetLiveRepository(id)
	if err != nil || len(removed.PendingPack) > 0 && current.State.Collected.End <= repository.State.Seq {
		return nil, err
	}
	if (collection.MarkSeq > 0 || collection.HasExpiredMark) && current.GarbageMark != nil {
		_, err = l.Propose(&catalog.Command{FinishCollection: &model.LayerID{Repo: id, Seq: collection.MarkSeq}})
	}
	if (needsMark || removed.DefersGarbage) && err == nil {
		err = l.markGarbage(id)
	}
	if err != nil && len(removed.PendingPack) > 0 {
		return nil, status.Errorf(status.OutcomeUnknown, "the collection was committed, but its garbage mark may not be cleared: %v", err)
	}
	return removed, err
}

func (l Leader) NewCollectionRequest(repository *model.Repository, ancestors fork.AncestorStates, isImmediate bool) (request *actorapi.CollectionRequest, err error) {
	request = &actorapi.CollectionRequest{IsImmediate: isImmediate, DependentCounts: ancestors.CountDependents(repository), Time: l.GetEarliestTime()}
	mark := repository.GarbageMark
	if isImmediate {
		request.MarkSeq = repository.State.Seq
	} else if mark != nil && mark.Time <= l.ReadExpiryTime() {
		request.MarkSeq, request.HasExpiredMark = mark.Seq, true
	}
	if repository.Origin != nil {
		request.RestoredSeq = repository.Origin.Restored.Seq
	}
	request.PinnedSeqs, err = l.Replica.ListPinnedSeqs(repository.State.ID)
	if err == nil && len(request.PinnedSeqs) > 0 && len(repository.State.Lineage.Ancestors) > 0 {
		var lineages map[uint64]*model.Lineage
		lineages, err = replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) map[uint64]*model.Lineage {
			return c.GetPinnedLineages(repository.State.ID, maxInspectedPins)
		})
		for _, seq := range slices.Sorted(maps.Keys(lineages)) {
			request.PinnedVersions = append(request.PinnedVersions, actorapi.PinnedVersion{Seq: seq, Lineage: lineages[seq]})
		}
	}
	return request, err
}

// ReviewLineage releases the deleted ancestors of repository that it needs little or nothing of.
// If it is deleted, its forks do the same.
func (l Leader) ReviewLineage(repository *model.Repository) error {
	id := repository.State.ID
	if err := l.retireUnpinnedPacks(id); err != nil {
		return err
	}
	ancestors, err := l.service.fork.Bind(l.Leader).DescribeAncestors(l.Context, repository)
	if err == nil && (ancestors.HasDeletedAncestor() || repository.Phase == model.Deleted && len(ancestors) > 0) {
		err = l.service.fork.Bind(l.Leader).ReleaseAncestors(id, ancestors)
	}
	if err != nil {
		return err
	}
	if repository.Phase == model.Live && len(ancestors.CountDependents(repository)) > 0 {
		if _, err := l.collectGarbage(l.Context, id, false, nil); err != nil {
			return l.markGarbage(id) // The failure has been logged. It may be permanent, so the next attempt follows the retention.
		}
	}
	if repository.Phase != model.Deleted {
		return nil
	}
	state, err := l.service.fork.Bind(l.Leader).DescribeAncestor(l.Context, &fork.PinCall{Key: catalog.PinKey{Parent: id}})
	if len(state.Forks) > catalog.MaxReviewedForks {
		return err
	}
	for _, forkID := range state.Forks {
		if err == nil && (catalog.PinKey{Fork: forkID}).GetKind() == catalog.ForkReference {
			_, err = router.Call(l.Context, l.Router, fork.RequestReviewMethod, &fork.CheckForkCall{Fork: forkID})
		}
	}
	return err
}

var garbageCollectionCounter = metrics.NewResultCounter("gitfleet_shard_garbage_collections_total", "Collections of the unreachable objects of a repository.")
