package lfsstore

import (
	"io"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
)

// ExtentReader is the odb.Pack.Data of a pack that is not in memory.
type ExtentReader interface{ GetExtent() model.Extent }

// NewPlan returns the segments that have the content of found.
func NewPlan(store *odb.Store, found Object) *model.Plan {
	plan := new(model.Plan)
	for _, part := range found.Parts {
		entry := store.GetEntry(part)
		offset := entry.Offset + int64(entry.HeaderLength)
		switch data := store.ListPacks()[part.Pack].Data.(type) {
		case pack.Bytes:
			plan.Segments = append(plan.Segments, model.Segment{Inline: data[offset:][:entry.Size]})
		case ExtentReader:
			if extent := data.GetExtent(); len(plan.Extents) == 0 || plan.Extents[len(plan.Extents)-1] != extent {
				plan.Extents = append(plan.Extents, extent)
			}
			plan.Segments = append(plan.Segments, model.Segment{ExtentIndex: len(plan.Extents) - 1, Offset: offset, Length: entry.Size})
		}
	}
	return plan
}

// NewReader returns the content of found.
func NewReader(store *odb.Store, found Object) io.Reader { return NewReaderFrom(store, found, 0) }

// NewReaderFrom returns the content of found from offset.
func NewReaderFrom(store *odb.Store, found Object, offset int64) io.Reader {
	var parts []io.Reader
	for _, part := range found.Parts {
		entry := store.GetEntry(part)
		skippedBytes := min(offset, entry.Size)
		offset -= skippedBytes
		parts = append(parts, io.NewSectionReader(store.ListPacks()[part.Pack].Data, entry.Offset+int64(entry.HeaderLength)+skippedBytes, entry.Size-skippedBytes))
	}
	return io.MultiReader(parts...)
}
