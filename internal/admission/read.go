package admission

import (
	"context"
	"io"

	"gitfleet/internal/status"
)

const initialBufferBytes = 4 << 10

// ReadBody buffers reader under the ticket's reservation. It stops at EOF or after limit+1
// bytes, so a result longer than limit means that the body exceeds limit. sizeHint is the
// expected size, or negative if it is unknown.
func (t *Ticket) ReadBody(ctx context.Context, reader io.Reader, sizeHint, limit int64) ([]byte, error) {
	capacity := min(sizeHint, limit) + 1
	if sizeHint < 0 {
		capacity = min(initialBufferBytes, limit+1)
	}
	var buffer []byte
	for int64(len(buffer)) <= limit {
		if len(buffer) == cap(buffer) {
			if err := t.Reserve(ctx, capacity); err != nil {
				return nil, err
			}
			buffer = append(make([]byte, 0, capacity), buffer...)
			capacity = min(4*capacity, limit+1)
		}
		count, err := reader.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+count]
		if err == io.EOF {
			break
		}
		if err != nil {
			return nil, newReadError(int64(len(buffer)), err)
		}
	}
	return buffer, nil
}

// NewReservingReader returns a reader that raises the ticket's reservation to cover the bytes
// read so far, for a caller that keeps them in memory.
func (t *Ticket) NewReservingReader(ctx context.Context, reader io.Reader) io.Reader {
	return &reservingReader{ctx: ctx, ticket: t, reader: reader}
}

type reservingReader struct {
	ctx    context.Context
	ticket *Ticket
	reader io.Reader
	size   int64
}

func (r *reservingReader) Read(buffer []byte) (int, error) {
	if r.size > r.ticket.reservedBytes {
		if err := r.ticket.Reserve(r.ctx, 2*r.size); err != nil {
			return 0, err
		}
	}
	count, err := r.reader.Read(buffer)
	r.size += int64(count)
	if err != nil && err != io.EOF {
		return count, newReadError(r.size, err)
	}
	return count, err
}

func newReadError(offset int64, err error) error {
	return status.Errorf(status.Invalid, "read request body after %d bytes: %v", offset, err)
}
