package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/wait"
)

// The catalog's events keep a replica's files equal to the published extents and those of open stages. A scan
// compares them all after a checkpoint was loaded, and later only as a paced repair.
const (
	// extentSyncDelay lets the copies that the leader has started finish first.
	extentSyncDelay    = 100 * time.Millisecond
	extentScanInterval = 5 * time.Minute
	extentPageSize     = 256
	extentPagePause    = 50 * time.Millisecond
)

// OnExtentChange implements catalog.Observer.
func (r *Replica) OnExtentChange(extent catalog.PublishedExtent) {
	r.extents.recordChange(extent)
	r.extentSignal.Notify()
}

// OnExtentDrop implements catalog.Observer.
func (r *Replica) OnExtentDrop(key catalog.ExtentKey) {
	r.extents.removeExtent(key.Extent)
	r.config.Extents.Retire(key.Extent)
}

// OnStageClose implements catalog.Observer.
func (r *Replica) OnStageClose(index, nonce uint64, published []model.Extent) {
	for ordinal := range uint64(model.StageExtentCount) {
		id := model.UploadID{Shard: r.id, Index: index, Nonce: nonce}.NewExtentID(ordinal)
		if !slices.ContainsFunc(published, func(extent model.Extent) bool { return extent.ID == id }) {
			r.config.Extents.Retire(id)
		}
	}
}

// retireIfGarbage follows a copy, which cancels a retirement.
func (r *Replica) retireIfGarbage(key catalog.ExtentKey) (isGarbage bool) {
	if isGarbage, _ = QueryCatalog(r, func(c *catalog.Catalog) bool { return c.IsGarbage(key) }); isGarbage {
		r.config.Extents.Retire(key.Extent)
	}
	return isGarbage
}

// TaskBackoff spaces the failed rounds of a background task that calls other nodes.
var TaskBackoff = wait.Backoff{Initial: retryInterval / 2, Max: 4 * retryInterval}

func (r *Replica) startExtentSync() {
	reporter, backoff := r.NewTaskReporter("extent_sync"), TaskBackoff
	r.AddTask(&r.extentSignal, extentSyncDelay, func() time.Duration {
		err := r.syncExtents()
		if reporter.ReportResult(err); err != nil {
			backoff.Wait(r.ctx)
			return 0
		}
		backoff.Reset()
		return wait.Never
	})
}

// syncExtents copies the unchecked extents that are missing.
func (r *Replica) syncExtents() (failure error) {
	for _, published := range r.extents.listUnchecked() {
		extent := published.Extent
		var err error
		r.config.Extents.VerifySize(extent) // The first scan precedes the replay of the log.
		if !r.config.Extents.Has(extent.ID) && !r.retireIfGarbage(published.Key) {
			if err = r.config.Disk.CheckFreeBytes(diskspace.MinForWrites + extent.Size); err == nil {
				err = r.config.Extents.PullLimited(r.ctx, extent.ID, extent)
			}
		}
		if r.retireIfGarbage(published.Key) {
			err = nil
		}
		r.extents.recordCopyResult(extent.ID, err)
		failure = cmp.Or(failure, err)
	}
	return failure
}

func (r *Replica) startExtentScans() {
	reporter := r.NewTaskReporter("extent_scan")
	r.AddTask(&r.scanSignal, 0, func() time.Duration {
		err := r.scanExtents()
		if reporter.ReportResult(err); err != nil {
			return retryInterval
		}
		return extentScanInterval
	})
}

// scanExtents marks the missing extents as unchecked, retires the files that are garbage, and replaces those of a wrong size.
func (r *Replica) scanExtents() error {
	var scanned *catalog.Catalog
	var openStages map[uint64]uint64
	var appliedIndex uint64
	err := r.ViewCatalog(func(c *catalog.Catalog) error {
		scanned, openStages, appliedIndex = c, c.ListStages(), c.GetAppliedIndex()
		return nil
	})
	stored, listErr := r.config.Extents.List(r.id)
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	// unpublished tells whether each file that the catalog has not listed yet is readable.
	unpublished := make(map[model.ExtentID]bool, len(stored))
	for _, id := range r.config.Extents.ListUnreliable(r.id) {
		unpublished[id] = false
	}
	for _, id := range stored {
		unpublished[id] = true
	}
	var present []model.Extent
	err = r.VisitExtents(func() bool { return r.extents.isScanned(scanned) }, func(extent catalog.PublishedExtent) {
		if !unpublished[extent.Extent.ID] || extent.IsLost {
			r.OnExtentChange(extent)
		} else {
			present = append(present, extent.Extent)
		}
		delete(unpublished, extent.Extent.ID)
	})
	if err != nil {
		return err
	}
	var unreached []model.ExtentID
	r.mutex.RLock()
	for id := range unpublished {
		// Only a stage that was closed before the first page can have left garbage, and SkipEffects can have published that since.
		if stage := id.UploadID().Index; stage <= appliedIndex && openStages[stage] == 0 && r.historyChangeIndex <= appliedIndex {
			r.config.Extents.Retire(id)
		} else if stage > appliedIndex {
			unreached = append(unreached, id)
		}
	}
	r.mutex.RUnlock()
	r.extents.mutex.Lock()
	r.extents.scanned = scanned
	r.extents.mutex.Unlock()
	r.retireDroppedExtents(unreached)
	for _, extent := range present { // This reads each inode, so the replica's completeness does not wait for it.
		if r.ctx.Err() == nil {
			r.config.Extents.VerifySize(extent)
		}
	}
	return nil
}

// VisitExtents calls visit, with the catalog locked, for each extent that stays published meanwhile.
// It releases the lock after each page, and then pauses if isPaced is not nil and returns true.
func (r *Replica) VisitExtents(isPaced func() bool, visit func(catalog.PublishedExtent)) error {
	for cursor := (catalog.ExtentKey{}); ; {
		count, err := QueryCatalog(r, func(c *catalog.Catalog) int {
			page := c.ListExtents(cursor, extentPageSize)
			for _, extent := range page {
				visit(extent)
				cursor = extent.Key
			}
			return len(page)
		})
		if count < extentPageSize {
			return err
		}
		if isPaced != nil && isPaced() {
			wait.Sleep(r.ctx, extentPagePause)
		}
	}
}
