package fastpath

import (
	"log/slog"
	"net"
	"sync"

	"gitfleet/internal/socket"
)

// handOverConnection gives conn, of which unread was already received, to net/http.
func (s *Server) handOverConnection(conn *connection, unread []byte) {
	defer s.activeCount.Add(-1)
	converted, err := conn.convertToNetConn()
	if err != nil {
		slog.Warn("cannot serve a client connection", "remote_address", conn.remoteAddress, "error", err)
		s.releaseConnectionSlot()
		return
	}
	replayed := &replayConn{Conn: socket.Wrap(converted), unread: unread, releaseSlot: sync.OnceFunc(s.releaseConnectionSlot)}
	replayed.StallTimeout, replayed.remoteAddress = s.config.StallTimeout, net.TCPAddrFromAddrPort(conn.remoteAddress)
	if !s.fallback.Deliver(replayed) {
		replayed.Close()
	}
}

// replayConn is a connection whose first bytes were already read.
type replayConn struct {
	*socket.Conn
	unread        []byte
	remoteAddress net.Addr
	releaseSlot   func()
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// RemoteAddr is not nil even if the client reset the connection before it was handed over.
func (c *replayConn) RemoteAddr() net.Addr { return c.remoteAddress }

// CloseWrite lets net/http half-close after an early response, so that a client that is still
// uploading reads the status instead of a reset.
func (c *replayConn) CloseWrite() error { return c.Conn.Conn.(*net.TCPConn).CloseWrite() }

func (c *replayConn) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
