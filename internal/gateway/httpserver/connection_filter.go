package httpserver

import (
	"net/http"

	"gitfleet/internal/support/socket"
)

// ConnectionFilter refuses plain connections on the goroutine that accepts them, at about half the cost of a
// response from the handler. A TLS client can receive a refusal only after its handshake, so it reaches the handler.
type ConnectionFilter interface {
	// IsOverloaded reports whether to call FilterRequest.
	IsOverloaded() bool
	// FilterRequest receives the first bytes of a plain connection. It returns a complete response
	// that refuses them, or else whether WasAdmitted is true for the first request.
	FilterRequest(start []byte) (refusal []byte, isAdmitted bool)
}

// filterConnection decides on an accepted socket before the runtime's poller knows it. It does not block.
func (s *Server) filterConnection(descriptor uintptr, buffer []byte) (isRefused, isAdmitted bool) {
	connectionFilter := s.config.ConnectionFilter
	if connectionFilter == nil || s.config.TLS != nil || !connectionFilter.IsOverloaded() {
		return false, false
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
