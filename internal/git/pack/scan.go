package pack

import (
	"bytes"
	"context"
	"fmt"
	"hash"
	"io"

	"gitfleet/internal/git/inflate"
	"gitfleet/internal/git/object"
)

// checksumReader hashes all but the last digest.Size() bytes of a stream.
type checksumReader struct {
	stream io.Reader
	digest hash.Hash
	tail   []byte
}

func (r *checksumReader) Read(buffer []byte) (int, error) {
	count, err := r.stream.Read(buffer)
	excess := max(len(r.tail)+count-r.digest.Size(), 0)
	fromTail := min(excess, len(r.tail))
	r.digest.Write(r.tail[:fromTail])
	r.digest.Write(buffer[:excess-fromTail])
	r.tail = append(append(r.tail[:0], r.tail[fromTail:]...), buffer[excess-fromTail:count]...)
	return count, err
}

// scanner reads a pack sequentially.
type scanner struct {
	format   object.Format
	source   checksumReader
	inflater *Inflater
	input    *inflate.Input
	delta    prefixWriter
}

func newScanner(format object.Format, stream io.Reader) *scanner {
	inflater := inflaterPool.Get().(*Inflater)
	s := &scanner{format: format, source: checksumReader{stream: stream, digest: format.NewChecksum()}, inflater: inflater, input: inflater.input}
	s.input.Reset(&s.source)
	return s
}

// selectError returns the stream's failure if there was one, and otherwise err.
func (s *scanner) selectError(err error) error {
	if s.input.Err() != nil {
		return fmt.Errorf("read pack after offset %d: %w", s.input.GetOffset(), s.input.Err())
	}
	return err
}

func (s *scanner) readHeader() (objectCount uint32, err error) {
	if objectCount, err = ParseHeader(s.input.Peek(HeaderSize)); err != nil {
		return 0, s.selectError(err)
	}
	s.input.Discard(HeaderSize)
	return objectCount, checkLimit("object count", int64(objectCount), MaxObjectCount)
}

func (s *scanner) readEntryHeader() (EntryHeader, Entry, error) {
	header, length, err := ParseEntryHeader(s.format, s.input.Peek(MaxEntryHeaderSize))
	entry := Entry{Offset: s.input.GetOffset(), HeaderLength: length, Kind: header.Kind, DataSize: header.DataSize}
	if err != nil {
		return header, entry, err
	}
	s.input.Discard(length)
	return header, entry, checkLimit("pack size in bytes", entry.Offset, MaxPackBytes)
}

func (s *scanner) inflateData(output io.Writer, size int64) error {
	s.inflater.startStream(size)
	_, err := s.inflater.WriteTo(output)
	return err
}

func (s *scanner) verifyTrailer() error {
	trailer := s.input.Peek(s.format.Size() + 1)
	switch {
	case len(trailer) < s.format.Size():
		return newInvalidError("checksum is truncated")
	case len(trailer) > s.format.Size():
		return newInvalidError("data follows the checksum")
	case !bytes.Equal(trailer, s.source.digest.Sum(nil)):
		return newInvalidError("checksum %x does not match the content", trailer)
	}
	return nil
}

// prefixWriter keeps the header of a delta and discards the instructions.
type prefixWriter struct {
	data   [maxDeltaHeaderSize]byte
	length int
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	w.length += copy(w.data[w.length:], data)
	return len(data), nil
}

// scanEntries is the first pass. It returns the offset of the checksum. It learns the size of
// every object, so a pack that inflates beyond the limits is refused before any delta is applied.
func (x *indexer) scanEntries(ctx context.Context, source *scanner) (endOffset int64, err error) {
	for position := range x.builder.index.count {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		offset := source.input.GetOffset()
		if err := x.scanEntry(source, position); err != nil {
			return 0, source.selectError(fmt.Errorf("%w (entry at offset %d)", err, offset))
		}
	}
	return source.input.GetOffset(), source.selectError(source.verifyTrailer())
}

func (x *indexer) scanEntry(source *scanner, position uint32) error {
	header, entry, err := source.readEntryHeader()
	if err != nil {
		return err
	}
	// The type of a delta is unknown until it is resolved; a blob has the highest limit.
	entry.Type, entry.Size = object.TypeBlob, entry.DataSize
	if !entry.Kind.IsDelta() {
		entry.Type = object.Type(entry.Kind)
	}
	if err := x.checkEntry(&entry); err != nil {
		return err
	}
	var id object.ID
	if entry.Kind.IsDelta() {
		x.deltas.add(position, header)
		err = x.scanDelta(source, &entry)
	} else {
		id, err = x.scanObject(source, position, &entry)
	}
	x.builder.Add(id[:x.Format.Size()], &entry)
	return err
}

func (x *indexer) checkEntry(entry *Entry) error {
	if err := checkObjectSize(entry.Type, entry.Size); err != nil {
		return err
	}
	return x.chargeInflation(entry.Size, entry.Offset)
}

// minDeltaBytes is the size of the shortest delta that Git applies.
const minDeltaBytes = 4

// scanDelta sets entry.Size to the size of the delta's result.
func (x *indexer) scanDelta(source *scanner, entry *Entry) error {
	if entry.DataSize < minDeltaBytes {
		return newInvalidError("a delta has %d bytes, but Git requires at least %d", entry.DataSize, minDeltaBytes)
	}
	delta, err := source.readDeltaPrefix(entry.DataSize)
	if err != nil {
		return err
	}
	if _, entry.Size, _, err = parseDeltaHeader(delta); err != nil {
		return err
	}
	if offset := x.keptDeltas.Len(); offset+entry.DataSize <= maxKeptDeltaBytes {
		entry.Base = uint32(1 + offset)
		x.keptDeltas.Append(delta)
	}
	return x.checkEntry(entry)
}

// readDeltaPrefix consumes a delta of size bytes. It returns all of it if size is at most
// maxKeptDeltaBytes, and otherwise its header.
func (s *scanner) readDeltaPrefix(size int64) ([]byte, error) {
	if size <= maxKeptDeltaBytes {
		s.inflater.startStream(size)
		return s.inflater.readWhole()
	}
	s.delta.length = 0
	err := s.inflateData(&s.delta, size)
	return s.delta.data[:s.delta.length], err
}

func (x *indexer) scanObject(source *scanner, position uint32, entry *Entry) (id object.ID, err error) {
	hasher := x.Format.NewHasher(entry.Type, entry.Size)
	if entry.Type == object.TypeBlob && entry.Size > MaxVisitedBlobBytes {
		if err := source.inflateData(hasher, entry.Size); err != nil {
			return id, err
		}
		return finishHash(hasher)
	}
	source.inflater.startStream(entry.Size)
	content, buffer, err := source.inflater.readAll(x.Space)
	if err != nil {
		return id, err
	}
	defer buffer.Release()
	_, _ = hasher.Write(content)
	if id, err = finishHash(hasher); err != nil {
		return id, err
	}
	return id, x.acceptObject(0, Object{Position: position, ID: id, Type: entry.Type, Content: content})
}
