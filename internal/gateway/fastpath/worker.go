package fastpath

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"gitfleet/internal/gateway/smarthttp"
)

// inputBufferBytes limits a request head. With a typical push it also holds the body.
const inputBufferBytes = 8 << 10

// worker is the buffers and the goroutine that serve one connection at a time.
type worker struct {
	server *Server
	// started makes the goroutine serve the request that has been read. Closing it ends the goroutine.
	started chan struct{}

	conn   *connection
	reader *bufio.Reader
	// headSize is 0 if net/http must serve the request.
	headSize int
	request  smarthttp.Request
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

func startWorker(server *Server) *worker {
	w := &worker{server: server, started: make(chan struct{}, 1), reader: bufio.NewReaderSize(nil, inputBufferBytes)}
	go func() {
		for range w.started {
			for hasRequest := true; hasRequest; hasRequest = w.serveRequest() && w.readRequest() {
				w.conn.mayBlock = true
			}
			server.idleWorkers.Put(w)
		}
	}()
	return w
}

// Stop implements idlepool.Member.
func (w *worker) Stop() { close(w.started) }

func (w *worker) attachConnection(conn *connection) {
	w.conn = conn
	w.reader.Reset(conn)
}

// readRequest parses the next request, without blocking. If none has arrived, it gives up
// the connection, which is then idle or closed.
func (w *worker) readRequest() (hasRequest bool) {
	w.conn.beginRequest()
	_, err := w.reader.Peek(1)
	for errors.Is(err, unix.EAGAIN) {
		var isIdle bool
		if isIdle, err = w.conn.markIdle(); isIdle {
			return false
		} else if err == nil {
			_, err = w.reader.Peek(1)
		}
	}
	if err != nil {
		w.conn.close()
		return false
	}
	w.headSize = parseHead(w.getBuffered(), &w.request)
	return true
}

func (w *worker) getBuffered() []byte {
	buffered, _ := w.reader.Peek(w.reader.Buffered())
	return buffered
}

// canServeInline reports whether serveRequest returns without blocking.
func (w *worker) canServeInline() bool {
	return w.headSize > 0 && w.request.Authorization == "" && w.request.ContentLength == 0
}

// serveRequest serves the parsed request and reports whether the worker still owns the connection.
func (w *worker) serveRequest() (isOwned bool) {
	if w.headSize == 0 {
		w.server.handOverConnection(w.conn, bytes.Clone(w.getBuffered()))
		return false
	}
	defer func() {
		if failure := recover(); failure != nil && failure != any(http.ErrAbortHandler) {
			slog.Error("panic in an HTTP handler", "error", failure, "stack", string(debug.Stack()))
		}
		if !isOwned {
			w.conn.close()
		}
	}()
	_, _ = w.reader.Discard(w.headSize)
	w.body.LimitedReader = io.LimitedReader{R: w.reader, N: w.request.ContentLength}
	w.request.Body, w.request.RemoteAddress = &w.body, w.conn.remoteAddress
	w.response.reset(w.conn, w.server.closing.Load())
	w.server.config.Handler(context.Background(), &w.request, &w.response)
	isReusable := w.response.finish(w.body.N == 0)
	// Closing with unread bytes would reset the connection before the client has the response.
	_, err := w.reader.Discard(int(w.body.N))
	return isReusable && err == nil
}
