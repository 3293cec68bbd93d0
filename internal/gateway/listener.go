package gateway

import (
	"net"
	"sync"
	"time"

	"gitfleet/internal/socket"
)

// maxConnections bounds the memory of idle and waiting clients. Further connections wait
// in the kernel's accept queue.
const maxConnections = 20_000

// boundedListener limits the number of open connections and the duration of each write.
type boundedListener struct {
	net.Listener
	writeTimeout time.Duration
	slots        chan struct{}
	closed       chan struct{}
	closeOnce    sync.Once
}

func newBoundedListener(listener net.Listener, connectionLimit int, writeTimeout time.Duration) net.Listener {
	return &boundedListener{Listener: listener, writeTimeout: writeTimeout, slots: make(chan struct{}, connectionLimit), closed: make(chan struct{})}
}

func (l *boundedListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		<-l.slots
		return nil, err
	}
	openConnections.Inc()
	wrapped := socket.Wrap(conn)
	wrapped.StallTimeout = l.writeTimeout
	return &boundedConn{Conn: wrapped, listener: l}, nil
}

func (l *boundedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

type boundedConn struct {
	*socket.Conn
	listener  *boundedListener
	closeOnce sync.Once
}

// CloseWrite lets net/http half-close after an early response, so that a client that is still
// uploading reads the status instead of a reset.
func (c *boundedConn) CloseWrite() error {
	if conn, ok := c.Conn.Conn.(*net.TCPConn); ok {
		return conn.CloseWrite()
	}
	return nil
}

func (c *boundedConn) Close() error {
	c.closeOnce.Do(func() {
		openConnections.Dec()
		<-c.listener.slots
	})
	return c.Conn.Close()
}
