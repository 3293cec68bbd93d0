package admission

import (
	"context"
	"errors"
	"io"

	"gitfleet/internal/support/status"
	"gitfleet/internal/support/tempfile"
)

const initialBufferBytes = 4 << 10

// ReadBody returns a request body in reserved memory. It stops at EOF or after limit+1 bytes, so
// a result longer than limit means that the body exceeds limit. sizeHint is the expected size,
// or negative if it is unknown. The reservation gives up its slot until the client has sent the body.
func (t *Reservation) ReadBody(ctx context.Context, reader io.Reader, sizeHint, limit int64) (body []byte, err error) {
	class := t.class
	t.Leave()
	body, isComplete, err := readPrefix(reader, sizeHint, min(limit, unreservedBytes))
	if err == nil && !isComplete && int64(len(body)) <= limit {
		body, err = t.readLargeBody(ctx, body, io.LimitReader(reader, limit+1-int64(len(body))), min(max(sizeHint, 0), limit))
	}
	t.bodySize = int64(len(body))
	if err == nil && class != nil {
		err = t.Enter(ctx, class)
	}
	return body, err
}

// ForgetBody declares that the caller no longer references the result of ReadBody, so a transfer does not charge it.
func (t *Reservation) ForgetBody() { t.bodySize = 0 }

// readPrefix reads until EOF or up to limit+1 bytes.
func readPrefix(reader io.Reader, sizeHint, limit int64) (prefix []byte, isComplete bool, err error) {
	if sizeHint < 0 {
		sizeHint = initialBufferBytes
	}
	prefix = make([]byte, 0, min(sizeHint, limit)+1)
	for int64(len(prefix)) <= limit {
		if len(prefix) == cap(prefix) {
			prefix = append(make([]byte, 0, limit+1), prefix...)
		}
		count, err := reader.Read(prefix[len(prefix):cap(prefix)])
		prefix = prefix[:len(prefix)+count]
		if err == io.EOF {
			return prefix, true, nil
		}
		if err != nil {
			return nil, false, NewReadError(int64(len(prefix)), err)
		}
	}
	return prefix, false, nil
}

func (t *Reservation) readLargeBody(ctx context.Context, prefix []byte, rest io.Reader, expectedBytes int64) ([]byte, error) {
	buffer, err := t.HoldBytes(ctx, prefix)
	if err != nil {
		return nil, err
	}
	defer buffer.Close()
	if err := t.AdmitBody(ctx, expectedBytes); err != nil {
		return nil, err
	}
	if _, err := io.CopyBuffer(buffer, rest, prefix); err != nil {
		return nil, NewReadError(buffer.Size(), err)
	}
	if err := t.AdmitBody(ctx, buffer.Size()-expectedBytes); err != nil {
		return nil, err
	}
	t.WaitForBackend()
	return t.LoadBytes(ctx, buffer)
}

// AdmitBody charges byteCount bytes of the request body. The caller has begun a transfer, because it may wait.
func (t *Reservation) AdmitBody(ctx context.Context, byteCount int64) error {
	return t.controller.limiter.AdmitBody(ctx, t.key, byteCount)
}

// NewReadError describes a failure to copy a request body to a Buffer, which is the client's unless the Buffer caused it.
func NewReadError(offset int64, err error) error {
	if status.GetCode(err) == status.Overloaded || errors.Is(err, tempfile.ErrDamaged) {
		return err
	}
	return status.Errorf(status.Invalid, "read request body after %d bytes: %v", offset, err)
}

// HoldBytes begins a transfer and returns a copy of data that needs no reserved memory.
// The caller closes it.
func (t *Reservation) HoldBytes(ctx context.Context, data []byte) (*Buffer, error) {
	buffer := t.NewBuffer()
	_, err := buffer.Write(data)
	if err == nil {
		err = t.BeginTransfer(ctx, 0)
	}
	if err != nil {
		buffer.Close()
		return nil, err
	}
	return buffer, nil
}

// LoadBytes returns the content of buffer in reserved memory, which replaces the last reservation.
func (t *Reservation) LoadBytes(ctx context.Context, buffer *Buffer) ([]byte, error) {
	if err := t.reserveBytes(ctx, buffer.Size()); err != nil {
		return nil, err
	}
	data := make([]byte, buffer.Size())
	_, err := buffer.ReadAt(data, 0)
	return data, err
}
