package gitservice

import (
	"context"
	"io"
	"sync"

	"gitfleet/internal/gateway/admission"
)

// UnknownSize is the size of an Input or Output that is streamed.
const UnknownSize = -1

// Output receives the response of one operation. It may implement limiter.Writer and socket.FileSender.
type Output interface {
	// Begin is called once, before the first Write. endsCommand is set if the client will probably send no further request.
	Begin(size int64, endsCommand bool)
	HasBegun() bool
	io.Writer
	Flush() error
}

// exchange is one Git operation.
type exchange struct {
	*Call
	output Output
}

// maxPooledBytes is the largest response that is assembled in a pooled buffer and written at once.
const maxPooledBytes = admission.SmallResponseBytes

// responseBuffer is an io.Writer whose content the protocol's Append functions can extend.
type responseBuffer struct{ data []byte }

var responseBuffers = sync.Pool{New: func() any { return &responseBuffer{data: make([]byte, 0, 4096)} }}

func getBuffer() *responseBuffer { return responseBuffers.Get().(*responseBuffer) }

func (b *responseBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data...)
	return len(data), nil
}

// sendBuffer sends buffer as the complete response and returns it to the pool.
func (e exchange) sendBuffer(ctx context.Context, buffer *responseBuffer, endsCommand bool) error {
	if cap(buffer.data) > 2*maxPooledBytes {
		return e.sendBytes(ctx, buffer.data, endsCommand)
	}
	err := e.sendBytes(ctx, buffer.data, endsCommand)
	buffer.data = buffer.data[:0]
	responseBuffers.Put(buffer)
	return err
}

// sendBytes sends data as the complete response.
func (e exchange) sendBytes(ctx context.Context, data []byte, endsCommand bool) error {
	size := int64(len(data))
	return e.Reservation.SendBytes(ctx, e.output, data, e.Class != PushWork, func() { e.output.Begin(size, endsCommand) })
}
