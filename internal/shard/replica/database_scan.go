package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/worker/repodb"
)

const (
	databaseScanInterval = time.Hour
	databasePageSize     = 256
	// maxConcurrentDatabaseScans pages of a node are compared with its files at once.
	maxConcurrentDatabaseScans = 16
)

// databaseScanState is the result of the scans of the current catalog.
type databaseScanState struct {
	// isIncomplete is set until a scan has found or copied every database that some replica has.
	isIncomplete bool
	// isUnverified is set from the loading of a checkpoint until its scan ends or finds a fault.
	isUnverified    bool
	failedScanCount int
}

func (s databaseScanState) isCopying() bool {
	return s.isIncomplete && s.failedScanCount < stalledCopyCount
}

// getStoredLayerID returns the version that the database of repository must have reached. Seq is 0 if it needs none.
func getStoredLayerID(c *catalog.Catalog, repository *model.Repository) model.LayerID {
	if catalog.IsReleased(repository) {
		return model.LayerID{Repo: repository.State.ID}
	}
	return model.LayerID{Repo: repository.State.ID, Seq: c.GetLoggedEffects(repository).FirstSeq - 1}
}

func (r *Replica) startDatabaseScans() {
	reporter, backoff := r.NewTaskReporter("database_scan"), TaskBackoff
	r.AddTask(&r.databaseScanSignal, 0, func() time.Duration {
		err := r.scanDatabases()
		if reporter.ReportResult(err); err != nil {
			backoff.Wait(r.ctx)
			return 0
		}
		backoff.Reset()
		return databaseScanInterval
	})
}

// scanDatabases copies the databases that are missing, behind the catalog or in a dropped history, and has those without
// a record removed. It then erases the collected objects whose pins were removed by entries that a snapshot skipped.
func (r *Replica) scanDatabases() error {
	var historyChangeIndex uint64
	scanned, err := QueryCatalog(r, func(c *catalog.Catalog) *catalog.Catalog {
		historyChangeIndex = r.historyChangeIndex
		return c
	})
	if err != nil {
		return err
	}
	hasCollections, isUnlisted := false, map[model.RepoID]bool{}
	threads.BeginBlockingCall()
	for _, id := range repodb.ListShardRepositories(r.config.DataDirectory, r.id) {
		isUnlisted[id] = true
	}
	threads.EndBlockingCall()
	cursor := databaseCursor{isSelected: func(repository *model.Repository) bool {
		delete(isUnlisted, repository.State.ID)
		hasCollections = hasCollections || repository.State.Collected.End > 0
		return true
	}}
	for !cursor.isFinished {
		err = cmp.Or(err, r.scanDatabasePage(&cursor))
	}
	r.mutex.Lock()
	isCurrent := r.catalog == scanned && r.historyChangeIndex == historyChangeIndex
	if isCurrent && err == nil {
		r.databaseScan = databaseScanState{}
	} else if isCurrent {
		r.databaseScan = databaseScanState{isIncomplete: true, failedScanCount: r.databaseScan.failedScanCount + 1}
	}
	r.unlistedCandidates = slices.Collect(maps.Keys(isUnlisted))
	r.mutex.Unlock()
	if len(isUnlisted) > 0 {
		r.unlistedSignal.Notify()
	}
	if err == nil && !hasCollections {
		return nil
	}
	isCollected := func(repository *model.Repository) bool { return repository.State.Collected.End > 0 }
	return cmp.Or(err, r.visitDatabases(isCollected, func(ctx context.Context, stored model.LayerID) error {
		r.shrinkDatabase(ctx, stored)
		return nil
	}))
}

// PauseDatabaseScans leaves the disk and the CPUs to the start of the node until resume is called. It precedes OpenReplica.
func (s *Store) PauseDatabaseScans() (resume func()) {
	s.databaseScanSlots.TryAcquire(maxConcurrentDatabaseScans)
	return func() { s.databaseScanSlots.Release(maxConcurrentDatabaseScans) }
}

// scanDatabasePage reads the catalog and the files under a slot of the node, and releases that before it waits for peers.
func (r *Replica) scanDatabasePage(cursor *databaseCursor) error {
	if err := r.store.databaseScanSlots.Acquire(r.ctx, 1); err != nil {
		cursor.isFinished = true
		return err
	}
	page, err := r.readDatabasePage(cursor)
	if len(page) > 0 {
		failpoint.WaitIfHeld(failpoint.DatabaseScan)
	}
	page = slices.DeleteFunc(page, func(stored model.LayerID) bool {
		return waitForRepairCPU(r.ctx, databaseReadCost, 0) == nil &&
			threads.RunBlockingCall(func() error { return r.checkStoredDatabase(r.ctx, stored) }) == nil
	})
	r.store.databaseScanSlots.Release(1)
	if len(page) > 0 {
		r.mutex.Lock()
		r.databaseScan.isUnverified = false
		r.mutex.Unlock()
	}
	return cmp.Or(err, r.visitPage(page, r.copyDatabaseIfMissing))
}

// visitDatabases calls visit concurrently for each selected repository that may have a database, and returns the first error.
func (r *Replica) visitDatabases(isSelected func(*model.Repository) bool, visit func(context.Context, model.LayerID) error) (failure error) {
	for cursor := (databaseCursor{isSelected: isSelected}); !cursor.isFinished; {
		page, err := r.readDatabasePage(&cursor)
		failure = cmp.Or(failure, err, r.visitPage(page, visit))
	}
	return failure
}

func (r *Replica) visitPage(page []model.LayerID, visit func(context.Context, model.LayerID) error) error {
	var group errgroup.Group
	group.SetLimit(databaseCopyConcurrency)
	for _, stored := range page {
		threads.RequestAll()
		group.Go(func() error { return visit(r.ctx, stored) })
	}
	return group.Wait()
}

// databaseCursor is a position in a pass over the selected repositories. isSelected is called with the catalog locked.
type databaseCursor struct {
	isSelected func(*model.Repository) bool
	lastID     model.RepoID
	isFinished bool
}

func (r *Replica) readDatabasePage(cursor *databaseCursor) (page []model.LayerID, err error) {
	rowCount, err := QueryCatalog(r, func(c *catalog.Catalog) (rowCount int) {
		for repository := range c.ListByID(cursor.lastID) {
			mayHaveDroppedEffects := c.GetPinRebuild().Epoch > 0 && !catalog.IsReleased(repository)
			if stored := getStoredLayerID(c, repository); (stored.Seq > 0 || mayHaveDroppedEffects) && cursor.isSelected(repository) {
				page = append(page, stored)
			}
			cursor.lastID = repository.State.ID
			if rowCount++; rowCount == databasePageSize {
				break
			}
		}
		return rowCount
	})
	cursor.isFinished = rowCount < databasePageSize
	return page, err
}

func (r *Replica) checkStoredDatabase(ctx context.Context, stored model.LayerID) error {
	if stored.Seq > 0 {
		if err := repodb.CheckStoredSeq(r.config.DataDirectory, stored); err != nil {
			return err
		}
	}
	if isRecovered, err := QueryCatalog(r, func(c *catalog.Catalog) bool { return c.GetPinRebuild().Epoch > 0 }); !isRecovered {
		return err
	}
	if err := r.checkRecoveredHistory(ctx, stored.Repo); status.GetCode(err) != status.NotFound {
		return err
	}
	return nil
}

func (r *Replica) copyDatabaseIfMissing(ctx context.Context, stored model.LayerID) error {
	damage := r.checkStoredDatabase(ctx, stored)
	if status.GetCode(damage) != status.Corrupt {
		return damage
	}
	if err := r.config.Disk.CheckFreeBytes(diskspace.MinForWrites); err != nil {
		return err
	}
	err := r.repairDatabase(ctx, stored.Repo, damage)
	if errors.Is(err, errDatabaseLost) || status.GetCode(err) == status.NotFound {
		return nil // No replica has more of this repository, or it has been released.
	}
	if err != nil {
		return err
	}
	return r.checkStoredDatabase(ctx, stored) // The copy can also be ahead of the log.
}
