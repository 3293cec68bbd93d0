package fastpath

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	maxHeadBytes = 4096
	// deadlineResolution is the least time between two updates of a read deadline.
	deadlineResolution = time.Second
)

// worker serves one connection at a time.
type worker struct {
	server   *Server
	fallback *fallbackListener
	conns    chan net.Conn
	// isAwaitingRequest is cleared by the worker to start a request, or by Shutdown to prevent that.
	isAwaitingRequest atomic.Bool

	reader   *bufio.Reader
	head     requestHead
	body     requestBody
	response response
}

// requestBody reads Content-Length bytes.
type requestBody struct{ io.LimitedReader }

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.LimitedReader.Read(buffer)
	if b.N > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (*requestBody) Close() error { return nil }

func newWorker(server *Server, fallback *fallbackListener) *worker {
	return &worker{
		server: server, fallback: fallback, conns: make(chan net.Conn, 1),
		reader: bufio.NewReaderSize(nil, maxHeadBytes), response: response{header: http.Header{}},
	}
}

func (w *worker) run() {
	for conn := range w.conns {
		if !w.serveConnection(conn) {
			conn.Close()
		}
		if !w.server.releaseWorker(w) {
			return
		}
	}
}

// serveConnection reports whether net/http has taken conn.
func (w *worker) serveConnection(conn net.Conn) (isHandedOver bool) {
	defer func() {
		if failure := recover(); failure != nil && failure != any(http.ErrAbortHandler) {
			slog.Error("panic in an HTTP handler", "error", failure, "stack", string(debug.Stack()))
		}
	}()
	w.reader.Reset(conn)
	request := &w.head.request
	request.RemoteAddr, request.Body = conn.RemoteAddr().String(), &w.body
	var deadlineSetAt time.Time
	for {
		if time.Since(deadlineSetAt) > deadlineResolution {
			deadlineSetAt = time.Now()
			_ = conn.SetReadDeadline(deadlineSetAt.Add(w.server.readTimeout)) // The read reports a closed connection.
		}
		w.isAwaitingRequest.Store(true)
		if _, err := w.reader.Peek(1); !w.isAwaitingRequest.CompareAndSwap(true, false) || err != nil {
			return false
		}
		received, _ := w.reader.Peek(w.reader.Buffered())
		headSize := w.head.parse(received)
		if headSize == 0 || !w.server.selects(request) {
			return w.fallback.deliverResult(acceptResult{conn: &replayConn{Conn: conn, unread: bytes.Clone(received)}})
		}
		_, _ = w.reader.Discard(headSize)
		w.body.LimitedReader = io.LimitedReader{R: w.reader, N: request.ContentLength}
		w.response.reset(conn, w.server.closing.Load())
		w.server.handler.ServeHTTP(&w.response, request)
		isReusable := w.response.finish()
		// Closing with unread bytes would reset the connection before the client has the response.
		if _, err := w.reader.Discard(int(w.body.N)); err != nil || !isReusable {
			return false
		}
	}
}
