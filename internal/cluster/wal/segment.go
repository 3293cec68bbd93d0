package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"gitfleet/internal/storage/durable"
)

// A segment file is a header followed by frames. Integers are little-endian.
//
//	header: magic[4] version[4] startOffset[8] salt[4] checksum[4]
//	frame:  salt[4] checksum[4] length[4] record[length]
//
// The random salt separates the frames of a segment from those left in a recycled file.
// The top bit of length marks the first frame of a batch. A batch is written only after
// the previous one is durable, so that mark proves that every earlier frame was synced.
const (
	formatVersion     = 1
	segmentMagic      = "GFWL"
	segmentHeaderSize = 24
	frameHeaderSize   = 12
	batchStartFlag    = 1 << 31
	segmentSuffix     = ".wal"
	spareSuffix       = ".spare"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// segment holds the frames at the log offsets [start, end).
type segment struct {
	file       *os.File
	path       string
	salt       uint32
	start, end uint64
	// fileSize is known only for a segment that is being written.
	fileSize int64
}

// createSegment durably creates an empty segment, reusing the file sparePath if it is not empty.
func createSegment(directory string, start uint64, sparePath string) (*segment, error) {
	path := filepath.Join(directory, fmt.Sprintf("%016x%s", start, segmentSuffix))
	if sparePath == "" {
		sparePath = path + spareSuffix
	}
	file, err := os.OpenFile(sparePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &segment{file: file, path: path, salt: rand.Uint32() | 1, start: start, end: start}
	if s.fileSize, err = file.Seek(0, io.SeekEnd); err == nil {
		err = s.writeDurably(s.encodeHeader(), 0)
	}
	if err == nil {
		err = os.Rename(sparePath, path)
	}
	if err == nil {
		err = durable.SyncDirectory(directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *segment) encodeHeader() []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	header = binary.LittleEndian.AppendUint64(header, s.start)
	header = binary.LittleEndian.AppendUint32(header, s.salt)
	return binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
}

func (s *segment) decodeHeader(content []byte) error {
	if len(content) < segmentHeaderSize || string(content[:4]) != segmentMagic {
		return ErrCorrupt
	}
	// The version is checked first, because a later one may store its checksum elsewhere.
	version := binary.LittleEndian.Uint32(content[4:])
	if err := durable.CheckVersion(s.path, version, formatVersion); err != nil {
		return err
	}
	if version != formatVersion || crc32.Checksum(content[:20], castagnoliTable) != binary.LittleEndian.Uint32(content[20:]) {
		return ErrCorrupt
	}
	s.start = binary.LittleEndian.Uint64(content[8:])
	s.end = s.start
	s.salt = binary.LittleEndian.Uint32(content[16:])
	return nil
}

func (s *segment) getFileOffset(offset uint64) int64 {
	return int64(offset-s.start) + segmentHeaderSize
}

// zeros extends a file ahead of its frames, because a sync that changes the file's size also writes its inode.
var zeros = make([]byte, 512<<10)

// writeBatch writes batch at the log offset, without a sync. It may use the spare capacity of batch.
func (s *segment) writeBatch(batch []byte, offset uint64) error {
	// Filling the last page keeps the kernel from reading it from a recycled file first.
	fileOffset := s.getFileOffset(offset)
	batch = append(batch, zeros[:-(fileOffset+int64(len(batch)))&(pageSize-1)]...)
	// The zeros after a large batch would save few syncs of the inode, and double the bytes written.
	if end := fileOffset + int64(len(batch)); end > s.fileSize && len(batch) <= len(zeros)/4 {
		count, _ := s.file.WriteAt(zeros[:min(end-pageSize, int64(len(zeros)))], end) // On a full disk, batch alone may fit later.
		s.fileSize = end + int64(count)
	}
	_, err := s.file.WriteAt(batch, fileOffset)
	return err
}

func (s *segment) writeDurably(data []byte, fileOffset int64) error {
	if _, err := s.file.WriteAt(data, fileOffset); err != nil {
		return err
	}
	return syncData(s.file)
}

// sealBatch completes the frame headers of batch, which so far hold only lengths.
func (s *segment) sealBatch(batch []byte) {
	for flag := uint32(batchStartFlag); len(batch) > 0; flag = 0 {
		length := binary.LittleEndian.Uint32(batch[8:]) &^ batchStartFlag
		frame := batch[:frameHeaderSize+length]
		binary.LittleEndian.PutUint32(frame, s.salt)
		binary.LittleEndian.PutUint32(frame[8:], length|flag)
		binary.LittleEndian.PutUint32(frame[4:], crc32.Update(s.salt, castagnoliTable, frame[8:]))
		batch = batch[len(frame):]
	}
}

// decodeFrame returns the record of the frame at the start of data, or nil if it is invalid.
func (s *segment) decodeFrame(data []byte) (record []byte, isBatchStart bool) {
	if len(data) < frameHeaderSize || binary.LittleEndian.Uint32(data) != s.salt {
		return nil, false
	}
	length := binary.LittleEndian.Uint32(data[8:])
	end := frameHeaderSize + int(length&^batchStartFlag)
	if end > len(data) || crc32.Update(s.salt, castagnoliTable, data[8:end]) != binary.LittleEndian.Uint32(data[4:]) {
		return nil, false
	}
	return data[frameHeaderSize:end], length&batchStartFlag != 0
}
