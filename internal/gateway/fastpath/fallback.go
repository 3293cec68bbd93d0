package fastpath

import (
	"net"
	"sync"
)

type acceptResult struct {
	conn net.Conn
	err  error
}

// fallbackListener passes declined connections, and accept errors, to net/http.
type fallbackListener struct {
	net.Listener
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *fallbackListener) deliverResult(result acceptResult) (delivered bool) {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

func (l *fallbackListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *fallbackListener) Close() error {
	l.closeOnce.Do(func() {
		close(l.closed)
		l.Listener.Close() // Server.Shutdown may have closed it already.
	})
	return nil
}

// replayConn is a connection whose first bytes were already read.
type replayConn struct {
	net.Conn
	unread []byte
}

// NetConn returns the wrapped connection.
func (c *replayConn) NetConn() net.Conn { return c.Conn }

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite keeps the half-close that net/http uses after an early response.
func (c *replayConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
