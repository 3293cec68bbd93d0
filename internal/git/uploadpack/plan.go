package uploadpack

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// responseLimits bounds a plan that crosses the network once.
var responseLimits = planLimits{inlineBytes: 1 << 20, segmentCount: 1024}

// buildPlan writes each selected object once: from derived where possible, then in storage order.
func (e *exchange) buildPlan(derived *derivedEntries) (*model.Plan, error) {
	writer := &entryWriter{
		segmentWriter:      segmentWriter{walker: e.walker, packs: e.Store.ListPacks(), limits: responseLimits, createSpool: e.environment.CreateBlob},
		store:              e.Store,
		selection:          &e.selection,
		rebuiltEntries:     e.RebuiltEntries,
		allowsThin:         e.allowsThinPack(),
		allowsOffsetDeltas: e.request.OffsetDelta,
	}
	defer writer.discardSpool()
	remaining := &e.selection.Objects
	if derived != nil {
		written, err := e.addDerivedEntries(writer, derived)
		if err != nil {
			return nil, err
		}
		remaining = &revwalk.Set{}
		remaining.AddAll(&e.selection.Objects)
		remaining.RemoveAll(written)
	}
	for location := range remaining.All() {
		if err := writer.addEntry(location); err != nil {
			return nil, err
		}
	}
	spool, err := writer.finishSegments()
	if err != nil {
		return nil, err
	}
	return e.resolveSources(writer.segments, spool, derived), nil
}

// allowsThinPack is false for a partial clone. Given a thin pack, such a client fetches by id
// every REF_DELTA base that it lacks, even one in that pack, with everything that the base reaches.
func (e *exchange) allowsThinPack() bool {
	return e.request.ThinPack && len(e.commits.Exclude) > 0 && e.request.Filter.Kind == protocol.NoFilter
}

// resolveSources replaces the sources of segments with indexes into the plan's blobs.
func (e *exchange) resolveSources(segments []model.Segment, spool model.Blob, derived *derivedEntries) *model.Plan {
	plan := &model.Plan{Format: e.request.Format, ObjectCount: uint32(e.selection.Objects.Len()), Segments: segments}
	for index := range segments {
		segment, blob := &segments[index], spool
		switch {
		case segment.Inline != nil:
			continue
		case segment.BlobIndex == derivedSource:
			blob = derived.Spool
		case segment.BlobIndex != spoolSource:
			blob = e.environment.GetPackBlob(e.Store.ListPacks()[segment.BlobIndex])
		}
		if segment.BlobIndex = slices.Index(plan.Blobs, blob); segment.BlobIndex < 0 {
			segment.BlobIndex, plan.Blobs = len(plan.Blobs), append(plan.Blobs, blob)
		}
	}
	return plan
}

// addDerivedEntries writes the entries of derived that the selection can use, and returns their objects.
func (e *exchange) addDerivedEntries(writer *entryWriter, derived *derivedEntries) (*revwalk.Set, error) {
	cursor := segmentCursor{segments: derived.Segments}
	if derived.isWhollySelected {
		return &derived.objects, cursor.copyRange(&writer.segmentWriter, 0, derived.Size)
	}
	written := &revwalk.Set{}
	if !derived.HasEntryLengths {
		return written, nil
	}
	spool, err := e.environment.OpenBlob(derived.Spool)
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	lengths := bufio.NewReaderSize(io.NewSectionReader(spool, derived.EntryLengthsOffset, derived.Spool.Size-derived.EntryLengthsOffset), 16<<10)
	var offset int64
	for location := range derived.objects.All() {
		length, err := binary.ReadUvarint(lengths)
		if err != nil {
			return nil, fmt.Errorf("read entry lengths of derived blob %s: %w", derived.Spool.ID, err)
		}
		if e.selection.Objects.Contains(location) && !e.hasDeselectedBase(location, derived) {
			written.Add(location)
			if err := cursor.copyRange(&writer.segmentWriter, offset, offset+int64(length)); err != nil {
				return nil, err
			}
		}
		offset += int64(length)
	}
	return written, nil
}

// hasDeselectedBase reports whether derived has location as a delta on an object that is not selected.
func (e *exchange) hasDeselectedBase(location odb.Location, derived *derivedEntries) bool {
	entry := e.Store.GetEntry(location)
	if !entry.Kind.IsDelta() {
		return false
	}
	base, isDelta := findBaseIn(&derived.objects, e.Store, location, entry.Base)
	return isDelta && !e.selection.Objects.Contains(base)
}

// segmentCursor copies ascending ranges out of the concatenated segments of a derived pack.
type segmentCursor struct {
	segments []model.Segment
	// offset is where segments[0] starts.
	offset int64
}

func (c *segmentCursor) copyRange(writer *segmentWriter, start, end int64) (err error) {
	for start < end && err == nil {
		segment := &c.segments[0]
		segmentEnd := c.offset + segment.Length + int64(len(segment.Inline))
		skipped, length := start-c.offset, min(end, segmentEnd)-start
		switch {
		case length <= 0:
			c.segments, c.offset = c.segments[1:], segmentEnd
			continue
		case len(segment.Inline) > 0:
			_, err = writer.Write(segment.Inline[skipped:][:length])
		case segment.BlobIndex == spoolSource:
			err = writer.addRange(derivedSource, segment.Offset+skipped, length)
		default:
			err = writer.addRange(segment.BlobIndex, segment.Offset+skipped, length)
		}
		start += length
	}
	return err
}
