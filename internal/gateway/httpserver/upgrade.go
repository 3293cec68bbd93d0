package httpserver

import (
	"errors"
	"net"
	"net/http"
	"time"
)

// Upgrade answers the request of writer with 101, and returns its connection for protocol. The server closes
// the connection when the handler returns. After an error, the handler may still respond.
func Upgrade(writer http.ResponseWriter, protocol string) (net.Conn, error) {
	r, ok := writer.(*response)
	if !ok || r.state.request.ContentLength != 0 || r.state.conn.reader.Buffered() > 0 {
		return nil, errors.New("an upgrade needs a connection of its own, and no input before its response")
	}
	c := r.state.conn
	r.send([]byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"))
	r.state.err = http.ErrHijacked // A failure of the write recurs on the connection.
	c.socket.BeginMultiplexing()
	return c.stream.(net.Conn), c.setReadDeadline(time.Time{})
}
