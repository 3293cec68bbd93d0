package gateway

import (
	"io"
	"net/http"
	"time"

	"gitfleet/internal/model"
)

const longPauseTimeout = 15 * time.Minute

// openBody returns the request body. A small body must arrive within the server's read timeout;
// a large one may take any time as long as it does not stall.
func openBody(writer http.ResponseWriter, request *http.Request) io.Reader {
	if 0 <= request.ContentLength && request.ContentLength <= model.MaxInlinePackBytes {
		return request.Body
	}
	return &streamedBody{body: request.Body, controller: http.NewResponseController(writer), timeout: stallTimeout}
}

type streamedBody struct {
	body       io.Reader
	controller *http.ResponseController
	timeout    time.Duration
	// err is sticky: a deadline set after EOF would cancel the request's context when it expires.
	err error
}

// AllowLongPause implements smarthttp.PausableBody.
func (b *streamedBody) AllowLongPause(isAllowed bool) {
	if b.timeout = stallTimeout; isAllowed {
		b.timeout = longPauseTimeout
	}
}

func (b *streamedBody) Read(buffer []byte) (count int, _ error) {
	if b.err == nil {
		b.err = b.controller.SetReadDeadline(time.Now().Add(b.timeout))
	}
	if b.err == nil {
		count, b.err = b.body.Read(buffer)
	}
	return count, b.err
}
