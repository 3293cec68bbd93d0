package fastpath

import (
	"net"
	"net/http"
	"strconv"

	"golang.org/x/net/http/httpguts"
)

// maxBufferedBytes is the largest body that is sent in one write with its head.
const maxBufferedBytes = 32 << 10

// response is an http.ResponseWriter without chunked encoding: a body whose
// Content-Length the handler did not set is buffered whole.
type response struct {
	conn       net.Conn
	header     http.Header
	statusCode int
	// output and body are reused; body holds the bytes that are not sent yet.
	output, body []byte
	isHeadSent   bool
	bodySize     int64
	err          error
}

func (r *response) reset(conn net.Conn, isLast bool) {
	clear(r.header)
	*r = response{conn: conn, header: r.header, statusCode: http.StatusOK, output: r.output[:0], body: r.body[:0]}
	if isLast {
		r.header.Set("Connection", "close")
	}
}

// NetConn returns the connection that the response is written to.
func (r *response) NetConn() net.Conn { return r.conn }

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(statusCode int) { r.statusCode = statusCode }

func (r *response) Write(data []byte) (int, error) {
	r.bodySize += int64(len(data))
	if len(r.body)+len(data) <= maxBufferedBytes || r.header["Content-Length"] == nil {
		r.body = append(r.body, data...)
	} else if r.sendBuffered(); r.err == nil {
		_, r.err = r.conn.Write(data)
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

func (r *response) sendBuffered() {
	if !r.isHeadSent {
		r.isHeadSent = true
		r.appendHead()
	}
	if r.output = append(r.output, r.body...); len(r.output) > 0 && r.err == nil {
		_, r.err = r.conn.Write(r.output)
	}
	r.output, r.body = r.output[:0], r.body[:0]
}

func (r *response) appendHead() {
	head := strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(r.statusCode), 10)
	head = append(append(head, ' '), http.StatusText(r.statusCode)...)
	if r.header["Content-Length"] == nil {
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), r.bodySize, 10)
	}
	for name, values := range r.header {
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				head = append(append(append(append(head, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	r.output = append(head, "\r\n\r\n"...)
}

// finish completes the response and reports whether the connection can carry another one.
func (r *response) finish() bool {
	r.sendBuffered()
	if declared := r.header["Content-Length"]; declared != nil {
		if size, _ := strconv.ParseInt(declared[0], 10, 64); size != r.bodySize {
			return false
		}
	}
	return r.err == nil && r.header["Connection"] == nil
}
