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
			return nil, status.Errorf(status.Invalid, "read request body after %d bytes: %v", len(buffer), err)
		}
	}
	return buffer, nil
}
