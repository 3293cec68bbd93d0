package httpserver

import (
	"net/http"

	"gitfleet/internal/support/socket"
)

// ConnectionFilter refuses connections on the goroutine that accepts them, at about half the cost of a
// response from the handler, and at a small fraction of that of a TLS handshake.
type ConnectionFilter interface {
	// IsOverloaded reports whether to call the other methods.
	IsOverloaded() bool
	// AdmitHandshake decides on a TLS connection. A refusal resets it.
	AdmitHandshake() bool
	// FilterRequest receives the first bytes of a plain connection. It returns a complete response
	// that refuses them, or else whether WasAdmitted is true for the first request.
	FilterRequest(start []byte) (refusal []byte, isAdmitted bool)
}

// filterConnection decides on an accepted socket before the runtime's poller knows it. It does not block.
func (s *Server) filterConnection(descriptor uintptr, buffer []byte) (isRefused, isAdmitted bool) {
	connectionFilter := s.config.ConnectionFilter
	switch {
	case connectionFilter == nil || !connectionFilter.IsOverloaded():
		return false, false
	case s.config.TLS != nil:
		return !connectionFilter.AdmitHandshake(), false // The unread ClientHello makes the close send a reset.
	}
	start := socket.Peek(descriptor, buffer)
	refusal, isAdmitted := connectionFilter.FilterRequest(start)
	if refusal != nil {
		socket.AnswerBeforeClose(descriptor, start, refusal)
	}
	return refusal != nil, isAdmitted
}

// WasAdmitted reports whether a ConnectionFilter has admitted the request that writer answers.
func WasAdmitted(writer http.ResponseWriter) bool {
	r, ok := writer.(*response)
	return ok && r.state.conn.requestCount == 1 && r.state.conn.wasAdmitted
}
