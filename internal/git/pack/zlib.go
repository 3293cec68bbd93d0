package pack

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zlib"

	"gitfleet/internal/git/object"
)

const inflateBufferSize = 32 << 10

// Inflater is a pooled reader of one zlib stream whose inflated size is known. It returns
// the last byte only after it has verified the stream's end and checksum.
type Inflater struct {
	stream    io.ReadCloser
	remaining int64
	err       error

	memory   bytes.Reader
	section  io.SectionReader
	buffered *bufio.Reader
	scratch  []byte
}

var inflaterPool = sync.Pool{New: func() any {
	return &Inflater{buffered: bufio.NewReaderSize(nil, inflateBufferSize), scratch: make([]byte, inflateBufferSize)}
}}

// Bytes is a pack in memory. As an io.ReaderAt it lets this package avoid copies.
type Bytes []byte

// ReadAt implements io.ReaderAt.
func (b Bytes) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(b).ReadAt(buffer, offset)
}

// OpenEntry returns a reader of the inflated data of an entry of source.
func OpenEntry(source io.ReaderAt, entry Entry) *Inflater {
	f := inflaterPool.Get().(*Inflater)
	start, end := entry.Offset+int64(entry.HeaderLength), entry.Offset+entry.Length
	if data, ok := source.(Bytes); ok && end <= int64(len(data)) {
		f.memory.Reset(data[start:end])
		f.reset(&f.memory, entry.DataSize)
	} else {
		f.section = *io.NewSectionReader(source, start, end-start)
		f.buffered.Reset(&f.section)
		f.reset(f.buffered, entry.DataSize)
	}
	return f
}

// reset starts a stream. Because input is an io.ByteReader, nothing after the stream is consumed.
func (f *Inflater) reset(input flate.Reader, size int64) {
	f.remaining = size
	if f.stream == nil {
		f.stream, f.err = zlib.NewReader(input)
	} else {
		f.err = f.stream.(zlib.Resetter).Reset(input, nil)
	}
	f.err = classifyStreamError(f.err)
}

// classifyStreamError separates errors of the zlib stream from those of its source.
func classifyStreamError(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newInvalidError("entry data is truncated")
	}
	_, isCorrupt := errors.AsType[flate.CorruptInputError](err)
	if isCorrupt || errors.Is(err, zlib.ErrChecksum) || errors.Is(err, zlib.ErrHeader) || errors.Is(err, zlib.ErrDictionary) {
		return newInvalidError("%w", err)
	}
	return err
}

// Read implements io.Reader.
func (f *Inflater) Read(buffer []byte) (int, error) {
	if f.err != nil {
		return 0, f.err
	}
	count, err := io.ReadFull(f.stream, buffer[:min(int64(len(buffer)), f.remaining)])
	f.remaining -= int64(count)
	if f.err = classifyStreamError(err); f.err != nil {
		return 0, f.err
	}
	if f.remaining == 0 {
		if f.err = f.verifyEnd(); f.err != nil {
			return 0, f.err
		}
		f.err = io.EOF
	}
	return count, f.err
}

func (f *Inflater) verifyEnd() error {
	count, err := io.ReadFull(f.stream, f.scratch[:1])
	if count > 0 {
		return newInvalidError("entry data exceeds its declared size")
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return classifyStreamError(err)
}

// WriteTo implements io.WriterTo without allocating.
func (f *Inflater) WriteTo(output io.Writer) (total int64, err error) {
	for f.err == nil {
		count, _ := f.Read(f.scratch) // The error is kept in f.err.
		if _, err := output.Write(f.scratch[:count]); err != nil {
			return total, err
		}
		total += int64(count)
	}
	if errors.Is(f.err, io.EOF) {
		return total, nil
	}
	return total, f.err
}

// Close returns the Inflater to its pool. It must be called at most once.
func (f *Inflater) Close() error {
	f.memory.Reset(nil)
	f.section = io.SectionReader{}
	inflaterPool.Put(f)
	return nil
}

// InflateEntry writes the inflated data of an entry of source to output.
func InflateEntry(output io.Writer, source io.ReaderAt, entry Entry) error {
	inflater := OpenEntry(source, entry)
	defer inflater.Close()
	_, err := inflater.WriteTo(output)
	return err
}

var deflaterPool = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}

// Deflate writes content to output as one zlib stream.
func Deflate(output io.Writer, content io.Reader) error {
	deflater := deflaterPool.Get().(*zlib.Writer)
	defer deflaterPool.Put(deflater)
	deflater.Reset(output)
	if _, err := io.Copy(deflater, content); err != nil {
		return err
	}
	return deflater.Close()
}

// AppendEntry encodes an entry with the given data. It sets header.DataSize.
func AppendEntry(buffer []byte, header EntryHeader, data []byte) []byte {
	header.DataSize = int64(len(data))
	output := bytes.NewBuffer(AppendEntryHeader(buffer, header))
	_ = Deflate(output, bytes.NewReader(data)) // Neither side can fail.
	return output.Bytes()
}

// AppendObject encodes an object as an entry that is not a delta.
func AppendObject(buffer []byte, objectType object.Type, content []byte) []byte {
	return AppendEntry(buffer, EntryHeader{Kind: Kind(objectType)}, content)
}

// AppendChecksum completes data, which holds a pack's header and entries.
func AppendChecksum(data []byte, format object.Format) []byte {
	checksum := format.NewChecksum()
	checksum.Write(data)
	return checksum.Sum(data)
}
