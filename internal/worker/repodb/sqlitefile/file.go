// Package sqlitefile reads the rows of a SQLite database file without a SQLite connection,
// which costs more to open than a small database costs to read.
//
// It follows https://www.sqlite.org/fileformat2.html, for integer and blob columns. The pages
// must not change while they are read. A damaged file gives wrong values or ErrInvalid, in
// time and memory proportional to its size.
package sqlitefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// The size of the file header and the offsets of its fields.
const (
	HeaderSize         = 100
	pageSizeField      = 16
	reservedBytesField = 20
	pageCountField     = 28
	userVersionField   = 60

	signature   = "SQLite format 3\x00"
	minPageSize = 512
)

// ErrInvalid reports a file that violates the format.
var ErrInvalid = errors.New("invalid SQLite file")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// File is a database file. It is not safe for concurrent use.
type File struct {
	source    io.ReaderAt
	prefix    []byte
	pageSize  int
	pageCount uint32
	// remainingReadCount ends a cycle: a valid traversal reads each page at most twice.
	remainingReadCount uint32
	readCount          int
	row                Row
}

func hasHeader(prefix []byte) bool {
	return len(prefix) >= HeaderSize && string(prefix[:len(signature)]) == signature
}

// ReadUserVersion returns the PRAGMA user_version of a file that starts with prefix, or 0 if prefix
// lacks the header. It accepts files that Open does not.
func ReadUserVersion(prefix []byte) uint32 {
	if !hasHeader(prefix) {
		return 0
	}
	return binary.BigEndian.Uint32(prefix[userVersionField:])
}

// ReadSize returns the size of the pages of a file that starts with prefix, or 0 if prefix lacks the header.
func ReadSize(prefix []byte) int64 {
	if !hasHeader(prefix) {
		return 0
	}
	return int64(binary.BigEndian.Uint32(prefix[pageCountField:])) * int64(binary.BigEndian.Uint16(prefix[pageSizeField:]))
}

// Open parses the header of source, which has size bytes and starts with prefix. The prefix
// includes the header; pages inside it are read without I/O or copying.
func Open(source io.ReaderAt, size int64, prefix []byte) (*File, error) {
	if !hasHeader(prefix) {
		return nil, newInvalidError("the file of %d bytes lacks the header", size)
	}
	f := &File{
		source:    source,
		prefix:    prefix,
		pageSize:  int(binary.BigEndian.Uint16(prefix[pageSizeField:])),
		pageCount: binary.BigEndian.Uint32(prefix[pageCountField:]),
	}
	if f.pageSize < minPageSize || prefix[reservedBytesField] != 0 || f.GetSize() > size {
		return nil, newInvalidError("the file of %d bytes declares %d pages of %d bytes, with %d reserved",
			size, f.pageCount, f.pageSize, prefix[reservedBytesField])
	}
	return f, nil
}

// GetReadCount returns the number of pages that traversals have visited.
func (f *File) GetReadCount() int { return f.readCount }

// GetPageSize returns the size of a page.
func (f *File) GetPageSize() int64 { return int64(f.pageSize) }

// GetSize returns the offset at which the last page ends.
func (f *File) GetSize() int64 { return int64(f.pageCount) * int64(f.pageSize) }

// ReadRange returns size bytes from offset, which may alias the prefix.
func (f *File) ReadRange(offset int64, size int) ([]byte, error) {
	if end := offset + int64(size); end <= int64(len(f.prefix)) {
		return f.prefix[offset:end:end], nil
	}
	data := make([]byte, size)
	_, err := f.source.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return nil, newInvalidError("the file ends before offset %d", offset+int64(size))
	}
	return data, err
}

func (f *File) readPage(number uint32) ([]byte, error) {
	if number < 2 || number > f.pageCount || f.remainingReadCount == 0 {
		return nil, newInvalidError("page %d of %d is out of range or part of a cycle", number, f.pageCount)
	}
	f.remainingReadCount--
	f.readCount++
	return f.ReadRange(int64(number-1)*int64(f.pageSize), f.pageSize)
}
