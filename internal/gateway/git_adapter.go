package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"os"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/socket"
	"gitfleet/internal/support/timeline"
)

// gitCall holds the arguments of serveGit in one allocation.
type gitCall struct {
	timeline timeline.Timeline
	request  smarthttp.Request
	response gitResponse
}

// adaptGitRequest passes a Git request to package smarthttp.
func (s *Server) adaptGitRequest(writer http.ResponseWriter, request *http.Request, operation smarthttp.Operation, name string) {
	call := &gitCall{
		timeline: timeline.Timeline{Context: request.Context()},
		response: gitResponse{ResponseWriter: writer, slot: limiter.FindSlot(writer)},
	}
	call.request = parseGitHead(request, operation, name)
	if operation == smarthttp.Push || operation == smarthttp.AdvertisePush {
		call.request.Connection = httpserver.GetConnectionState[smarthttp.Connection](writer)
	}
	if operation == smarthttp.AdvertisePush {
		call.request.RedirectBase = s.getRedirectBase(request)
	}
	call.request.ClassifyPush()
	call.request.IsAdmitted, call.request.Body = httpserver.WasAdmitted(writer), openBody(&call.timeline, writer, request)
	s.serveGit(&call.timeline, &call.request, &call.response)
}

// parseGitHead returns the fields that the request line and the header determine.
func parseGitHead(request *http.Request, operation smarthttp.Operation, name string) smarthttp.Request {
	parsed := smarthttp.Request{
		Operation:       operation,
		Name:            name,
		Method:          request.Method,
		Path:            request.URL.Path,
		RemoteAddress:   request.RemoteAddr,
		Authorization:   getField(request.Header, "Authorization"),
		GitProtocol:     getField(request.Header, "Git-Protocol"),
		UserAgent:       getField(request.Header, "User-Agent"),
		ContentEncoding: getField(request.Header, "Content-Encoding"),
		RequestID:       getField(request.Header, api.RequestIDHeader),
		ExpectedID:      getExpectedID(request.Header),
		ContentLength:   request.ContentLength,
	}
	if operation == smarthttp.Push || operation == smarthttp.AdvertisePush {
		parsed.IsForwarded, parsed.Stamp = isForwarded(request.Header), smarthttp.FindStamp(parsed.Path)
		parsed.AcceptsPushResult = strings.Contains(getField(request.Header, "Accept"), smarthttp.PushResultType)
	}
	return parsed
}

// getRedirectBase returns the path of the URL by which the client reached the cluster. With only a path, the client keeps its
// scheme, credentials and connection, whatever a proxy reports. JGit 4 accepts only a whole URL, and refuses to leave HTTPS.
func (s *Server) getRedirectBase(request *http.Request) string {
	if strings.HasPrefix(getField(request.Header, "User-Agent"), "JGit/") {
		return s.getBaseURL(request)
	}
	if s.config.PublicURL == "" {
		return getPathPrefix(request)
	}
	// A client that has another host name bypasses the proxy of the public URL.
	public, err := url.Parse(s.config.PublicURL)
	if err != nil || public.Host != request.Host && !isForwarded(request.Header) {
		return ""
	}
	return cmp.Or(getPathPrefix(request), public.EscapedPath())
}

// getField is header.Get for a name that is already canonical.
func getField(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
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
	const typicalFieldCount = 6
	fields := content.AppendFields(make([]httpserver.Field, 0, typicalFieldCount))
	httpserver.WriteHead(r.ResponseWriter, content.GetStatusCode(), content.ContentLength, fields)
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

func (r *gitResponse) GetStreamSlot() *limiter.Slot { return r.slot }
