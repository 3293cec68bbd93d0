package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/status"
)

// evictionGrace covers a round trip and a retransmission.
const evictionGrace = time.Second

var errUnreadRequest = status.Errorf(status.OutcomeUnknown,
	"this node has too many connections and did not read the request; if it was resent, an earlier copy may have been applied")

var (
	encodedRefusal        = encodeLastResponse(refusalHeader, refusalBody)
	encodedEviction       = encodeEvictionResponse(limiter.ErrOverloaded)
	encodedUnreadEviction = encodeEvictionResponse(errUnreadRequest)
	filterRefusals        = errorCounters.WithLabelValues(gitservice.AdvertiseWork.Operation, strconv.Itoa(refusalHeader.StatusCode))
)

func encodeLastResponse(header smarthttp.Header, body []byte) []byte {
	encoded := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\n", header.StatusCode, http.StatusText(header.StatusCode), len(body))
	header.CloseConnection = true
	for _, field := range header.AppendFields(nil) {
		encoded = fmt.Appendf(encoded, "%s: %s\r\n", field.Name, field.Value)
	}
	return append(append(encoded, "\r\n"...), body...)
}

// encodeEvictionResponse answers any kind of request with err. A REST client needs JSON, and Git only the status.
func encodeEvictionResponse(err error) []byte {
	header, _ := newGitError(status.GetCode(err), "")
	header.ContentType = jsonType
	body, _ := json.Marshal(newErrorResponse(err)) // Every api.ErrorResponse has an encoding.
	return encodeLastResponse(header, body)
}

// isDirectRequest reports whether request comes from a client without an HTTP proxy. A proxy's own health check
// has no forwarding header either, so only Git requests and REST calls count.
func isDirectRequest(request *http.Request) bool {
	_, _, isGit := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery)
	return (isGit || strings.HasPrefix(request.URL.Path, "/v1/")) && !smarthttp.IsForwarded(request.Header)
}

// selectEvictionResponse implements httpserver.Config.EvictionResponse. It reports an unknown outcome instead of a
// refusal if request can be the copy of a push, as any unread request can be unless isDirect.
func selectEvictionResponse(request *http.Request, isDirect bool) []byte {
	if request == nil && isDirect {
		return encodedEviction
	}
	if request == nil {
		return encodedUnreadEviction
	}
	if operation, name, isGit := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery); isGit {
		gitRequest := smarthttp.ParseHead(request, operation, name)
		gitRequest.AcceptsPushResult = gitRequest.AcceptsPushResult && !isDirect // Git resends only on a new connection.
		gitRequest.ClassifyPush()
		if err := gitservice.ConvertRefusal(&gitRequest, limiter.ErrOverloaded); status.GetCode(err) == status.OutcomeUnknown {
			return encodeLastResponse(newGitError(status.OutcomeUnknown, err.Error()))
		}
	}
	return encodedEviction
}

// connectionFilter implements httpserver.ConnectionFilter.
type connectionFilter struct{ *admission.Controller }

// FilterRequest decides on the first request of a Git command, and leaves anything else to the handler.
func (s connectionFilter) FilterRequest(start []byte) (refusal []byte, isAdmitted bool) {
	const headEnd = "\r\n\r\n"
	rest, isGet := bytes.CutPrefix(start, []byte("GET "))
	if !isGet || bytes.Index(rest, []byte(headEnd)) != len(rest)-len(headEnd) || bytes.Contains(rest, []byte(": Basic ")) {
		return nil, false
	}
	target, _, _ := bytes.Cut(rest, []byte(" "))
	path, query, _ := strings.Cut(string(target), "?")
	_, name, isGit := smarthttp.MatchRoute(http.MethodGet, path, query)
	if isGit && s.CheckCapacity(name) != nil {
		filterRefusals.Inc()
		return encodedRefusal, false
	}
	return nil, isGit
}
