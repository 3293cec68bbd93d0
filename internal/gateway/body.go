package gateway

import (
	"io"
	"net/http"
	"time"
)

const longPauseTimeout = 15 * time.Minute

// openBody returns the request body, which may take any time as long as it does not stall.
func openBody(writer http.ResponseWriter, request *http.Request) io.Reader {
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
		_ = b.controller.SetReadDeadline(time.Now().Add(b.timeout)) // On a closed connection the read fails too.
		count, b.err = b.body.Read(buffer)
	}
	return count, b.err
}
