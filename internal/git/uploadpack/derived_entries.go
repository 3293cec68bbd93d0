package uploadpack

import (
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"sort"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/model"
)

// The table of a DerivedPack has a row for each object, in storage order. Integers are little-endian.
//
//	offset row  offset of the entry u64
//	entry row   offset u64, location u64, base location u64, length << 16 | header length << 8 | kind u64, data size u64
const (
	offsetRowBytes = 8
	entryRowBytes  = 40
)

func appendEntryRow(row []byte, location odb.Location, entry *encodedEntry) []byte {
	layout := uint64(entry.length)<<16 | uint64(entry.headerLength)<<8 | uint64(entry.kind)
	for _, word := range [...]uint64{uint64(entry.offset), encodeLocation(location), encodeLocation(entry.base), layout, uint64(entry.dataSize)} {
		row = binary.LittleEndian.AppendUint64(row, word)
	}
	return row
}

// derivedEntries is a DerivedPack that one request uses.
type derivedEntries struct {
	*DerivedPack
	shared  *sharedSpools
	objects revwalk.Set
	// isCopiedWhole is set if the response starts with all of the entries.
	isCopiedWhole bool

	// segmentEnds has the offset among the entries at which each segment ends.
	segmentEnds []int64
	// rows is the table, after loadEntryRows. lastRow is the row that findEntry found last.
	rows       []byte
	rowsBuffer *spill.Buffer
	lastRow    int
}

func newDerivedEntries(derived *DerivedPack, shared *sharedSpools, isCopiedWhole bool) (*derivedEntries, error) {
	d := &derivedEntries{DerivedPack: derived, shared: shared, isCopiedWhole: isCopiedWhole}
	var end int64
	for index := range derived.Segments {
		end += getSegmentLength(&derived.Segments[index])
		d.segmentEnds = append(d.segmentEnds, end)
	}
	return d, d.objects.UnmarshalBinary(derived.Objects)
}

func getSegmentLength(segment *model.Segment) int64 {
	return segment.Length + int64(len(segment.Inline))
}

func (d *derivedEntries) release() { d.rowsBuffer.Release() }

func (d *derivedEntries) openTable(offset, size int64) io.Reader {
	return io.NewSectionReader(d.shared.getSpool(d.shared.getSource(d.Spool)), d.TableOffset+offset, size)
}

func (d *derivedEntries) readTable(buffer []byte, offset int64) error {
	if _, err := io.ReadFull(d.openTable(offset, int64(len(buffer))), buffer); err != nil {
		return fmt.Errorf("read the table of derived extent %s: %w", d.Spool.ID, err)
	}
	return nil
}

// findOffset returns where the entry of one of d.objects starts.
func (d *derivedEntries) findOffset(store *odb.Store, location odb.Location) (int64, error) {
	if d.RowBytes > 0 {
		var row [offsetRowBytes]byte
		err := d.readTable(row[:], int64(d.objects.CountBefore(location))*int64(d.RowBytes))
		return int64(binary.LittleEndian.Uint64(row[:])), err
	}
	offset := store.GetEntry(location).Offset
	for index, segment := range d.Segments {
		if remaining := segment.Offset + segment.Length - offset; segment.ExtentIndex == location.Pack && offset >= segment.Offset && remaining > 0 {
			return d.segmentEnds[index] - remaining, nil
		}
	}
	return 0, fmt.Errorf("no segment of a derived pack holds object %s", store.GetID(location))
}

// loadEntryRows prepares findEntry. Without entry rows, findEntry finds nothing.
func (d *derivedEntries) loadEntryRows(store *odb.Store) (err error) {
	if d.RowBytes != entryRowBytes {
		return nil
	}
	size := int64(d.objects.Len()) * entryRowBytes
	d.rowsBuffer = store.NewSpace(tableMemoryBytes).NewBuffer(size)
	if _, err := io.CopyN(d.rowsBuffer, d.openTable(0, size), size); err != nil {
		return fmt.Errorf("copy the table of derived extent %s: %w", d.Spool.ID, err)
	}
	d.rows, err = d.rowsBuffer.Map()
	return err
}

func (d *derivedEntries) getWord(row, column int) uint64 {
	return binary.LittleEndian.Uint64(d.rows[row*entryRowBytes+column*8:])
}

func (d *derivedEntries) findRow(key uint64) (row int, found bool) {
	rowCount := len(d.rows) / entryRowBytes
	if row = d.lastRow + 1; row >= rowCount || d.getWord(row, 1) != key {
		row = sort.Search(rowCount, func(row int) bool { return d.getWord(row, 1) >= key })
	}
	return row, row < rowCount && d.getWord(row, 1) == key
}

// findEntry returns the entry of the object at location. It is fastest in storage order.
func (d *derivedEntries) findEntry(location odb.Location) (entry encodedEntry, found bool) {
	row, found := d.findRow(encodeLocation(location))
	if !found {
		return entry, false
	}
	d.lastRow = row
	layout := d.getWord(row, 3)
	entry = encodedEntry{
		holder: d, offset: int64(d.getWord(row, 0)), base: decodeLocation(d.getWord(row, 2)),
		length: int64(layout >> 16), headerLength: int(uint8(layout >> 8)), kind: pack.Kind(layout), dataSize: int64(d.getWord(row, 4)),
	}
	if entry.kind == pack.OffsetDelta {
		baseRow, _ := d.findRow(d.getWord(row, 2))
		entry.baseDistance = entry.offset - int64(d.getWord(baseRow, 0))
	}
	return entry, true
}

// iterateRange yields the parts of segments that hold the entries' bytes from start up to end.
func (d *derivedEntries) iterateRange(start, end int64) iter.Seq[model.Segment] {
	return func(yield func(model.Segment) bool) {
		index, _ := slices.BinarySearch(d.segmentEnds, start+1)
		for ; start < end; index++ {
			part, segmentEnd := d.Segments[index], d.segmentEnds[index]
			skipped, length := start-segmentEnd+getSegmentLength(&part), min(end, segmentEnd)-start
			if len(part.Inline) > 0 {
				part.Inline = part.Inline[skipped:][:length]
			} else {
				part = model.Segment{ExtentIndex: part.ExtentIndex, Offset: part.Offset + skipped, Length: length}
			}
			if start += length; !yield(part) {
				return
			}
		}
	}
}

// copyRange adds the entries' bytes from start up to end to writer.
func (d *derivedEntries) copyRange(writer *segmentWriter, start, end int64) (err error) {
	for part := range d.iterateRange(start, end) {
		switch {
		case part.Inline != nil:
			_, err = writer.Write(part.Inline)
		case part.ExtentIndex == spoolSource:
			err = writer.addRange(d.shared.getSource(d.Spool), part.Offset, part.Length)
		case part.ExtentIndex <= firstSharedSource:
			err = writer.addRange(d.shared.getSource(d.SharedSpools[firstSharedSource-part.ExtentIndex]), part.Offset, part.Length)
		default:
			err = writer.addRange(part.ExtentIndex, part.Offset, part.Length)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
