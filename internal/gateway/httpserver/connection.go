package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/limiter"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/socket"
)

const (
	// inputBufferBytes holds the head and the body of a typical push.
	inputBufferBytes = 4 << 10
	// maxLingerBytes of input are discarded after the last response. More reset the connection.
	maxLingerBytes = 64 << 20
	// deadlineStepsPerTimeout bounds how often a connection moves its read deadline.
	deadlineStepsPerTimeout = 16
)

// stream is a socket.Conn or a socket.SecureConn.
type stream interface {
	io.ReadWriter
	WriteLast(data []byte) error
}

// buffers is the memory that connections reuse.
type buffers struct {
	scanner headScanner
	// input reads from scanner. Its limit is that of a head while one is parsed.
	input    io.LimitedReader
	reader   *bufio.Reader
	parser   simpleParser
	response response
}

var bufferPool = sync.Pool{New: func() any {
	return &buffers{
		scanner: headScanner{head: scannedHead{isComplete: true}}, reader: bufio.NewReaderSize(nil, inputBufferBytes),
		parser: simpleParser{header: http.Header{}}, response: response{header: http.Header{}},
	}
}}

// connection is an accepted socket. One goroutine serves it.
type connection struct {
	*buffers
	server *Server
	socket *socket.Conn
	stream stream
	entry  *connlimit.Entry
	slot   limiter.Slot
	// ctx is the parent of the contexts of requests.
	ctx context.Context
	// tlsState is nil for plain HTTP.
	tlsState      *tls.ConnectionState
	remoteAddress string
	readDeadline  time.Time
	wasAdmitted   bool
	requestCount  int
	isEvicted     atomic.Bool
	// isDirect is the result of Config.IsDirect for the last request that reached the handler.
	isDirect bool
	// handlerState is the result of GetConnectionState.
	handlerState any
	// graceDeadline is the end of Config.EvictionGrace for the current wait, or nil if that has none.
	graceDeadline atomic.Pointer[time.Time]
	// firstGrace is the result of getFirstGrace.
	firstGrace time.Duration

	mutex sync.Mutex
	// cancelRequest is nil between requests.
	cancelRequest context.CancelFunc
	isClosed      bool
}

// GetConnectionState returns a value that the requests on the connection of writer share, or nil on another server.
// All calls must have the same T.
func GetConnectionState[T any](writer http.ResponseWriter) *T {
	r, ok := writer.(*response)
	if !ok {
		return nil
	}
	if r.state.conn.handlerState == nil {
		r.state.conn.handlerState = new(T)
	}
	return r.state.conn.handlerState.(*T)
}

func newConnection(server *Server, accepted net.Conn, firstGrace time.Duration) *connection {
	c := &connection{server: server, firstGrace: firstGrace}
	c.socket = socket.WrapClient(accepted, server.config.StallTimeout, &c.slot)
	c.stream = c.socket
	c.startGrace(c.firstGrace)
	return c
}

func (c *connection) serve() {
	defer c.server.removeConnection(c)
	defer c.socket.Close()
	defer logPanic()
	c.remoteAddress = c.socket.RemoteAddr().String()
	c.extendReadDeadline()
	if !c.performHandshake() {
		return
	}
	c.ctx = connlimit.NewContext(context.Background(), c.entry)
	c.buffers = bufferPool.Get().(*buffers)
	c.scanner.source, c.input.R = c.stream, &c.scanner
	c.reader.Reset(&c.input)
	for c.serveRequest() && (c.waitForInput() || c.isEvicted.Load()) {
		c.extendReadDeadline()
	}
	c.scanner.source, c.response.state = nil, responseState{}
	bufferPool.Put(c.buffers)
}

// logPanic must be deferred directly. It confines a panic to the function that defers it.
func logPanic() {
	if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
		slog.Error(panics.LogMessage, "value", fmt.Sprint(value), "stack", string(debug.Stack()))
	}
}

func (c *connection) performHandshake() (ok bool) {
	if c.server.config.TLS == nil {
		return true
	}
	c.startGrace(c.firstGrace) // The wait for a processor does not count against the client.
	secure := socket.Secure(c.socket, c.server.config.TLS, tls.Server)
	err := secure.Handshake()
	if recordErr, isRecordErr := errors.AsType[tls.RecordHeaderError](err); isRecordErr && recordErr.Conn != nil {
		_ = c.socket.WriteLast(formatRefusal(http.StatusBadRequest, "this port expects HTTPS")) // The client may be gone.
	}
	if err != nil {
		slog.Debug("TLS handshake failed", "remote_address", c.remoteAddress, "error", err)
		return false
	}
	c.stream, c.tlsState = secure, new(secure.ConnectionState())
	c.startGrace(c.server.config.EvictionGrace)
	return true
}

// waitForInput reports whether input arrives within IdleTimeout. It waits for StallTimeout first,
// so that a request that follows at once costs no timer update.
func (c *connection) waitForInput() bool {
	idleDeadline := time.Now().Add(c.server.config.IdleTimeout)
	c.extendReadDeadline()
	_, err := c.reader.Peek(1)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.setReadDeadline(idleDeadline) // The next read fails too if this does.
		_, err = c.reader.Peek(1)
	}
	return err == nil
}

// extendReadDeadline leaves a deadline that is nearly right, which saves a timer update a request.
func (c *connection) extendReadDeadline() {
	timeout := c.server.config.StallTimeout
	if deadline := time.Now().Add(timeout); deadline.Sub(c.readDeadline).Abs() > timeout/deadlineStepsPerTimeout {
		_ = c.setReadDeadline(deadline) // The next read fails too if this does.
	}
}

func (c *connection) setReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	return c.socket.SetReadDeadline(deadline)
}

// serveRequest waits for a request and answers it. It reports whether another one may follow.
func (c *connection) serveRequest() (isReusable bool) {
	request, err := c.readRequest()
	c.graceDeadline.Store(nil)
	if c.isEvicted.Load() {
		if err != nil {
			request = nil
		}
		c.sendRefusal(c.server.config.EvictionResponse(request, c.isDirect))
		return false
	}
	if refusal, isRefused := errors.AsType[*requestError](err); isRefused {
		c.sendRefusal(formatRefusal(refusal.statusCode, refusal.message))
	}
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if !c.setCancelRequest(cancel) {
		return false
	}
	c.extendReadDeadline()
	c.requestCount++
	c.isDirect = c.server.config.IsDirect != nil && c.server.config.IsDirect(request)
	*request = *request.WithContext(ctx) // This form allocates nothing.
	c.response.reset(c, request, cancel)
	c.entry.SetBusy(false) // This counts as a use.
	isReusable = c.response.finish(c.runHandler(request))
	c.setCancelRequest(nil)
	if isReusable && !c.isDirect {
		c.startGrace(c.server.config.EvictionGrace)
	}
	if !isReusable && c.response.state.err == nil {
		if c.isEvicted.Load() && !c.response.state.isLast { // The eviction has interrupted requestBody.skip.
			c.sendRefusal(c.server.config.EvictionResponse(nil, c.isDirect))
		} else {
			c.discardInput()
		}
	}
	return isReusable
}

// sendRefusal ends the connection with the response to a request that does not reach the handler.
func (c *connection) sendRefusal(refusal []byte) {
	if c.stream.WriteLast(refusal) == nil {
		c.discardInput()
	}
}

func (c *connection) runHandler(request *http.Request) (hasReturned bool) {
	defer logPanic()
	c.server.config.Handler.ServeHTTP(&c.response, request)
	return true
}

// discardInput follows the last response, and returns when the client closes. Input at a closed
// socket would cause a reset, which destroys the responses that are still in transit.
func (c *connection) discardInput() {
	c.extendReadDeadline()
	c.input.N = math.MaxInt64
	_, _ = c.reader.Discard(maxLingerBytes) // Every outcome ends the connection.
}

func (c *connection) setCancelRequest(cancel context.CancelFunc) (isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelRequest = cancel
	return !c.isClosed
}

// closeIfIdle closes the connection unless a handler is running. It is safe for concurrent use.
func (c *connection) closeIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancelRequest == nil {
		c.isClosed = true
		c.socket.Close()
	}
}

// abort closes the connection and cancels its request. It is safe for concurrent use.
func (c *connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.socket.Close(); c.cancelRequest != nil {
		c.cancelRequest()
	}
}

func (c *connection) abortIfBusy() {
	c.mutex.Lock()
	isBusy := c.cancelRequest != nil
	c.mutex.Unlock()
	if isBusy {
		c.abort()
	}
}
