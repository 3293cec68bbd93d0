package repack

import (
	"bufio"
	"hash"
	"io"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

const writeBufferSize = 64 << 10

// packWriter writes a pack and tracks its size. A write error is kept and returned by
// every later write and by finish.
type packWriter struct {
	output   io.Writer
	buffered *bufio.Writer
	checksum hash.Hash
	offset   int64
}

func newPackWriter(output io.Writer, format object.Format, objectCount uint32) *packWriter {
	w := &packWriter{output: output, checksum: format.NewChecksum()}
	w.buffered = bufio.NewWriterSize(io.MultiWriter(output, w.checksum), writeBufferSize)
	_, _ = w.Write(pack.AppendHeader(w.buffered.AvailableBuffer(), objectCount))
	return w
}

func (w *packWriter) Write(data []byte) (int, error) {
	w.offset += int64(len(data))
	return w.buffered.Write(data)
}

func (w *packWriter) writeBytes(data []byte) error {
	_, err := w.Write(data)
	return err
}

func (w *packWriter) writeHeader(header pack.EntryHeader) (length int) {
	encoded := pack.AppendEntryHeader(w.buffered.AvailableBuffer(), header)
	_, _ = w.Write(encoded)
	return len(encoded)
}

// finish appends the checksum, which offset does not count.
func (w *packWriter) finish() error {
	if err := w.buffered.Flush(); err != nil {
		return err
	}
	_, err := w.output.Write(w.checksum.Sum(nil))
	return err
}
