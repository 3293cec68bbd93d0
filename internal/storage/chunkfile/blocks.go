package chunkfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/status"
)

const (
	// blockBytes is the unit in which reads are verified. A block is one page, so verifying a
	// short read needs no other page of content.
	blockBytes      = 4 << 10
	chunkTableBytes = ChunkBytes / blockBytes * crc32.Size
)

// ErrDamaged reports content that cannot be read or does not match the block table.
var ErrDamaged = status.Errorf(status.Unavailable, "extent content is unreadable or does not match its checksums")

// getTableBytes returns the size of the block table of size bytes of content.
func getTableBytes(size int64) int64 { return (size + blockBytes - 1) / blockBytes * crc32.Size }

// GetTableEnd returns the file offset at which the block table of size bytes of content ends.
func GetTableEnd(size int64) int64 { return size + getTableBytes(size) }

// blockHasher computes the block table of content that starts at a block boundary.
type blockHasher struct {
	// The last entry of table covers the incomplete block, if there is one.
	table        []byte
	partialBytes int
}

func (h *blockHasher) addContent(data []byte) {
	for len(data) > 0 {
		if h.partialBytes == 0 {
			h.table = append(h.table, 0, 0, 0, 0)
		}
		entry, length := h.table[len(h.table)-crc32.Size:], min(len(data), blockBytes-h.partialBytes)
		binary.BigEndian.PutUint32(entry, crc32.Update(binary.BigEndian.Uint32(entry), crc32.IEEETable, data[:length]))
		h.partialBytes, data = (h.partialBytes+length)%blockBytes, data[length:]
	}
}

// appendTable appends the block table of the concatenated parts.
func appendTable(table []byte, parts ...[]byte) []byte {
	hasher := blockHasher{table: table}
	for _, part := range parts {
		hasher.addContent(part)
	}
	return hasher.table
}

// VerifyMapping checks the first GetTableEnd(size) bytes of a file.
func VerifyMapping(mapping []byte, size int64) error {
	return VerifyMappedRange(mapping, size, 0, size)
}

// VerifyMappedRange is VerifyMapping for the blocks that overlap the bytes [start, end).
func VerifyMappedRange(mapping []byte, size, start, end int64) (err error) {
	// An access to a page that is unreadable, or beyond the end of the file, is a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = ErrDamaged
		}
	}()
	for offset := start &^ (blockBytes - 1); offset < min(end, size); offset += blockBytes {
		if crc32.ChecksumIEEE(mapping[offset:min(offset+blockBytes, size)]) != binary.BigEndian.Uint32(mapping[size+getTableBytes(offset):]) {
			return ErrDamaged
		}
	}
	return nil
}

// blockReader holds the bytes that extend a read to whole blocks, and the tables to compare.
type blockReader struct {
	head, tail       [blockBytes]byte
	expected, actual [chunkTableBytes]byte
}

var blockReaders = sync.Pool{New: func() any { return new(blockReader) }}

// ReadVerified fills output from a file with size bytes of content, or returns ErrDamaged.
// The range must lie within the content, and the caller must keep the file open.
func ReadVerified(file *os.File, size int64, output []byte, offset int64) error {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	for len(output) > 0 {
		length := min(int64(len(output)), ChunkBytes-offset%blockBytes)
		if !reader.readBlocks(int(file.Fd()), size, output[:length], offset) {
			return ErrDamaged
		}
		output, offset = output[length:], offset+length
	}
	return nil
}

// readBlocks reports whether it has filled and verified output, which spans at most a chunk's blocks.
func (r *blockReader) readBlocks(descriptor int, size int64, output []byte, offset int64) bool {
	outputEnd := offset + int64(len(output))
	start, end := offset&^(blockBytes-1), min((outputEnd+blockBytes-1)&^(blockBytes-1), size)
	head, tail, expected := r.head[:offset-start], r.tail[:end-outputEnd], r.expected[:getTableBytes(end-start)]
	return readVector(descriptor, start, end-start, head, output, tail) == nil &&
		readVector(descriptor, size+getTableBytes(start), int64(len(expected)), expected) == nil &&
		bytes.Equal(expected, appendTable(r.actual[:0], head, output, tail))
}

// readVector fills parts, which have length bytes in total.
func readVector(descriptor int, offset, length int64, parts ...[]byte) error {
	if length <= maxCachedReadBytes && tryCachedRead(descriptor, offset, length, parts) {
		return nil
	}
	for {
		count, err := unix.Preadv(descriptor, parts, offset)
		if err == nil && int64(count) < length {
			return io.ErrUnexpectedEOF
		}
		if err != unix.EINTR { //nolint:errorlint // Preadv returns a bare Errno.
			return err
		}
	}
}
