package actor

import (
	"bufio"
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
)

// maxFileIndexBytes is the largest index that is inline beside a pack in a file. It saves a push of
// few objects the replication of a second file.
const maxFileIndexBytes = 4 << 10

// partWriter receives a pack or an index. It keeps up to maxBufferedBytes in memory, and streams
// anything larger to an extent of a stage. The caller calls abort when it is done.
type partWriter struct {
	ctx              context.Context
	extents          *chunkcache.Client
	id               model.ExtentID
	maxBufferedBytes int

	buffer []byte
	// file and output are nil until the content is written to the extent.
	file   *chunkcache.Writer
	output *bufio.Writer
}

func (h *Host) newPartWriter(ctx context.Context, id model.ExtentID, maxBufferedBytes int) *partWriter {
	return &partWriter{ctx: ctx, extents: h.extents, id: id, maxBufferedBytes: maxBufferedBytes}
}

func (w *partWriter) Write(data []byte) (int, error) {
	if w.file == nil && len(w.buffer)+len(data) <= w.maxBufferedBytes {
		w.buffer = append(w.buffer, data...)
		return len(data), nil
	}
	if err := w.switchToFile(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

func (w *partWriter) switchToFile() (err error) {
	if w.file != nil {
		return nil
	}
	if w.file, err = w.extents.Create(w.ctx, w.id); err != nil {
		return err
	}
	w.output = bufio.NewWriterSize(w.file, 64<<10)
	_, err = w.output.Write(w.buffer)
	w.buffer = nil
	return err
}

// commit returns the content if that is in memory and at most maxInlineBytes, or else its durable extent.
func (w *partWriter) commit(maxInlineBytes int) ([]byte, *model.Extent, error) {
	if w.file == nil && len(w.buffer) <= maxInlineBytes {
		return w.buffer, nil, nil
	}
	if err := w.switchToFile(); err != nil {
		return nil, nil, err
	}
	if err := w.output.Flush(); err != nil {
		return nil, nil, err
	}
	extent, err := w.file.Commit()
	return nil, &extent, err
}

func (w *partWriter) abort() {
	if w.file != nil {
		w.file.Abort()
	}
}
