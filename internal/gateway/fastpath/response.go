package fastpath

import (
	"errors"
	"net/http"
	"strconv"

	"golang.org/x/sys/unix"

	"gitfleet/internal/bulk"
	"gitfleet/internal/gateway/smarthttp"
)

// maxBufferedBytes is the largest response that is sent in one write.
const maxBufferedBytes = 32 << 10

// response is a smarthttp.ResponseWriter without chunked encoding.
type response struct {
	conn *connection
	// output holds the bytes that are not sent yet. Its memory is reused.
	output []byte
	// missingBytes is the part of the body that is not written yet.
	missingBytes     int64
	hasBegun, isLast bool
	err              error
}

func (r *response) reset(conn *connection, isLast bool) {
	*r = response{conn: conn, output: r.output[:0], isLast: isLast}
}

func (r *response) Begin(header smarthttp.Header) {
	r.hasBegun, r.isLast = true, r.isLast || header.CloseConnection
	r.missingBytes, header.CloseConnection = header.ContentLength, r.isLast
	head := strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(header.GetStatusCode()), 10)
	head = append(append(head, ' '), http.StatusText(header.GetStatusCode())...)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), header.ContentLength, 10)
	header.VisitFields(func(name, value string) {
		head = append(append(append(append(head, "\r\n"...), name...), ": "...), value...)
	})
	r.output = append(head, "\r\n\r\n"...)
}

func (r *response) HasBegun() bool { return r.hasBegun }

func (r *response) Write(data []byte) (int, error) {
	r.missingBytes -= int64(len(data))
	if len(r.output)+len(data) <= maxBufferedBytes {
		r.output = append(r.output, data...)
	} else if r.sendBuffered(unix.MSG_MORE); r.err == nil {
		r.err = r.conn.send(data, 0)
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// Flush is needed only by large pushes, which net/http serves.
func (r *response) Flush() error { return errors.ErrUnsupported }

// GetBulkSlot implements bulk.Writer.
func (r *response) GetBulkSlot() *bulk.Slot { return &r.conn.bulkSlot }

func (r *response) sendBuffered(flags int) {
	if r.err == nil {
		r.err = r.conn.send(r.output, flags)
	}
	r.output = r.output[:0]
}

// finish completes the response and reports whether the connection can carry another one.
// If it cannot, the caller must end the output, and the FIN shares the last packet.
func (r *response) finish() (isReusable bool) {
	flags := 0
	if r.isLast {
		flags = unix.MSG_MORE
	}
	r.sendBuffered(flags)
	return r.err == nil && r.hasBegun && r.missingBytes == 0 && !r.isLast
}
