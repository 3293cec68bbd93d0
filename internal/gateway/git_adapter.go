package gateway

import (
	"net/http"
	"os"
	"strconv"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/timeline"
)

// adaptGitRequest passes a Git request to package smarthttp.
func (s *Server) adaptGitRequest(writer http.ResponseWriter, request *http.Request, operation smarthttp.Operation, name string) {
	ctx := &timeline.Timeline{Context: request.Context()}
	gitRequest := &smarthttp.Request{
		Operation:        operation,
		Name:             name,
		Method:           request.Method,
		Path:             request.URL.Path,
		RemoteAddress:    getRemoteAddress(request),
		Authorization:    request.Header.Get("Authorization"),
		GitProtocol:      request.Header.Get("Git-Protocol"),
		UserAgent:        request.UserAgent(),
		ContentEncoding:  request.Header.Get("Content-Encoding"),
		RequestID:        request.Header.Get(api.RequestIDHeader),
		ClosesConnection: request.Close,
		IsForwarded:      operation == smarthttp.Push && isForwarded(request.Header),
		IsAdmitted:       httpserver.WasAdmitted(writer),
		ContentLength:    request.ContentLength,
		Body:             openBody(ctx, writer, request),
	}
	httpserver.GetConnectionState[smarthttp.Connection](writer).RecordRequest(gitRequest)
	s.serveGit(ctx, gitRequest, &gitResponse{ResponseWriter: writer, slot: limiter.FindSlot(writer)})
}

// isForwarded reports whether a proxy has added a field to header.
func isForwarded(header http.Header) bool {
	for name := range header {
		if name == "Forwarded" || name == "Via" || name == "X-Real-Ip" || strings.HasPrefix(name, "X-Forwarded-") {
			return true
		}
	}
	return false
}

// gitResponse implements smarthttp.ResponseWriter, limiter.Writer and socket.FileSender.
type gitResponse struct {
	http.ResponseWriter
	slot     *limiter.Slot
	hasBegun bool
}

func (r *gitResponse) Begin(content smarthttp.Header) {
	r.hasBegun = true
	header := r.Header()
	header["Date"] = nil
	if content.ContentLength >= 0 {
		header.Set("Content-Length", strconv.FormatInt(content.ContentLength, 10))
	}
	content.VisitFields(header.Set)
	r.WriteHeader(content.GetStatusCode())
}

func (r *gitResponse) HasBegun() bool { return r.hasBegun }

func (r *gitResponse) Flush() error { return http.NewResponseController(r.ResponseWriter).Flush() }

func (r *gitResponse) CanSendFile() bool {
	sender, isSender := r.ResponseWriter.(socket.FileSender)
	return isSender && sender.CanSendFile()
}

func (r *gitResponse) SendFile(file *os.File, offset int64, length int) error {
	return r.ResponseWriter.(socket.FileSender).SendFile(file, offset, length)
}

func (r *gitResponse) GetPacingSlot() *limiter.Slot { return r.slot }
