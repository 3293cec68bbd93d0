package httpserver

import "net/http"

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

// filterConnection does not block. It reports whether to serve the connection.
func (c *connection) filterConnection(connectionFilter ConnectionFilter) bool {
	if c.server.config.TLS != nil {
		return connectionFilter.AdmitHandshake() // The unread ClientHello makes Close send a reset.
	}
	var refusal []byte
	if refusal, c.wasAdmitted = connectionFilter.FilterRequest(c.socket.Peek()); refusal != nil {
		c.socket.Discard()
		_ = c.socket.WriteLast(refusal) // It fits in the empty send buffer, unless the client is gone.
	}
	return refusal == nil
}

// WasAdmitted reports whether a ConnectionFilter has admitted the request that writer answers.
func WasAdmitted(writer http.ResponseWriter) bool {
	r, ok := writer.(*response)
	return ok && r.state.conn.requestCount == 1 && r.state.conn.wasAdmitted
}
