package httpserver

import (
	"context"
	"net/http"
	"sync"
	"time"

	"gitfleet/internal/support/wait"
)

const (
	disconnectPollInterval = 500 * time.Millisecond
	// statusLinePrefix starts every response.
	statusLinePrefix = "HTTP/1.1 "
)

// CancelOnDisconnect cancels the request of writer if its client closes the connection before stop
// is called. Until then, the caller must use neither writer nor the request body. It has no effect
// on the writer of another server.
func CancelOnDisconnect(writer http.ResponseWriter) (stop func()) {
	r, ok := writer.(*response)
	if !ok || r.state.statusCode != 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.state.request.Context())
	var polling sync.WaitGroup
	polling.Go(func() {
		for wait.Sleep(ctx, disconnectPollInterval) {
			r.pollDisconnect()
		}
	})
	return func() {
		cancel()
		polling.Wait()
	}
}

// pollDisconnect tells a close from a half-close by sending statusLinePrefix early: only a closed socket answers with a reset.
func (r *response) pollDisconnect() {
	switch s := &r.state; {
	case s.conn.socket.WasReset():
		s.cancelRequest()
	case !s.isPrefixSent && s.conn.socket.IsClosedByPeer():
		s.isPrefixSent = true
		r.send([]byte(statusLinePrefix))
	}
}
