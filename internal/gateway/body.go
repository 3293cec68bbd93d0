package gateway

import (
	"context"
	"io"
	"net/http"
	"time"

	"gitfleet/internal/support/timeline"
)

const longPauseTimeout = 15 * time.Minute

// openBody returns the request body, which may take any time as long as it does not stall.
func openBody(ctx context.Context, writer http.ResponseWriter, request *http.Request) io.Reader {
	if request.ContentLength == 0 {
		return http.NoBody
	}
	return &streamedBody{ctx: ctx, body: request.Body, writer: writer, timeout: stallTimeout, deadline: time.Now().Add(stallTimeout)}
}

type streamedBody struct {
	ctx     context.Context
	body    io.Reader
	writer  http.ResponseWriter
	timeout time.Duration
	// deadline is that of the connection. It starts as set by the server, and moves in steps.
	deadline time.Time
}

// AllowLongPause implements gitservice.PausableBody.
func (b *streamedBody) AllowLongPause(isAllowed bool) {
	if b.timeout = stallTimeout; isAllowed {
		b.timeout = longPauseTimeout
	}
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	now := time.Now()
	if deadline := now.Add(b.timeout); deadline.Sub(b.deadline).Abs() > time.Second {
		b.deadline = deadline
		_ = http.NewResponseController(b.writer).SetReadDeadline(deadline) // On a closed connection the read fails too.
	}
	defer timeline.RecordStage(b.ctx, "receive", now)
	return b.body.Read(buffer)
}
