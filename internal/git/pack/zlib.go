package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"

	"gitfleet/internal/git/inflate"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

// Bytes is a pack in memory.
type Bytes []byte

// ReadAt implements io.ReaderAt.
func (b Bytes) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(b).ReadAt(buffer, offset)
}

// Inflater is a pooled reader of one zlib stream whose inflated size is known.
type Inflater struct {
	remaining int64
	// chunk is decoded and not yet read. err follows it.
	chunk []byte
	err   error

	section io.SectionReader
	input   *inflate.Input
	decoder *inflate.Decoder
}

var inflaterPool = sync.Pool{New: func() any { return &Inflater{input: new(inflate.Input), decoder: new(inflate.Decoder)} }}

// OpenEntry returns a reader of the inflated data of an entry of source.
func OpenEntry(source io.ReaderAt, entry Entry) *Inflater {
	f := inflaterPool.Get().(*Inflater)
	f.section = *io.NewSectionReader(source, entry.Offset+int64(entry.HeaderLength), entry.Length-int64(entry.HeaderLength))
	f.input.Reset(&f.section)
	f.startStream(entry.DataSize)
	return f
}

// startStream starts a stream of size inflated bytes at the current offset of f.input.
func (f *Inflater) startStream(size int64) {
	f.remaining, f.chunk, f.err = size, nil, nil
	f.decoder.Reset(f.input)
}

// fillChunk reports whether f.chunk has data; otherwise f.err is set.
func (f *Inflater) fillChunk() bool {
	for len(f.chunk) == 0 && f.err == nil {
		chunk, isLast, err := f.decoder.DecodeChunk()
		f.remaining -= int64(len(chunk))
		switch {
		case errors.Is(err, inflate.ErrCorrupt):
			f.err = newInvalidError("%w", err)
		case err != nil:
			f.err = err
		case f.remaining < 0 || isLast && f.remaining > 0:
			f.err = newInvalidError("entry data does not have its declared size")
		case isLast:
			f.chunk, f.err = chunk, io.EOF
		default:
			f.chunk = chunk
		}
	}
	return len(f.chunk) > 0
}

// Read implements io.Reader.
func (f *Inflater) Read(buffer []byte) (int, error) {
	if !f.fillChunk() {
		return 0, f.err
	}
	count := copy(buffer, f.chunk)
	f.chunk = f.chunk[count:]
	return count, nil
}

// WriteTo implements io.WriterTo without copying.
func (f *Inflater) WriteTo(output io.Writer) (total int64, err error) {
	for f.fillChunk() {
		count, err := output.Write(f.chunk)
		if total, f.chunk = total+int64(count), f.chunk[count:]; err != nil {
			return total, err
		}
	}
	if f.err == io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the source.
		return total, nil
	}
	return total, f.err
}

// readWhole returns all of a stream of at most inflate.MinChunkSize bytes without copying it.
// The result is valid until the next use of f.
func (f *Inflater) readWhole() ([]byte, error) {
	if f.fillChunk(); f.err != io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the source.
		return nil, f.err
	}
	return f.chunk, nil
}

// readAll returns the stream's content, which is valid until the next use of f and until the
// buffer is released. The buffer is nil for a short stream.
func (f *Inflater) readAll(space *spill.Space) ([]byte, *spill.Buffer, error) {
	if f.remaining <= inflate.MinChunkSize {
		content, err := f.readWhole()
		return content, nil, err
	}
	return f.readIntoBuffer(space)
}

func (f *Inflater) readIntoBuffer(space *spill.Space) ([]byte, *spill.Buffer, error) {
	buffer := space.NewBuffer(f.remaining)
	_, err := f.WriteTo(buffer)
	return mapBuffer(buffer, err)
}

// Close returns the Inflater to its pool. It must be called at most once.
func (f *Inflater) Close() error {
	f.input.Reset(nil)
	f.section = io.SectionReader{}
	inflaterPool.Put(f)
	return nil
}

var deflaters = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}

// Deflate writes content to output as one zlib stream.
func Deflate(output io.Writer, content io.Reader) error {
	deflater := deflaters.Get().(*zlib.Writer)
	defer deflaters.Put(deflater)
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

// AppendUncompressedEntry is AppendEntry for less than 64 KiB of data, which it puts in one stored block.
func AppendUncompressedEntry(buffer []byte, header EntryHeader, data []byte) []byte {
	const streamHeader, finalStoredBlock = "\x78\x01", "\x01"
	header.DataSize = int64(len(data))
	buffer = append(AppendEntryHeader(buffer, header), streamHeader+finalStoredBlock...)
	buffer = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(buffer, uint16(len(data))), ^uint16(len(data)))
	return binary.BigEndian.AppendUint32(append(buffer, data...), adler32.Checksum(data))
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
