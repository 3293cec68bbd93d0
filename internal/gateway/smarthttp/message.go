package smarthttp

import (
	"cmp"
	"io"
	"net/http"

	"gitfleet/internal/model"
)

// Request is a parsed smart HTTP request.
type Request struct {
	Operation Operation
	// Name is the repository name, without ".git" and not yet validated.
	Name string
	// Method, Path and RemoteAddress are for the log.
	Method, Path, RemoteAddress string
	// Authorization, GitProtocol, UserAgent, ContentEncoding and RequestID are the values of those headers.
	Authorization, GitProtocol, UserAgent, ContentEncoding, RequestID string
	// ExpectedID is the value of api.RepositoryIDHeader.
	ExpectedID string
	// IsForwarded is set for a push or push advertisement that came through an HTTP proxy.
	IsForwarded bool
	// AcceptsPushResult is set if the Accept header is that of a Git client's push.
	AcceptsPushResult bool
	// Stamp is that of Path, if it has one.
	Stamp model.PushStamp
	// RedirectBase precedes the repository's path in a redirect. It is set for a push advertisement.
	RedirectBase string
	// Connection is that of a push or push advertisement. It is nil if the server keeps no state for it.
	Connection *Connection
	// IsAdmitted is set if the request has passed admission.Controller.CheckCapacity.
	IsAdmitted bool
	// ContentLength is negative for a chunked body.
	ContentLength int64
	Body          io.Reader
	// TokenID and IsAuthenticated are set by Service.Serve once it has verified the token.
	TokenID         model.TokenID
	IsAuthenticated bool
	// Rejection is set by Service.Serve to the reason of a failure that it has reported with status 200.
	Rejection string

	// These are set by ClassifyPush.
	mayBeResent, isConnectionStamped bool
	connectionStamp                  model.PushStamp
}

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

// ResponseWriter sends one response.
type ResponseWriter interface {
	// Begin is called once, before the first Write.
	Begin(Header)
	HasBegun() bool
	io.Writer
	Flush() error
}
