package pack

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"hash"
	"io"
	"sync"

	"gitfleet/internal/git/object"
)

const scanBufferSize = 256 << 10

// checksumReader counts the bytes of a stream and hashes all but the last digest.Size().
type checksumReader struct {
	stream    io.Reader
	digest    hash.Hash
	byteCount int64
	tail      []byte
	// err is a failure of the stream, which takes precedence over the parse error it causes.
	err error
}

func (r *checksumReader) Read(buffer []byte) (int, error) {
	count, err := r.stream.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the transport.
		r.err = err
	}
	r.byteCount += int64(count)
	excess := max(len(r.tail)+count-r.digest.Size(), 0)
	fromTail := min(excess, len(r.tail))
	r.digest.Write(r.tail[:fromTail])
	r.digest.Write(buffer[:excess-fromTail])
	r.tail = append(append(r.tail[:0], r.tail[fromTail:]...), buffer[excess-fromTail:count]...)
	return count, err
}

// scanner reads a pack sequentially.
type scanner struct {
	format object.Format
	source checksumReader
	input  *bufio.Reader
	delta  prefixWriter
}

var scannerPool = sync.Pool{New: func() any { return &scanner{input: bufio.NewReaderSize(nil, scanBufferSize)} }}

func newScanner(format object.Format, stream io.Reader) *scanner {
	s := scannerPool.Get().(*scanner)
	s.format = format
	s.source = checksumReader{stream: stream, digest: format.NewChecksum(), tail: s.source.tail[:0]}
	s.input.Reset(&s.source)
	return s
}

func (s *scanner) release() {
	s.source.stream = nil
	scannerPool.Put(s)
}

func (s *scanner) getOffset() int64 { return s.source.byteCount - int64(s.input.Buffered()) }

// explainError returns the stream's failure if there was one, and otherwise err.
func (s *scanner) explainError(err error) error {
	if s.source.err != nil {
		return fmt.Errorf("read pack at offset %d: %w", s.source.byteCount, s.source.err)
	}
	return err
}

// peekBytes returns the next size bytes, or fewer if the stream ends or fails.
func (s *scanner) peekBytes(size int) []byte {
	data, _ := s.input.Peek(size) // explainError reports a failure.
	return data
}

func (s *scanner) readHeader() (objectCount uint32, err error) {
	if objectCount, err = ParseHeader(s.peekBytes(HeaderSize)); err != nil {
		return 0, s.explainError(err)
	}
	_, _ = s.input.Discard(HeaderSize) // The bytes are buffered.
	return objectCount, checkLimit("object count", int64(objectCount), MaxObjectCount)
}

func (s *scanner) readEntryHeader() (EntryHeader, Entry, error) {
	header, length, err := ParseEntryHeader(s.format, s.peekBytes(MaxEntryHeaderSize))
	entry := Entry{Offset: s.getOffset(), HeaderLength: length, Kind: header.Kind, DataSize: header.DataSize}
	if err != nil {
		return header, entry, err
	}
	_, _ = s.input.Discard(length) // The bytes are buffered.
	return header, entry, checkLimit("pack size in bytes", entry.Offset, MaxPackBytes)
}

func (s *scanner) inflateData(output io.Writer, size int64) error {
	inflater := inflaterPool.Get().(*Inflater)
	defer inflater.Close()
	inflater.reset(s.input, size)
	_, err := inflater.WriteTo(output)
	return err
}

func (s *scanner) verifyTrailer() error {
	trailer := s.peekBytes(s.format.Size() + 1)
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

// scan is the first pass. It returns the offset of the checksum. It learns the size of
// every object, so a pack that inflates beyond the limits is refused before any delta is applied.
func (x *indexer) scan(ctx context.Context, input *scanner) (endOffset int64, err error) {
	for position := range x.builder.index.count {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		offset := input.getOffset()
		if err := x.scanEntry(input, position); err != nil {
			return 0, input.explainError(fmt.Errorf("%w (entry at offset %d)", err, offset))
		}
	}
	return input.getOffset(), input.explainError(input.verifyTrailer())
}

func (x *indexer) scanEntry(input *scanner, position uint32) error {
	header, entry, err := input.readEntryHeader()
	if err != nil {
		return err
	}
	// The type of a delta is unknown until it is resolved; a blob has the highest limit.
	entry.Type, entry.Size = object.TypeBlob, entry.DataSize
	if !entry.Kind.IsDelta() {
		entry.Type = object.Type(entry.Kind)
	}
	if err := x.admitEntry(&entry); err != nil {
		return err
	}
	var id object.ID
	if entry.Kind.IsDelta() {
		x.deltas.add(position, header)
		err = x.scanDelta(input, &entry)
	} else {
		id, err = x.scanObject(input, position, &entry)
	}
	x.builder.Add(id[:x.Format.Size()], &entry)
	return err
}

func (x *indexer) admitEntry(entry *Entry) error {
	if err := checkObjectSize(entry.Type, entry.Size); err != nil {
		return err
	}
	return x.chargeInflation(entry.Size, entry.Offset)
}

// scanDelta sets entry.Size to the size of the delta's result.
func (x *indexer) scanDelta(input *scanner, entry *Entry) (err error) {
	input.delta.length = 0
	if err := input.inflateData(&input.delta, entry.DataSize); err != nil {
		return err
	}
	if _, entry.Size, _, err = parseDeltaHeader(input.delta.data[:input.delta.length]); err != nil {
		return err
	}
	return x.admitEntry(entry)
}

func (x *indexer) scanObject(input *scanner, position uint32, entry *Entry) (id object.ID, err error) {
	hasher := x.Format.NewHasher(entry.Type, entry.Size)
	if entry.Type == object.TypeBlob && entry.Size > MaxVisitedBlobBytes {
		if err := input.inflateData(hasher, entry.Size); err != nil {
			return id, err
		}
		return finishHash(hasher)
	}
	buffer := x.Space.NewBuffer(entry.Size)
	content, buffer, err := mapBuffer(buffer, input.inflateData(buffer, entry.Size))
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
