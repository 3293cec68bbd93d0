// Package chunkfile implements immutable files that are checksummed, transferred and
// repaired in chunks.
//
// A stored file is its content, a block table and a trailer, so offsets in the content are file
// offsets. The block table is one CRC-32 per 4 KiB of content. The trailer is the checksum of
// each chunk, the content size (8 bytes), a CRC-32 of both, and a magic string with the format
// version. A chunk's checksum is the CRC-32 of its part of the block table. Integers are big-endian.
// WriteID adds the extent id after the trailer.
package chunkfile

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/status"
)

// ChunkBytes is the length of every chunk except the last one, which is always shorter
// and may be empty. A short chunk therefore marks the end of a stream.
const ChunkBytes = 512 << 10

const (
	signature     = "GFBLOB"
	formatVersion = 3
	magic         = signature + "\x00\x01"
	footerBytes   = int64(8 + crc32.Size + len(magic))
)

// Chunk is a part of a file with the checksum that the file's writer computed.
type Chunk struct {
	Data     []byte
	Checksum uint32
}

// NewChunk returns the chunk with data, which its source has verified.
func NewChunk(data []byte) Chunk {
	return Chunk{Data: data, Checksum: crc32.ChecksumIEEE(Chunk{Data: data}.computeTable())}
}

// IsLast reports whether the chunk ends its file.
func (c Chunk) IsLast() bool { return len(c.Data) < ChunkBytes }

func (c Chunk) computeTable() []byte { return appendTable(make([]byte, 0, chunkTableBytes), c.Data) }

func (c Chunk) verify() error { return verifyChecksum(c.computeTable(), c.Checksum) }

func verifyChecksum(data []byte, expected uint32) error {
	if actual := crc32.ChecksumIEEE(data); actual != expected {
		return status.Errorf(status.Unavailable, "checksum is %08x, expected %08x", actual, expected)
	}
	return nil
}

// CountChunks returns the number of chunks in size bytes of content.
func CountChunks(size int64) int { return int(size/ChunkBytes) + 1 }

// FindChunks returns the chunks [first, end) that contain a byte range.
func FindChunks(offset, length int64) (first, end int) {
	first = int(offset / ChunkBytes)
	if length == 0 {
		return first, first
	}
	return first, CountChunks(offset + length - 1)
}

func getChunkLength(size int64, index int) int {
	return int(min(size-int64(index)*ChunkBytes, ChunkBytes))
}

// readChunk reads a chunk of size bytes of content into buffer and verifies it.
func readChunk(file io.ReaderAt, size int64, index int, checksum uint32, buffer []byte) (Chunk, error) {
	chunk := Chunk{Data: buffer[:getChunkLength(size, index)], Checksum: checksum}
	if _, err := file.ReadAt(chunk.Data, int64(index)*ChunkBytes); err != nil {
		return Chunk{}, status.Errorf(status.Unavailable, "read chunk %d: %v", index, err)
	}
	return chunk, chunk.verify()
}

func encodeTrailer(size int64, checksums []uint32) []byte {
	var trailer []byte
	for _, checksum := range checksums {
		trailer = binary.BigEndian.AppendUint32(trailer, checksum)
	}
	trailer = binary.BigEndian.AppendUint64(trailer, uint64(size))
	trailer = binary.BigEndian.AppendUint32(trailer, crc32.ChecksumIEEE(trailer))
	return append(trailer, magic...)
}

func readTrailer(file io.ReaderAt, fileSize int64) (size int64, checksums []uint32, err error) {
	var footer [footerBytes]byte
	if _, err := file.ReadAt(footer[:], fileSize-footerBytes); err != nil {
		return 0, nil, status.Errorf(status.Unavailable, "read footer of a file of %d bytes: %v", fileSize, err)
	}
	if actual := string(footer[8+crc32.Size:]); actual != magic {
		return 0, nil, status.Errorf(status.Unavailable, "file format is %q, expected %q", actual, magic)
	}
	size = int64(binary.BigEndian.Uint64(footer[:]))
	tableBytes := int64(CountChunks(size)) * crc32.Size
	if size < 0 || GetTableEnd(size)+tableBytes+footerBytes != fileSize {
		return 0, nil, status.Errorf(status.Unavailable, "content size %d does not match file size %d", size, fileSize)
	}
	table := make([]byte, tableBytes+8)
	if _, err := file.ReadAt(table, GetTableEnd(size)); err != nil {
		return 0, nil, status.Errorf(status.Unavailable, "read checksum table: %v", err)
	}
	checksums = make([]uint32, CountChunks(size))
	for index := range checksums {
		checksums[index] = binary.BigEndian.Uint32(table[index*crc32.Size:])
	}
	return size, checksums, verifyChecksum(table, binary.BigEndian.Uint32(footer[8:]))
}

// checkVersion returns a *durable.VersionError if file ends with the magic string of a later version.
func checkVersion(file *os.File, fileSize int64) error {
	var suffix [len(magic)]byte
	_, _ = file.ReadAt(suffix[:], fileSize-int64(len(suffix))) // An unreadable suffix is damage.
	if string(suffix[:len(signature)]) != signature {
		return nil
	}
	return durable.CheckVersion(file.Name(), uint32(binary.BigEndian.Uint16(suffix[len(signature):])), formatVersion)
}

// ChunkSet is a bitmap of chunk indexes.
type ChunkSet []byte

func newChunkSet(chunkCount int) ChunkSet { return make(ChunkSet, (chunkCount+7)/8) }

func (s ChunkSet) contains(index int) bool { return s[index/8]&(1<<(index%8)) != 0 }

// AddRange adds the chunks [first, end).
func (s ChunkSet) AddRange(first, end int) {
	for index := first; index < end; index++ {
		s[index/8] |= 1 << (index % 8)
	}
}

// FindMissing returns the first chunk of [first, end) that is not in the set, or end.
func (s ChunkSet) FindMissing(first, end int) int {
	for first < end && s.contains(first) {
		first++
	}
	return first
}
