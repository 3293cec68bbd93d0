package inflate

import (
	"encoding/binary"
	"io"
)

const (
	inputSize = 64 << 10
	// maxLookahead covers the longest block header. The buffer is padded by as much, so
	// that the decoder checks for the end of the input only between batches of symbols.
	maxLookahead = 1024
)

// Input buffers a reader that contains zlib streams and, optionally, other data between them.
type Input struct {
	reader io.Reader
	// err is the result of the last read; once it is set, data[:end] is all there is.
	err error
	// discardedBytes is the stream offset of data[0].
	discardedBytes int64
	bitOffset      uint
	end            int
	data           [inputSize + maxLookahead]byte
}

// Reset discards the buffered data and switches to reader.
func (in *Input) Reset(reader io.Reader) {
	in.reader, in.err, in.discardedBytes, in.bitOffset, in.end = reader, nil, 0, 0, 0
}

// GetOffset returns the number of bytes consumed since Reset.
func (in *Input) GetOffset() int64 { return in.discardedBytes + int64(in.bitOffset/8) }

// Err returns the failure of the reader, which is never io.EOF itself.
func (in *Input) Err() error {
	if in.err == io.EOF { //nolint:errorlint // A wrapped EOF is a failure of a transport.
		return nil
	}
	return in.err
}

// Peek returns the next size bytes, at most 64 KiB, or fewer if the reader ends or fails.
func (in *Input) Peek(size int) []byte {
	if start := int(in.bitOffset / 8); in.end-start < size && in.err == nil {
		in.end = copy(in.data[:], in.data[start:in.end])
		in.discardedBytes += int64(start)
		in.bitOffset %= 8
		for in.end < size && in.err == nil {
			var count int
			count, in.err = in.reader.Read(in.data[in.end:inputSize])
			in.end += count
		}
	}
	start := min(int(in.bitOffset/8), in.end)
	return in.data[start:min(start+size, in.end)]
}

// Discard consumes size bytes that Peek has returned.
func (in *Input) Discard(size int) { in.bitOffset += 8 * uint(size) }

func (in *Input) isOverrun() bool { return in.bitOffset > 8*uint(in.end) }

// loadBits returns at least 57 bits from bitOffset. Bits beyond the end are arbitrary.
func (in *Input) loadBits(bitOffset uint) uint64 {
	return binary.LittleEndian.Uint64(in.data[bitOffset/8:][:8]) >> (bitOffset % 8)
}

func (in *Input) readBits(count uint) int {
	value := in.loadBits(in.bitOffset) & (1<<count - 1)
	in.bitOffset += count
	return int(value)
}

// readBytes skips to a byte boundary and consumes size bytes.
func (in *Input) readBytes(size int) ([]byte, error) {
	in.bitOffset = (in.bitOffset + 7) &^ 7
	data := in.Peek(size)
	if len(data) < size {
		return nil, errTruncated
	}
	in.Discard(size)
	return data, nil
}
