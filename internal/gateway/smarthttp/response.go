package smarthttp

import (
	"cmp"
	"net/http"
	"os"
	"time"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/timeline"
)

// Field is a header field. Its value is sent without validation.
type Field = struct{ Name, Value string }

// Header describes a response.
type Header struct {
	// StatusCode is 0 for a success.
	StatusCode  int
	ContentType string
	// ContentLength is negative for a chunked body.
	ContentLength   int64
	CloseConnection bool
	Fields          []Field
}

// GetStatusCode returns the HTTP status.
func (h *Header) GetStatusCode() int { return cmp.Or(h.StatusCode, http.StatusOK) }

// AppendFields appends every header field except Content-Length.
func (h *Header) AppendFields(fields []Field) []Field {
	fields = append(fields, Field{"Content-Type", h.ContentType}, Field{"Cache-Control", "no-cache"})
	if h.CloseConnection {
		fields = append(fields, Field{"Connection", "close"})
	}
	if h.ContentLength < 0 {
		fields = append(fields, Field{"X-Accel-Buffering", "no"}) // Otherwise nginx buffers keepalives.
	}
	return append(fields, h.Fields...)
}

// Response implements gitservice.Output, limiter.Writer and socket.FileSender.
type Response struct {
	http.ResponseWriter
	slot        *limiter.Slot
	contentType string
	hasBegun    bool
	// stages is nil unless the response reports the time since start.
	stages *timeline.Timeline
	start  time.Time
}

// ReportTiming adds the header Server-Timing to each response except a challenge or a refusal, which must stay cheap.
func (r *Response) ReportTiming(stages *timeline.Timeline, start time.Time) {
	r.stages, r.start = stages, start
}

// NewResponse returns a Response on writer.
func NewResponse(writer http.ResponseWriter) Response {
	return Response{ResponseWriter: writer, slot: limiter.FindSlot(writer)}
}

// Begin closes the connection after the last response of a command, because closing first saves packets.
func (r *Response) Begin(size int64, endsCommand bool) {
	r.writeHead(Header{ContentType: r.contentType, ContentLength: size, CloseConnection: endsCommand})
}

// Send sends a complete response.
func (r *Response) Send(header Header, body []byte) {
	r.writeHead(header)
	_, _ = r.Write(body) // The client is gone if this fails.
}

func (r *Response) writeHead(header Header) {
	r.hasBegun = true
	const typicalFieldCount = 6
	fields := header.AppendFields(make([]httpserver.Field, 0, typicalFieldCount))
	if r.stages != nil && header.StatusCode != http.StatusUnauthorized && header.StatusCode != http.StatusTooManyRequests {
		fields = append(fields, Field{timeline.ServerTimingHeader, r.stages.FormatServerTiming(time.Since(r.start))})
	}
	httpserver.WriteHead(r.ResponseWriter, header.GetStatusCode(), header.ContentLength, fields)
}

func (r *Response) HasBegun() bool { return r.hasBegun }

func (r *Response) Flush() error { return http.NewResponseController(r.ResponseWriter).Flush() }

func (r *Response) CanSendFile() bool {
	sender, isSender := r.ResponseWriter.(socket.FileSender)
	return isSender && sender.CanSendFile()
}

func (r *Response) SendFile(file *os.File, offset int64, length int) error {
	return r.ResponseWriter.(socket.FileSender).SendFile(file, offset, length)
}

func (r *Response) GetStreamSlot() *limiter.Slot { return r.slot }
