package gateway

import (
	"net"
	"sync"
	"time"
)

const (
	// maxConnections bounds the memory of idle and waiting clients. Further connections wait
	// in the kernel's accept queue.
	maxConnections = 20_000
	// maxWriteBytes is the progress that a client must make within one write timeout.
	maxWriteBytes = 1 << 20
)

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
	return &boundedConn{Conn: conn, listener: l}, nil
}

func (l *boundedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

type boundedConn struct {
	net.Conn
	listener  *boundedListener
	closeOnce sync.Once
}

func (c *boundedConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		if err = c.SetWriteDeadline(time.Now().Add(c.listener.writeTimeout)); err == nil {
			var count int
			count, err = c.Conn.Write(data[written:min(written+maxWriteBytes, len(data))])
			written += count
		}
	}
	return written, err
}

// CloseWrite lets net/http half-close after an early response, so that a client that is still
// uploading reads the status instead of a reset.
func (c *boundedConn) CloseWrite() error {
	if conn, ok := c.Conn.(*net.TCPConn); ok {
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
