// Package wal is an append-only log of checksummed records in segment files.
//
// Append only buffers. One goroutine calls Sync, which writes everything buffered with one
// write and one fdatasync. Records are addressed by offsets that grow across segments.
// Truncated segments are recycled, because overwriting a file syncs no metadata.
package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"

	"gitfleet/internal/storage/durable"
)

const (
	maxSpareCount = 4
	pageSize      = 4096
	// maxReusedBufferBytes bounds the memory that a burst leaves allocated.
	maxReusedBufferBytes = 4 << 20
)

var (
	// ErrCorrupt is returned by Read for a record that is unreadable or fails its checksum.
	ErrCorrupt = errors.New("log record is corrupt")
	// ErrTruncated is returned by Read for a record whose segment was truncated.
	ErrTruncated = errors.New("log record was truncated")
)

// Location addresses the frame of one record.
type Location struct {
	Offset uint64
	Size   uint32
}

// GetEnd returns the offset that follows the frame.
func (l Location) GetEnd() uint64 { return l.Offset + uint64(l.Size) }

// Log is safe for concurrent use, except that calls to Sync and Close must not overlap.
type Log struct {
	directory      string
	segmentBytes   uint64
	needsAsyncSync func() bool
	// asyncSyncer is nil until Sync first needs it.
	asyncSyncer *asyncSyncer

	mutex    sync.Mutex
	segments []*segment
	// active is the last of segments, or nil if the next batch starts a segment.
	active    *segment
	truncated []*segment
	spares    []string
	// Shrink moves the spares to obsoletePaths. A segment that starts before shrinkOffset is not recycled.
	obsoletePaths []string
	shrinkOffset  uint64
	// The frames from syncedOffset on are in writing, followed by those in buffered.
	syncedOffset      uint64
	writing, buffered []byte
}

// Append buffers the record that consists of header and data.
func (l *Log) Append(header, data []byte) Location {
	length := uint32(len(header) + len(data))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := l.getEndOffset()
	l.buffered = binary.LittleEndian.AppendUint64(l.buffered, 0)
	l.buffered = binary.LittleEndian.AppendUint32(l.buffered, length)
	l.buffered = append(append(l.buffered, header...), data...)
	return Location{Offset: offset, Size: frameHeaderSize + length}
}

func (l *Log) getEndOffset() uint64 { return l.syncedOffset + uint64(len(l.writing)+len(l.buffered)) }

// Sync writes one batch and returns the offset up to which the log is durable. After an error
// the next call writes the same batch again, because a failed fdatasync may drop dirty pages.
func (l *Log) Sync() (uint64, error) {
	batch, offset, target := l.takeBatch()
	if len(batch) == 0 {
		return offset, nil
	}
	if target == nil {
		var err error
		if target, err = l.startSegment(offset); err != nil {
			return offset, fmt.Errorf("create log segment at offset %d: %w", offset, err)
		}
	}
	target.sealBatch(batch)
	err := target.writeBatch(batch, offset)
	if err == nil {
		err = l.syncBatch(target.file)
	}
	if err != nil {
		return offset, fmt.Errorf("write %d bytes to %s: %w", len(batch), target.path, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncedOffset += uint64(len(batch))
	target.end = l.syncedOffset
	if l.writing = batch[:0]; cap(batch) > maxReusedBufferBytes {
		l.writing = nil
	}
	if target.end-target.start >= l.segmentBytes || target.start < l.shrinkOffset {
		l.active = nil
	}
	return l.syncedOffset, nil
}

func (l *Log) takeBatch() (batch []byte, offset uint64, target *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.writing) == 0 {
		l.writing, l.buffered = slices.Grow(l.buffered, pageSize), l.writing
	}
	return l.writing, l.syncedOffset, l.active
}

func (l *Log) startSegment(offset uint64) (*segment, error) {
	var sparePath string
	l.mutex.Lock()
	if len(l.spares) > 0 {
		sparePath, l.spares = l.spares[0], l.spares[1:]
	}
	l.mutex.Unlock()
	created, err := createSegment(l.directory, offset, sparePath)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A segment whose first batch failed has the same path, so releasing it would delete created.
	if last := len(l.segments) - 1; last >= 0 && l.segments[last].start == offset {
		l.segments[last].file.Close()
		l.segments = l.segments[:last]
	}
	l.segments, l.active = append(l.segments, created), created
	return created, nil
}

// Read returns a copy of the record at location, which need not be durable yet.
func (l *Log) Read(location Location) ([]byte, error) {
	record, source := l.findRecord(location)
	if record != nil {
		return record, nil
	}
	if source == nil {
		return nil, ErrTruncated
	}
	frame := make([]byte, location.Size)
	_, err := source.file.ReadAt(frame, source.getFileOffset(location.Offset))
	if record, _ = source.decodeFrame(frame); record != nil {
		return record, nil
	}
	if _, current := l.findRecord(location); current == nil {
		return nil, ErrTruncated
	}
	return nil, fmt.Errorf("read offset %d of %s: %w", location.Offset, source.path, errors.Join(ErrCorrupt, err))
}

// findRecord returns a copy of a record that is still in memory, or else its segment, if any.
func (l *Log) findRecord(location Location) ([]byte, *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if location.Offset >= l.syncedOffset {
		buffer, start := l.writing, int(location.Offset-l.syncedOffset)
		if start >= len(buffer) {
			buffer, start = l.buffered, start-len(buffer)
		}
		return bytes.Clone(buffer[start+frameHeaderSize : start+int(location.Size)]), nil
	}
	index := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].start > location.Offset })
	if index == 0 {
		return nil, nil
	}
	return nil, l.segments[index-1]
}

// GetRange returns the offsets [start, end) of the durable records.
func (l *Log) GetRange() (start, end uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return l.syncedOffset, l.syncedOffset
	}
	return l.segments[0].start, l.syncedOffset
}

// Shrink makes the next batch start a new file, and has every present file deleted instead of recycled.
// So no file has a byte of the records so far once their segments are truncated and released.
func (l *Log) Shrink() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.active, l.shrinkOffset = nil, l.getEndOffset()
	l.obsoletePaths, l.spares = append(l.obsoletePaths, l.spares...), nil
}

// Truncate drops the segments, except the last, that hold only records before offset, and
// returns the first offset that remains. It does no I/O: ReleaseSegments frees the files.
func (l *Log) Truncate(offset uint64) uint64 {
	l.mutex.Lock()
	for len(l.segments) > 1 && l.segments[0].end <= offset {
		l.truncated, l.segments = append(l.truncated, l.segments[0]), l.segments[1:]
	}
	l.mutex.Unlock()
	start, _ := l.GetRange()
	return start
}

// ReleaseSegments recycles or deletes the files of truncated segments.
func (l *Log) ReleaseSegments() (err error) {
	l.mutex.Lock()
	truncated, obsoletePaths := l.truncated, l.obsoletePaths
	l.truncated, l.obsoletePaths = nil, nil
	l.mutex.Unlock()

	for _, s := range truncated {
		err = errors.Join(err, s.file.Close())
		switch {
		case os.Rename(s.path, s.path+spareSuffix) != nil:
			obsoletePaths = append(obsoletePaths, s.path)
		case !l.tryAddSpare(s):
			obsoletePaths = append(obsoletePaths, s.path+spareSuffix)
		}
	}
	for _, path := range obsoletePaths {
		err = errors.Join(err, durable.Remove(path))
	}
	return err
}

func (l *Log) tryAddSpare(renamed *segment) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) >= maxSpareCount || renamed.start < l.shrinkOffset {
		return false
	}
	l.spares = append(l.spares, renamed.path+spareSuffix)
	return true
}

// Close closes the files. Records that were not synced are lost.
func (l *Log) Close() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range slices.Concat(l.truncated, l.segments) {
		err = errors.Join(err, s.file.Close())
	}
	if l.asyncSyncer != nil {
		err = errors.Join(err, l.asyncSyncer.close())
	}
	l.truncated, l.segments, l.active, l.asyncSyncer = nil, nil, nil, nil
	return err
}
