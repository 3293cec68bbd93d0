package spill

import (
	"bufio"
	"bytes"
	"io"

	"gitfleet/internal/support/tempfile"
)

// fileReader releases its buffer when it is closed.
type fileReader struct {
	*bufio.Reader
	buffer *Buffer
}

// NewReader streams content, the unread result of buffer.Map, and takes over buffer, which may be nil.
// Unlike a mapping, it verifies each byte before it returns it.
func NewReader(content []byte, buffer *Buffer) io.ReadCloser {
	if buffer == nil || buffer.mapping == nil {
		return memoryReader{bytes.NewReader(content), buffer}
	}
	buffer.needsVerification = false
	source := io.NewSectionReader(recordingReader{buffer.file}, 0, buffer.file.Size())
	return fileReader{bufio.NewReaderSize(source, tempfile.BlockBytes), buffer}
}

func (r fileReader) Close() error {
	r.buffer.Release()
	return nil
}

// recordingReader reports damage to VerifyReads too, so it does not matter how a caller interprets the error.
type recordingReader struct{ file *tempfile.File }

// ReadAt is called only for ranges within the file.
func (r recordingReader) ReadAt(output []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(output, offset)
	return count, recordDamage(err)
}

type memoryReader struct {
	*bytes.Reader
	buffer *Buffer
}

func (r memoryReader) Close() error {
	r.Reset(nil)
	r.buffer.Release()
	return nil
}
