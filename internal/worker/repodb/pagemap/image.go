// Package pagemap lets SQLite change a database file without overwriting or copying its pages.
//
// The database that SQLite sees is the image. At first it is the start of the file. A Transaction
// appends the pages that it changes and then a map, which locates every page of the new image, and
// commits by storing the map's offset in the file's header. So a reader takes no lock, and an
// interrupted transaction leaves only unused bytes. Integers are big-endian.
//
//	header: user_version is MappedVersion, and bytes 72 to 80, which SQLite reserves, are the map's offset
//	map:    runCount[4] imageSize[8] run... checksum[4]
//	run:    imageOffset[8] fileOffset[8], in ascending order of imageOffset
package pagemap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sort"

	"gitfleet/internal/worker/repodb/sqlitefile"
)

// MappedVersion is the user_version of a file that has a map. Its image has a user_version of its own.
const MappedVersion = 3

const (
	versionField   = 60
	mapOffsetField = 72
	mapHeaderSize  = 12
	runSize        = 16
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Image is the committed database of a file.
type Image struct {
	file io.ReaderAt
	size int64
	// runs is encoded, and nil if the file has no map.
	runs []byte
	// end is the file offset after the image's pages and map.
	end int64
}

// FindEnd returns Image.GetEnd of a file that starts with header, without reading or verifying the whole map.
func FindEnd(file io.ReaderAt, header []byte) (int64, error) {
	mapOffset := getMapOffset(header)
	if mapOffset == 0 {
		return sqlitefile.ReadSize(header), nil
	}
	var runCount [4]byte
	_, err := file.ReadAt(runCount[:], mapOffset)
	return mapOffset + mapHeaderSize + int64(binary.BigEndian.Uint32(runCount[:]))*runSize + crc32.Size, err
}

func getMapOffset(header []byte) int64 {
	const offsetMask = 1<<48 - 1 // A damaged offset must not overflow.
	if len(header) < sqlitefile.HeaderSize {
		return 0
	}
	return int64(binary.BigEndian.Uint64(header[mapOffsetField:]) & offsetMask)
}

// Open returns the image of a file that starts with header. fileSize was read after header.
// Damage gives sqlitefile.ErrInvalid.
func Open(file io.ReaderAt, header []byte, fileSize int64) (Image, error) {
	mapOffset := getMapOffset(header)
	end, err := FindEnd(file, header)
	switch {
	case errors.Is(err, io.EOF) || end > fileSize || mapOffset == 0 && sqlitefile.ReadUserVersion(header) == MappedVersion:
		return Image{}, fmt.Errorf("%w: the file of %d bytes has the map offset %d and the end %d", sqlitefile.ErrInvalid, fileSize, mapOffset, end)
	case err != nil || mapOffset == 0:
		return Image{file: file, size: end, end: end}, err
	}
	encoded := make([]byte, end-mapOffset)
	if _, err := file.ReadAt(encoded, mapOffset); err != nil {
		return Image{}, err
	}
	content := encoded[:len(encoded)-crc32.Size]
	if crc32.Checksum(content, checksumTable) != binary.BigEndian.Uint32(encoded[len(content):]) || len(content) == mapHeaderSize {
		return Image{}, fmt.Errorf("%w: the map at offset %d fails its checksum", sqlitefile.ErrInvalid, mapOffset)
	}
	return Image{file: file, size: int64(binary.BigEndian.Uint64(content[4:])), runs: content[mapHeaderSize:], end: end}, nil
}

// IsMapped reports whether the image differs from the start of its file.
func (m *Image) IsMapped() bool { return m.runs != nil }

// GetSize returns the size of the image.
func (m *Image) GetSize() int64 { return m.size }

// GetEnd returns the file offset after the image's pages and map. The caller may append data there.
func (m *Image) GetEnd() int64 { return m.end }

// locateBytes returns the file offset of the byte at offset of the image, and the length of the rest of its run.
func (m *Image) locateBytes(offset int64) (fileOffset, length int64) {
	if !m.IsMapped() {
		return offset, m.size - offset
	}
	readField := func(position int) int64 { return int64(binary.BigEndian.Uint64(m.runs[position:])) }
	runCount := len(m.runs) / runSize
	next := sort.Search(runCount, func(run int) bool { return readField(run*runSize) > offset })
	runEnd := m.size
	if next < runCount {
		runEnd = readField(next * runSize)
	}
	run := (next - 1) * runSize
	return readField(run+8) + offset - readField(run), runEnd - offset
}

// ReadAt implements io.ReaderAt.
func (m *Image) ReadAt(output []byte, offset int64) (int, error) {
	return readLocated(m.file, m.size, m.locateBytes, output, offset)
}

func readLocated(file io.ReaderAt, size int64, locateBytes func(int64) (int64, int64), output []byte, offset int64) (total int, err error) {
	for total < len(output) && err == nil {
		if offset >= size {
			return total, io.EOF
		}
		fileOffset, length := locateBytes(offset)
		var count int
		count, err = file.ReadAt(output[total:][:min(int64(len(output)-total), length)], fileOffset)
		total += count
		offset += int64(count)
	}
	return total, err
}
