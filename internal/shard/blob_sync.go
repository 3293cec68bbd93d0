package shard

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/wait"
)

// The catalog's events keep a replica's files equal to the published and staged blobs. A scan
// compares them all after a checkpoint was loaded, and later only as a paced repair.
const (
	// blobSyncDelay lets the copies that the leader has started finish first.
	blobSyncDelay    = 100 * time.Millisecond
	blobScanInterval = 5 * time.Minute
	blobPageSize     = 256
	blobPagePause    = 50 * time.Millisecond
)

// pendingBlobs is a replica's work on its files. Its mutex is acquired after the replica's.
type pendingBlobs struct {
	mutex sync.Mutex
	// unchecked has the published blobs that may be missing here.
	unchecked map[model.BlobID]catalog.PublishedBlob
	// scanned is the catalog for which unchecked is complete.
	scanned *catalog.Catalog
}

func (p *pendingBlobs) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unchecked, p.scanned = map[model.BlobID]catalog.PublishedBlob{}, nil
}

func (p *pendingBlobs) listUnchecked() []catalog.PublishedBlob {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.unchecked))
}

func (p *pendingBlobs) isScanned(c *catalog.Catalog) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scanned == c
}

func (p *pendingBlobs) removeUnchecked(id model.BlobID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.unchecked, id)
}

// OnBlobChange implements catalog.Observer.
func (r *replica) OnBlobChange(blob catalog.PublishedBlob) {
	r.blobs.mutex.Lock()
	defer r.blobs.mutex.Unlock()
	r.blobs.unchecked[blob.Blob.ID] = blob
	r.blobSignal.Notify()
}

// OnBlobDrop implements catalog.Observer.
func (r *replica) OnBlobDrop(key catalog.BlobKey) {
	r.blobs.removeUnchecked(key.Blob)
	r.config.Blobs.Retire(key.Blob)
}

// OnStageClose implements catalog.Observer.
func (r *replica) OnStageClose(index, nonce uint64, published []model.Blob) {
	for ordinal := range uint64(model.StageBlobCount) {
		id := model.Stage{Shard: r.id, Index: index, Nonce: nonce}.NewBlobID(ordinal)
		if !slices.ContainsFunc(published, func(blob model.Blob) bool { return blob.ID == id }) {
			r.config.Blobs.Retire(id)
		}
	}
}

// retireIfGarbage follows a copy, which cancels a retirement.
func (r *replica) retireIfGarbage(key catalog.BlobKey) (isGarbage bool) {
	if isGarbage, _ = queryCatalog(r, func(c *catalog.Catalog) bool { return c.IsGarbage(key) }); isGarbage {
		r.config.Blobs.Retire(key.Blob)
	}
	return isGarbage
}

func (r *replica) runBlobSync() {
	for r.blobSignal.Wait(r.ctx) && wait.Sleep(r.ctx, blobSyncDelay) {
		if err := r.syncBlobs(); err != nil {
			slog.Debug("blob synchronization will be retried", "shard", r.id, "error", err)
			wait.Sleep(r.ctx, retryInterval)
			r.blobSignal.Notify()
		}
	}
}

// syncBlobs copies the unchecked blobs that are missing. It tries a lost one once for each scan.
func (r *replica) syncBlobs() (failures error) {
	for _, published := range r.blobs.listUnchecked() {
		blob := published.Blob
		var err error
		if !r.config.Blobs.Has(blob.ID) && !r.retireIfGarbage(published.Key) {
			if err = r.disk.checkFreeBytes(minFreeBytesForWrites + blob.Size); err == nil {
				err = r.config.Blobs.PullLimited(r.ctx, blob.ID, blob)
			}
		}
		if r.retireIfGarbage(published.Key) || err == nil || published.IsLost {
			r.blobs.removeUnchecked(blob.ID)
		} else {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (r *replica) runBlobScans() {
	for interval := blobScanInterval; r.scanSignal.WaitWithTimeout(r.ctx, interval); {
		interval = blobScanInterval
		if err := r.scanBlobs(); err != nil {
			slog.Debug("the scan of blobs will be retried", "shard", r.id, "error", err)
			interval = retryInterval
		}
	}
}

// scanBlobs marks the missing blobs as unchecked, and retires the files that are garbage.
func (r *replica) scanBlobs() error {
	var scanned *catalog.Catalog
	var openStages map[uint64]uint64
	var appliedIndex uint64
	err := r.viewCatalog(func(c *catalog.Catalog) error {
		scanned, openStages, appliedIndex = c, c.ListStages(), c.GetAppliedIndex()
		return nil
	})
	stored, listErr := r.config.Blobs.List(r.id)
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	// unpublished tells whether each file that the catalog has not listed yet is readable.
	unpublished := make(map[model.BlobID]bool, len(stored))
	for _, id := range r.config.Blobs.ListUnreliable(r.id) {
		unpublished[id] = false
	}
	for _, id := range stored {
		unpublished[id] = true
	}
	err = r.visitBlobs(func() bool { return r.blobs.isScanned(scanned) }, func(blob catalog.PublishedBlob) {
		if !unpublished[blob.Blob.ID] {
			r.OnBlobChange(blob)
		}
		delete(unpublished, blob.Blob.ID)
	})
	if err != nil {
		return err
	}
	for id := range unpublished {
		// Only a stage that was closed before the first page can have left garbage.
		if stage := id.Stage().Index; stage <= appliedIndex && openStages[stage] == 0 {
			r.config.Blobs.Retire(id)
		}
	}
	r.blobs.mutex.Lock()
	defer r.blobs.mutex.Unlock()
	r.blobs.scanned = scanned
	return nil
}

// visitBlobs calls visit, with the catalog locked, for each blob that stays published meanwhile.
// It releases the lock after each page, and then pauses if isPaced is not nil and returns true.
func (r *replica) visitBlobs(isPaced func() bool, visit func(catalog.PublishedBlob)) error {
	for cursor := (catalog.BlobKey{}); ; {
		count, err := queryCatalog(r, func(c *catalog.Catalog) int {
			page := c.ListBlobs(cursor, blobPageSize)
			for _, blob := range page {
				visit(blob)
				cursor = blob.Key
			}
			return len(page)
		})
		if count < blobPageSize {
			return err
		}
		if isPaced != nil && isPaced() {
			wait.Sleep(r.ctx, blobPagePause)
		}
	}
}

// holdsBlobs reports whether this replica has every blob that is published at appliedIndex and not lost.
func (r *replica) holdsBlobs() (appliedIndex uint64, isComplete bool, err error) {
	var unchecked []catalog.PublishedBlob
	damaged := map[model.BlobID]bool{}
	err = r.viewCatalog(func(c *catalog.Catalog) error {
		appliedIndex, isComplete, unchecked = c.GetAppliedIndex(), r.blobs.isScanned(c), r.blobs.listUnchecked()
		for _, id := range r.config.Blobs.ListUnreliable(r.id) {
			if c.IsStageClosed(id.Stage().Index) {
				damaged[id] = true
			}
		}
		return nil
	})
	isMissing := func(blob catalog.PublishedBlob) bool { return !blob.IsLost && !r.config.Blobs.Has(blob.Blob.ID) }
	isComplete = isComplete && !slices.ContainsFunc(unchecked, isMissing)
	if err == nil && isComplete && len(damaged) > 0 {
		err = r.visitBlobs(nil, func(blob catalog.PublishedBlob) { isComplete = isComplete && (blob.IsLost || !damaged[blob.Blob.ID]) })
	}
	return appliedIndex, isComplete, err
}
