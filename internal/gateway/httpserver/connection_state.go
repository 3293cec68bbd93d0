package httpserver

import "net/http"

// GetConnectionState returns the value that the requests of the connection of writer share. A handler
// uses one type T. For a writer of another server, the value is new.
func GetConnectionState[T any](writer http.ResponseWriter) *T {
	r, ok := writer.(*response)
	if !ok {
		return new(T)
	}
	if r.state.conn.handlerState == nil {
		r.state.conn.handlerState = new(T)
	}
	return r.state.conn.handlerState.(*T)
}
