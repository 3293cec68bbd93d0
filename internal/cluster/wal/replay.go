package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"gitfleet/internal/storage/durable"
)

// Config describes a log to open.
type Config struct {
	Directory string
	// SegmentBytes is the size at which a segment is closed.
	SegmentBytes uint64
	// OnRecord receives every intact record in order. It must not retain record.
	OnRecord func(location Location, record []byte) error
	// OnCorruption is told that records which had been durable are missing from offset on.
	// A torn last batch was never durable and is dropped without a call.
	OnCorruption func(offset uint64)
	// NeedsAsyncSync, if not nil, reports whether the process has no thread to spare for a sync.
	NeedsAsyncSync func() bool
	// IsReadOnly makes Open change no file. The log then supports only Read and Close.
	IsReadOnly bool
}

// Open replays the log in config.Directory, creating it if necessary. Replay continues after
// corruption, so OnRecord must tolerate gaps. Every replayed record is durable on return.
// New records go to a new segment, which keeps the remains of a torn batch unreachable.
func Open(config Config) (*Log, error) {
	if !config.IsReadOnly {
		if err := os.MkdirAll(config.Directory, 0o700); err != nil {
			return nil, err
		}
	}
	starts, paths, err := listSegments(config)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: config.Directory, segmentBytes: config.SegmentBytes, needsAsyncSync: config.NeedsAsyncSync}
	starts = append(starts, math.MaxUint64)
	var content bytes.Buffer
	for index, path := range paths {
		if index > 0 && l.syncedOffset != starts[index] {
			config.OnCorruption(l.syncedOffset)
		}
		l.syncedOffset = starts[index]
		if err := l.replaySegment(config, path, starts[index+1], &content); err != nil {
			return nil, errors.Join(fmt.Errorf("replay %s: %w", path, err), l.Close())
		}
	}
	if config.IsReadOnly {
		return l, nil
	}
	if err := errors.Join(durable.SyncDirectory(l.directory), durable.SyncDirectory(filepath.Dir(l.directory))); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (c *Config) removeFile(path string) error {
	if c.IsReadOnly {
		return nil
	}
	return os.Remove(path)
}

// listSegments returns the segments in offset order and deletes spare files.
func listSegments(config Config) (starts []uint64, paths []string, err error) {
	entries, err := os.ReadDir(config.Directory)
	for _, entry := range entries {
		path := filepath.Join(config.Directory, entry.Name())
		if strings.HasSuffix(path, spareSuffix) {
			err = errors.Join(err, config.removeFile(path))
		} else if start, parseErr := strconv.ParseUint(strings.TrimSuffix(entry.Name(), segmentSuffix), 16, 64); parseErr == nil {
			starts, paths = append(starts, start), append(paths, path)
		}
	}
	return starts, paths, err
}

// replaySegment replays the frames of path that lie in [l.syncedOffset, limit).
func (l *Log) replaySegment(config Config, path string, limit uint64, content *bytes.Buffer) error {
	flags := os.O_RDWR
	if config.IsReadOnly {
		flags = os.O_RDONLY
	}
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	content.Reset()
	if _, err := content.ReadFrom(file); err != nil {
		config.OnCorruption(l.syncedOffset + uint64(content.Len()))
	}
	s := &segment{file: file, path: path}
	err = s.decodeHeader(content.Bytes())
	if errors.Is(err, ErrCorrupt) || err == nil && s.start != l.syncedOffset {
		config.OnCorruption(l.syncedOffset)
		return errors.Join(file.Close(), config.removeFile(path))
	}
	l.segments = append(l.segments, s)
	if err != nil {
		return err
	}
	frames := content.Bytes()[segmentHeaderSize:]
	lastBatchPosition, err := s.replayFrames(config, frames[:min(uint64(len(frames)), limit-s.start)])
	if err != nil {
		return err
	}
	if l.syncedOffset = s.end; s.end == s.start {
		// The next segment will have the same name.
		l.segments = l.segments[:len(l.segments)-1]
		return errors.Join(file.Close(), config.removeFile(path))
	}
	if config.IsReadOnly {
		return nil
	}
	// The sync of the last batch may have failed. Its pages are then clean, but only in the page cache, and
	// another sync would succeed without writing them. Every earlier batch was durable before the next was written.
	return s.writeDurably(frames[lastBatchPosition:s.end-s.start], int64(segmentHeaderSize+lastBatchPosition))
}

func (s *segment) replayFrames(config Config, frames []byte) (lastBatchPosition int, err error) {
	for position := 0; position < len(frames); {
		record, isBatchStart := s.decodeFrame(frames[position:])
		if record == nil {
			if position = s.findBatchStart(frames, position); position < len(frames) {
				config.OnCorruption(s.end)
			}
			continue
		}
		if isBatchStart {
			lastBatchPosition = position
		}
		location := Location{Offset: s.start + uint64(position), Size: uint32(frameHeaderSize + len(record))}
		if err := config.OnRecord(location, record); err != nil {
			return 0, fmt.Errorf("record at offset %d: %w", location.Offset, err)
		}
		position, s.end = position+int(location.Size), location.GetEnd()
	}
	return lastBatchPosition, nil
}

// findBatchStart returns the position of the first intact batch after position, or len(frames).
func (s *segment) findBatchStart(frames []byte, position int) int {
	salt := binary.LittleEndian.AppendUint32(nil, s.salt)
	for {
		distance := bytes.Index(frames[position+1:], salt)
		if distance < 0 {
			return len(frames)
		}
		position += 1 + distance
		if _, isBatchStart := s.decodeFrame(frames[position:]); isBatchStart {
			return position
		}
	}
}
