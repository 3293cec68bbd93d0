package repack

import (
	"io"

	"gitfleet/internal/git/odb"
)

const sourceWindowBytes = 128 << 10

// sourceWindow reads ahead in the pack that is being merged. Most entries have about 100 bytes,
// and each read of a blob costs a system call and the checksum of a whole block.
type sourceWindow struct {
	source *odb.Pack
	// data is the part of source that starts at offset.
	offset int64
	data   []byte
}

// copyRange writes the bytes of source from start up to end.
func (w *sourceWindow) copyRange(output io.Writer, source *odb.Pack, start, end int64) error {
	for start < end {
		if source != w.source || start < w.offset || start >= w.offset+int64(len(w.data)) {
			if err := w.readWindow(source, start, end); err != nil {
				return err
			}
		}
		count, err := output.Write(w.data[start-w.offset : min(end-w.offset, int64(len(w.data)))])
		if start += int64(count); err != nil {
			return err
		}
	}
	return nil
}

// readWindow moves the window to start. The window doubles while access is sequential. After a
// jump it covers only the range up to end, so that no order of delta bases multiplies the reads.
func (w *sourceWindow) readWindow(source *odb.Pack, start, end int64) error {
	size := end - start
	if doubled := 2 * int64(len(w.data)); source == w.source && w.offset <= start && start < w.offset+doubled {
		size = max(size, doubled)
	}
	if w.data == nil {
		w.data = make([]byte, sourceWindowBytes)
	}
	w.source, w.offset, w.data = source, start, w.data[:min(size, sourceWindowBytes, source.Index.GetPackSize()-start)]
	_, err := io.ReadFull(io.NewSectionReader(source.Data, start, int64(len(w.data))), w.data)
	return err
}
