package actor

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"weak"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/worker/layer"
)

// extentReader is the odb.Pack.Data of a pack that is not inline.
type extentReader struct {
	*chunkcache.File
	extent model.Extent
}

// extentPackCache lets versions and layers share an open pack for as long as one of them
// is reachable. The garbage collector closes it afterwards.
type extentPackCache struct {
	packs sync.Map // model.ExtentID to weak.Pointer[odb.Pack]
}

func (c *extentPackCache) get(id model.ExtentID) *odb.Pack {
	if pointer, found := c.packs.Load(id); found {
		return pointer.(weak.Pointer[odb.Pack]).Value()
	}
	return nil
}

func (c *extentPackCache) add(id model.ExtentID, opened *odb.Pack) {
	pointer := weak.Make(opened)
	c.packs.Store(id, pointer)
	runtime.AddCleanup(opened, func(id model.ExtentID) { c.packs.CompareAndDelete(id, pointer) }, id)
}

func openInlinePack(stored *layer.Pack) (*odb.Pack, error) {
	index, err := pack.ParseIndex(stored.Index)
	if err != nil {
		return nil, fmt.Errorf("open pack %d of a repository database: %w", stored.Ordinal, err)
	}
	return odb.NewPack(index, pack.Bytes(stored.Data)), nil
}

func (h *Host) openPacks(ctx context.Context, stored []*layer.Pack) ([]*odb.Pack, error) {
	getWithoutIO := func(stored *layer.Pack) (opened *odb.Pack) {
		if !stored.IsInline() {
			opened = h.extentPacks.get(stored.DataExtent.ID)
		}
		if opened == nil && (stored.IsInline() || stored.IsRows()) {
			opened, _ = h.openPack(ctx, stored) // On a failure, the load runs and reports it.
		}
		return opened
	}
	return loadMissing(stored, getWithoutIO, func(stored *layer.Pack) (*odb.Pack, error) { return h.openPack(ctx, stored) })
}

// openPack opens stored, whose extents are final, and caches it by the id of its data extent.
func (h *Host) openPack(ctx context.Context, stored *layer.Pack) (*odb.Pack, error) {
	opened, err := h.openUncachedPack(ctx, stored)
	if err == nil && !stored.IsInline() {
		h.extentPacks.add(stored.DataExtent.ID, opened)
	}
	return opened, err
}

func (h *Host) openUncachedPack(ctx context.Context, stored *layer.Pack) (*odb.Pack, error) {
	if stored.IsInline() {
		return openInlinePack(stored)
	}
	index, err := h.openIndex(stored)
	if err != nil {
		return nil, fmt.Errorf("open the index of pack %s: %w", stored.DataExtent.ID, err)
	}
	file, err := h.extents.Open(ctx, *stored.DataExtent)
	if err != nil {
		return nil, fmt.Errorf("open pack %s: %w", stored.DataExtent.ID, err)
	}
	reader := &extentReader{File: file, extent: *stored.DataExtent}
	runtime.AddCleanup(reader, closeExtentFile, file)
	return odb.NewPack(index, reader), nil
}

func (h *Host) openIndex(stored *layer.Pack) (*pack.Index, error) {
	if stored.IndexExtent == nil {
		return pack.ParseIndex(stored.Index)
	}
	// The forks of a moving parent load many of its versions at once, and each mapping is verified whole.
	index, err, _ := h.indexFlight.Do(string(stored.IndexExtent.ID[:]), func() (any, error) { return h.mapIndex(*stored.IndexExtent) })
	return index.(*pack.Index), err
}

func (h *Host) mapIndex(extent model.Extent) (*pack.Index, error) {
	file, data, err := h.extents.OpenMapped(extent)
	if err != nil {
		return nil, err
	}
	file.GetMappedReads().RecordRead(data[:1]) // The header is in the first page.
	index, err := pack.ParseIndex(data)
	if err != nil {
		closeExtentFile(file)
		return nil, err
	}
	index.RecordReadsIn(file.GetMappedReads())
	runtime.AddCleanup(index, closeExtentFile, file)
	return index, nil
}

func closeExtentFile(file *chunkcache.File) { _ = file.Close() }
