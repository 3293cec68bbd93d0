package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"gitfleet/internal/bulk"
	"gitfleet/internal/socket"
)

// lingerTimeout bounds the time for which a closed connection waits for the client to close.
const lingerTimeout = 30 * time.Second

// clientListener wraps each connection, which must have CloseWrite, in a clientConn.
type clientListener struct{ net.Listener }

func (l clientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancel(context.WithValue(context.Background(), bulkSlotKey{}, bulk.FindSlot(conn)))
	return &clientConn{halfCloser: conn.(halfCloser), lifetime: lifetime, endLifetime: endLifetime}, nil
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// clientConn is the TCP connection under net/http and TLS. It delivers every response to a client
// that has half-closed the connection or has sent more than the server reads.
type clientConn struct {
	halfCloser
	// lifetime ends when no response can be delivered any more. net/http's own context also ends
	// at EOF, which only means that no further request follows.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// readMutex is held during a Read, and forever once Close discards the input.
	readMutex sync.Mutex
	closeOnce sync.Once
}

func (c *clientConn) Read(buffer []byte) (int, error) {
	if !c.readMutex.TryLock() {
		return 0, net.ErrClosed
	}
	defer c.readMutex.Unlock()
	count, err := c.halfCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.endLifetime()
	}
	return count, err
}

func (c *clientConn) Write(data []byte) (int, error) {
	count, err := c.halfCloser.Write(data)
	if err != nil {
		c.endLifetime()
	}
	return count, err
}

// Close ends the output at once, and discards the input in the background until the client closes.
// Input at a closed socket causes a reset, which destroys the responses that are still in transit.
func (c *clientConn) Close() error {
	c.closeOnce.Do(func() {
		isUsable := c.lifetime.Err() == nil
		c.endLifetime()
		// A concurrent Read means that the server is stopping or aborts the response.
		if !isUsable || !c.readMutex.TryLock() || c.CloseWrite() != nil {
			c.halfCloser.Close()
			return
		}
		go func() {
			defer c.halfCloser.Close()
			_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))             // The read fails too if this does.
			_, _ = io.CopyN(io.Discard, c.halfCloser, socket.MaxLingerBytes) // Every outcome ends the connection.
		}()
	})
	return nil
}

type (
	bulkSlotKey struct{}
	lifetimeKey struct{}
)

// attachLifetime is the http.Server.ConnContext of the connections of a clientListener.
func attachLifetime(ctx context.Context, conn net.Conn) context.Context {
	if secure, isSecure := conn.(*tls.Conn); isSecure {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, lifetimeKey{}, conn.(*clientConn).lifetime)
}

// serveClientRequest serves a request of a clientConn. Its context has the connection's bulk
// slot, and outlives a half-close.
func (s *Server) serveClientRequest(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(request.Context().Value(lifetimeKey{}).(context.Context))
	defer cancel()
	s.ServeHTTP(writer, request.WithContext(ctx))
}
