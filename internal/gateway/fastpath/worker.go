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
	"gitfleet/internal/panics"
	"gitfleet/internal/socket"
	"gitfleet/internal/status"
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
	err := w.peekInput()
	for errors.Is(err, unix.EAGAIN) {
		var isIdle bool
		if isIdle, err = w.conn.markIdle(); isIdle {
			return false
		} else if err == nil {
			err = w.peekInput()
		}
	}
	if err != nil {
		w.conn.close()
		return false
	}
	w.headSize = 0 // After a panic, net/http parses the request.
	_ = panics.CatchPanic(status.Internal, func() error {
		w.headSize = parseHead(w.getBuffered(), &w.request)
		return nil
	})
	return true
}

// peekInput returns nil once a byte of a request is buffered.
func (w *worker) peekInput() error {
	for {
		if _, err := w.reader.Peek(1); err != nil || !w.conn.isLingering {
			return err
		}
		count, _ := w.reader.Discard(w.reader.Buffered())
		if w.conn.discardedBytes += count; w.conn.discardedBytes > socket.MaxLingerBytes {
			return io.EOF
		}
	}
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
	isReusable := false
	defer func() {
		if failure := recover(); failure != nil && failure != any(http.ErrAbortHandler) {
			slog.Error(panics.LogMessage, "value", failure, "stack", string(debug.Stack()))
		}
		if isOwned = w.response.err == nil; !isOwned {
			w.conn.close()
		} else if !isReusable {
			w.conn.beginLinger()
		}
	}()
	_, _ = w.reader.Discard(w.headSize)
	w.body.LimitedReader = io.LimitedReader{R: w.reader, N: w.request.ContentLength}
	w.request.Body, w.request.RemoteAddress = &w.body, w.conn.remoteAddress
	w.response.reset(w.conn, w.server.closing.Load())
	w.server.config.Handler(context.Background(), &w.request, &w.response)
	if w.response.finish() {
		_, err := w.reader.Discard(int(w.body.N))
		isReusable = err == nil
	}
	return true
}
