package replica

import (
	"maps"
	"slices"
	"sync"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// pendingExtents is a replica's work on its files. Its mutex is acquired after the replica's.
type pendingExtents struct {
	mutex sync.Mutex
	// unchecked has the published extents that may be missing here, and lost those that are marked as lost.
	unchecked map[model.ExtentID]uncheckedExtent
	lost      map[model.ExtentID]catalog.PublishedExtent
	// scanned is the catalog for which unchecked and lost are complete.
	scanned *catalog.Catalog
}

type uncheckedExtent struct {
	catalog.PublishedExtent
	failedCopyCount int
}

func (p *pendingExtents) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unchecked = map[model.ExtentID]uncheckedExtent{}
	p.lost = map[model.ExtentID]catalog.PublishedExtent{}
	p.scanned = nil
}

func (p *pendingExtents) recordChange(extent catalog.PublishedExtent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if id := extent.Extent.ID; extent.IsLost {
		delete(p.unchecked, id)
		p.lost[id] = extent
	} else {
		delete(p.lost, id)
		p.unchecked[id] = uncheckedExtent{extent, p.unchecked[id].failedCopyCount}
	}
}

// recordCopyResult ends the check of an extent, unless err is set.
func (p *pendingExtents) recordCopyResult(id model.ExtentID, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if extent, found := p.unchecked[id]; found && err != nil {
		extent.failedCopyCount++
		p.unchecked[id] = extent
	} else {
		delete(p.unchecked, id)
	}
}

func (p *pendingExtents) removeExtent(id model.ExtentID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.unchecked, id)
	delete(p.lost, id)
}

func (p *pendingExtents) listUnchecked() []uncheckedExtent {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.unchecked))
}

func (p *pendingExtents) listLost() []catalog.PublishedExtent {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Values(p.lost))
}

func (p *pendingExtents) isScanned(c *catalog.Catalog) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.scanned == c
}
