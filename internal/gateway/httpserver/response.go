package httpserver

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"gitfleet/internal/limiter"
)

// maxBufferedBytes is the largest body that gets its Content-Length from the server, and that
// shares one write with the head.
const maxBufferedBytes = 32 << 10

// response is an http.ResponseWriter. Unlike that of http.Server, it leaves the request body
// readable after the response has begun.
type response struct {
	header http.Header
	// output holds framed bytes, and body the bytes that follow them. Neither is sent yet.
	output, body []byte
	state        responseState
}

// responseState is the part of a response that the next one does not reuse.
type responseState struct {
	conn          *connection
	request       *http.Request
	requestBody   requestBody
	cancelRequest context.CancelFunc

	statusCode int
	// contentLength is negative while it is unknown.
	contentLength, writtenBytes int64
	hasContentType              bool
	isHeadSent, isChunked       bool
	// isPrefixSent is set if pollDisconnect has sent statusLinePrefix.
	isPrefixSent bool
	// isLast ends the connection after this response. With isCloseDelimited, only that ends the body.
	isLast, isCloseDelimited bool
	// resetsOnClose is set while a close-delimited body is incomplete, because an orderly close
	// would end it. The kernel keeps that promise if the process dies.
	resetsOnClose bool
	err           error
}

func (r *response) reset(conn *connection, request *http.Request, cancelRequest context.CancelFunc) {
	clear(r.header)
	r.output, r.body = r.output[:0], r.body[:0]
	r.state = responseState{
		conn: conn, request: request, cancelRequest: cancelRequest, contentLength: -1, isLast: request.Close || request.ProtoMinor == 0,
	}
	if request.ContentLength != 0 {
		needsContinue := request.ProtoMinor > 0 && len(request.Header["Expect"]) > 0
		r.state.requestBody = requestBody{source: request.Body, conn: conn, unreadBytes: request.ContentLength, needsContinue: needsContinue}
		request.Body = &r.state.requestBody
	}
}

func (r *response) Header() http.Header { return r.header }

// WriteHeader encodes the head, except for the fields that depend on the body. A nil "Date"
// omits that field, and a field with an invalid value is dropped.
func (r *response) WriteHeader(statusCode int) {
	if r.state.statusCode != 0 {
		return
	}
	r.addStatusLine(statusCode)
	for name, values := range r.header {
		for _, value := range values {
			r.addField(name, value)
		}
	}
	if _, hasDate := r.header["Date"]; !hasDate {
		r.output = time.Now().UTC().AppendFormat(append(r.output, "\r\nDate: "...), http.TimeFormat)
	}
}

// Field is a header field with a canonical name.
type Field = struct{ Name, Value string }

// FieldAdder is an http.ResponseWriter of another server for which WriteHead needs no header map.
type FieldAdder interface {
	AddField(name, value string)
}

// WriteHead is writer.WriteHeader for a response that has only the given fields. contentLength is
// negative if it is unknown. On this server it needs no header map.
func WriteHead(writer http.ResponseWriter, statusCode int, contentLength int64, fields []Field) {
	if r, ok := writer.(*response); ok && r.state.statusCode == 0 {
		r.addStatusLine(statusCode)
		r.state.contentLength = contentLength
		for _, field := range fields {
			r.addField(field.Name, field.Value)
		}
		return
	}
	setField := func(name, value string) { writer.Header().Set(name, value) }
	if adder, isAdder := writer.(FieldAdder); isAdder {
		setField = adder.AddField
	}
	for _, field := range fields {
		setField(field.Name, field.Value)
	}
	writer.WriteHeader(statusCode)
}

func (r *response) addStatusLine(statusCode int) {
	r.state.statusCode = statusCode
	if !r.state.isPrefixSent {
		r.output = append(r.output, statusLinePrefix...)
	}
	r.output = strconv.AppendInt(r.output, int64(statusCode), 10)
	r.output = append(append(r.output, ' '), http.StatusText(statusCode)...)
}

func (r *response) addField(name, value string) {
	switch s := &r.state; {
	case name == "Content-Length":
		if length, err := strconv.ParseInt(value, 10, 64); err == nil {
			s.contentLength = length
		}
	case name == "Connection":
		s.isLast = s.isLast || value == "close"
	case httpguts.ValidHeaderFieldValue(value):
		s.hasContentType = s.hasContentType || name == "Content-Type"
		r.output = append(append(append(append(r.output, "\r\n"...), name...), ": "...), value...)
	}
}

func (s *responseState) allowsBody() bool {
	return s.statusCode != http.StatusNoContent && s.statusCode != http.StatusNotModified
}

func (s *responseState) sendsBody() bool {
	return s.allowsBody() && s.request.Method != http.MethodHead
}

// endHead chooses the framing of the body.
func (r *response) endHead() {
	s := &r.state
	r.WriteHeader(http.StatusOK)
	s.isHeadSent = true
	if !s.hasContentType && len(r.body) > 0 {
		r.addField("Content-Type", http.DetectContentType(r.body))
	}
	switch {
	case s.allowsBody() && s.contentLength >= 0:
		r.output = strconv.AppendInt(append(r.output, "\r\nContent-Length: "...), s.contentLength, 10)
	case s.sendsBody() && s.request.ProtoMinor > 0:
		s.isChunked = true
		r.output = append(r.output, "\r\nTransfer-Encoding: chunked"...)
	case s.sendsBody():
		s.isCloseDelimited = true
	}
	if s.isLast = s.isLast || s.conn.server.isClosing.Load() || s.conn.isEvicted.Load() || !s.requestBody.canSkip(); s.isLast {
		r.output = append(r.output, "\r\nConnection: close"...)
	}
	r.output = append(r.output, "\r\n\r\n"...)
}

func (r *response) Write(data []byte) (int, error) {
	s := &r.state
	r.WriteHeader(http.StatusOK)
	if s.writtenBytes += int64(len(data)); s.contentLength >= 0 && s.writtenBytes > s.contentLength {
		return 0, http.ErrContentLength
	}
	switch {
	case !s.sendsBody() || s.err != nil:
	case len(r.body)+len(data) <= maxBufferedBytes:
		r.body = append(r.body, data...)
	default:
		r.frameBody(len(data))
		r.sendOutput()
		r.send(data)
		r.endChunk()
	}
	if s.err != nil {
		return 0, s.err
	}
	return len(data), nil
}

// frameBody moves the buffered body to output. If followingBytes is not 0, the caller sends that
// many bytes of the same chunk and calls endChunk.
func (r *response) frameBody(followingBytes int) {
	if !r.state.isHeadSent {
		r.endHead()
	}
	size := len(r.body) + followingBytes
	if r.state.isChunked && size > 0 {
		r.output = append(strconv.AppendInt(r.output, int64(size), 16), "\r\n"...)
	}
	r.output, r.body = append(r.output, r.body...), r.body[:0]
	if size > 0 && followingBytes == 0 {
		r.endChunk()
	}
}

func (r *response) endChunk() {
	if r.state.isChunked {
		r.output = append(r.output, "\r\n"...)
	}
}

func (r *response) sendOutput() {
	if s := &r.state; s.isCloseDelimited && !s.resetsOnClose {
		s.resetsOnClose = true
		s.conn.socket.SetResetOnClose(true)
	}
	r.send(r.output)
	r.output = r.output[:0]
}

func (r *response) send(data []byte) {
	if s := &r.state; s.err == nil && len(data) > 0 {
		if _, s.err = s.conn.stream.Write(data); s.err != nil {
			s.cancelRequest()
		}
	}
}

// FlushError implements http.ResponseController.Flush.
func (r *response) FlushError() error {
	r.frameBody(0)
	r.sendOutput()
	return r.state.err
}

// SetReadDeadline implements http.ResponseController.SetReadDeadline.
func (r *response) SetReadDeadline(deadline time.Time) error {
	return r.state.conn.setReadDeadline(deadline)
}

// GetStreamSlot implements limiter.Writer.
func (r *response) GetStreamSlot() *limiter.Slot { return &r.state.conn.slot }

// finish sends the rest of the response and reports whether the connection can carry another
// one. Unless isComplete, the client can tell that the response was aborted.
func (r *response) finish(isComplete bool) (isReusable bool) {
	s := &r.state
	if isComplete && !s.isHeadSent && s.contentLength < 0 && (s.writtenBytes > 0 || s.request.Method != http.MethodHead) {
		s.contentLength = s.writtenBytes
	}
	isComplete = isComplete && (s.contentLength < 0 || s.writtenBytes == s.contentLength || !s.sendsBody())
	s.isLast = s.isLast || !isComplete
	if isComplete || s.statusCode != 0 {
		r.frameBody(0)
	}
	switch {
	case isComplete && s.isChunked:
		r.output = append(r.output, "0\r\n\r\n"...)
	case !isComplete && s.isCloseDelimited:
		s.conn.socket.SetResetOnClose(true)
		s.err = http.ErrAbortHandler
	case s.resetsOnClose:
		// A close after a failed write of the last bytes must not end the body either.
		r.sendOutput()
		s.conn.socket.SetResetOnClose(s.err != nil)
	}
	if s.isLast && s.err == nil {
		s.err = s.conn.stream.WriteLast(r.output)
		return false
	}
	r.sendOutput()
	return s.err == nil && s.requestBody.skip()
}
