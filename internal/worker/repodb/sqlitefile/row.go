package sqlitefile

import (
	"cmp"
	"encoding/binary"
)

// Serial types describe a column's value. Types below zeroType have the sizes in valueSizes.
const (
	nullType      = 0
	floatType     = 7
	zeroType      = 8
	oneType       = 9
	firstBlobType = 12
)

var valueSizes = [firstBlobType]int64{0, 1, 2, 3, 4, 6, 8, 8}

// Row is the row being visited. It and its values are valid until the visitor returns. After a
// failure its methods return zero values, and the traversal returns that failure.
type Row struct {
	// ID is the rowid, or 0 in a WITHOUT ROWID table.
	ID int64

	file *File
	// payload is the part of the record that has been read. Overflow pages are read on demand.
	payload      []byte
	payloadSize  int64
	overflowPage uint32
	// buffer is reused by the rows that have overflow pages.
	buffer  []byte
	columns []column
	err     error
}

type column struct{ serialType, start, end int64 }

// GetSize returns the size of the record, without reading its overflow pages.
func (r *Row) GetSize() int64 { return r.payloadSize }

// getLocalSize returns how much of a payload is stored in its cell.
func (f *File) getLocalSize(payloadSize int64, isTable bool) int64 {
	pageSize := int64(f.pageSize)
	minSize, maxSize := (pageSize-12)*32/255-23, (pageSize-12)*64/255-23
	if isTable {
		maxSize = pageSize - 35
	}
	if payloadSize <= maxSize {
		return payloadSize
	}
	if size := minSize + (payloadSize-minSize)%(pageSize-pageNumberSize); size <= maxSize {
		return size
	}
	return minSize
}

func (f *File) visitRow(c *cell, isTable bool, visit func(*Row) error) error {
	localSize := f.getLocalSize(c.payloadSize, isTable)
	cellSize := localSize
	if localSize < c.payloadSize {
		cellSize += pageNumberSize
	}
	if c.payloadSize < 0 || cellSize > int64(len(c.content)) {
		return newInvalidError("a cell with a payload of %d bytes exceeds its page", c.payloadSize)
	}
	r := &f.row
	*r = Row{ID: c.rowID, file: f, payload: c.content[:localSize], payloadSize: c.payloadSize, buffer: r.buffer[:0], columns: r.columns[:0]}
	if localSize < c.payloadSize {
		r.overflowPage = binary.BigEndian.Uint32(c.content[localSize:])
	}
	err := r.parseHeader()
	if err == nil {
		err = visit(r)
	}
	return cmp.Or(r.err, err)
}

// parseHeader requires the header to be in the cell, which holds for rows of up to seven columns.
func (r *Row) parseHeader() error {
	offset, rest, err := parseVarint(r.payload)
	start := int64(len(r.payload) - len(rest))
	if err != nil || offset < start || offset > int64(len(r.payload)) {
		return newInvalidError("a record of %d bytes has a header of %d bytes", r.payloadSize, offset)
	}
	for header := r.payload[start:offset]; len(header) > 0; {
		var serialType int64
		if serialType, header, err = parseVarint(header); err != nil {
			return err
		}
		size := (serialType - firstBlobType) / 2
		if 0 <= serialType && serialType < firstBlobType {
			size = valueSizes[serialType]
		}
		if size < 0 || size > r.payloadSize-offset {
			return newInvalidError("a column of serial type %d exceeds its record of %d bytes", serialType, r.payloadSize)
		}
		r.columns = append(r.columns, column{serialType, offset, offset + size})
		offset += size
	}
	return nil
}

// readColumn returns the serial type and the bytes of a column whose type is accepted by isExpected.
func (r *Row) readColumn(index int, isExpected func(serialType int64) bool) (int64, []byte) {
	if r.err == nil && (index >= len(r.columns) || !isExpected(r.columns[index].serialType)) {
		r.err = newInvalidError("column %d is missing or has another type", index)
	}
	for r.err == nil && int64(len(r.payload)) < r.columns[index].end {
		r.err = r.readOverflowPage()
	}
	if r.err != nil {
		return nullType, nil
	}
	found := r.columns[index]
	return found.serialType, r.payload[found.start:found.end]
}

func (r *Row) readOverflowPage() error {
	page, err := r.file.readPage(r.overflowPage)
	if err != nil {
		return err
	}
	if len(r.buffer) == 0 {
		r.buffer = append(r.buffer, r.payload...)
	}
	r.buffer = append(r.buffer, page[pageNumberSize:]...)
	r.payload, r.overflowPage = r.buffer, binary.BigEndian.Uint32(page)
	return nil
}

// ReadInteger returns the value of an integer column.
func (r *Row) ReadInteger(index int) (value int64) {
	serialType, data := r.readColumn(index, func(serialType int64) bool {
		return nullType < serialType && serialType <= oneType && serialType != floatType
	})
	if serialType == oneType {
		return 1
	}
	if len(data) > 0 && data[0] >= 0x80 {
		value = -1
	}
	for _, part := range data {
		value = value<<8 | int64(part)
	}
	return value
}

// ReadBlob returns the value of a blob column.
func (r *Row) ReadBlob(index int) []byte {
	_, data := r.readColumn(index, func(serialType int64) bool { return serialType >= firstBlobType && serialType%2 == 0 })
	return data
}
