package pack

import (
	"errors"
	"io"
	"slices"
)

const maxWindowBytes = 128 << 10

// Window reads ahead in the pack from which entries are being copied. Most entries have about
// 100 bytes, and each read of a blob costs a system call and the checksum of a whole block.
// The zero value is ready for use.
type Window struct {
	source io.ReaderAt
	// data is the part of source that starts at offset.
	offset int64
	data   []byte
}

// CopyRange passes the bytes of source from start up to end to write. source is Bytes or comparable.
func (w *Window) CopyRange(write func([]byte) error, source io.ReaderAt, start, end int64) error {
	if inMemory, ok := source.(Bytes); ok {
		return write(inMemory[start:end])
	}
	for start < end {
		if source != w.source || start < w.offset || start >= w.offset+int64(len(w.data)) {
			if err := w.readWindow(source, start, end); err != nil {
				return err
			}
		}
		part := w.data[start-w.offset : min(end-w.offset, int64(len(w.data)))]
		if err := write(part); err != nil {
			return err
		}
		start += int64(len(part))
	}
	return nil
}

// readWindow moves the window to start. The window doubles while access is sequential. After a
// jump it covers only the range up to end, so that no order of delta bases multiplies the reads.
func (w *Window) readWindow(source io.ReaderAt, start, end int64) error {
	size := end - start
	if doubled := 2 * int64(len(w.data)); source == w.source && w.offset <= start && start < w.offset+doubled {
		size = max(size, doubled)
	}
	size = min(size, maxWindowBytes)
	buffer := slices.Grow(w.data[:0], int(size))[:size]
	count, err := source.ReadAt(buffer, start)
	w.source, w.offset, w.data = source, start, buffer[:count]
	if errors.Is(err, io.EOF) && count > 0 {
		return nil
	}
	return err
}
