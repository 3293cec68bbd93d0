package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
)

// Header values that all responses share. net/http does not modify them.
var (
	noCacheValue   = []string{"no-cache"}
	closeValue     = []string{"close"}
	plainTextValue = []string{"text/plain; charset=utf-8"}
	basicAuthValue = []string{`Basic realm="gitfleet"`}
)

var gitMetrics = [...]*operationMetrics{
	smarthttp.AdvertiseFetch: advertiseMetrics,
	smarthttp.AdvertisePush:  advertiseMetrics,
	smarthttp.DumbAdvertise:  advertiseMetrics,
	smarthttp.Fetch:          fetchMetrics,
	smarthttp.Push:           pushMetrics,
}

// isSmallGitRequest selects the requests whose body is buffered and whose response is not flushed in parts.
func isSmallGitRequest(request *http.Request) bool {
	operation, _, ok := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery)
	mayInflate := operation == smarthttp.Push && request.Header["Content-Encoding"] != nil
	return ok && !mayInflate && request.ContentLength <= model.MaxInlinePackBytes
}

// serveGit adapts net/http to smarthttp.
func (s *Server) serveGit(writer http.ResponseWriter, request *http.Request, operation smarthttp.Operation, name string) {
	start := time.Now()
	response := &gitResponse{ResponseWriter: writer, ctx: request.Context(), request: smarthttp.Request{
		Operation:       operation,
		Name:            name,
		Authorization:   request.Header.Get("Authorization"),
		GitProtocol:     request.Header.Get("Git-Protocol"),
		ContentEncoding: request.Header.Get("Content-Encoding"),
		ContentLength:   request.ContentLength,
		Body:            openBody(writer, request),
	}}
	err := s.git.Serve(request.Context(), &response.request, response)
	record := requestRecord{request: request, metrics: gitMetrics[operation], start: start, statusCode: http.StatusOK}
	switch {
	case err == nil:
		record.recordOutcome(nil)
	case errors.Is(err, smarthttp.ErrNoCredentials):
		challengeCounter.Inc()
		writeGitError(writer, status.Unauthenticated, err.Error()+"\n")
	case response.hasBegun:
		record.recordOutcome(err)
		panic(http.ErrAbortHandler)
	default:
		record.id = getRequestID(request)
		writer.Header().Set(api.RequestIDHeader, record.id)
		record.statusCode = writeGitError(writer, status.GetCode(err), err.Error()+" (request "+record.id+")\n")
		record.recordOutcome(err)
	}
}

// writeGitError sends message as text/plain, the only type of error body that Git displays.
func writeGitError(writer http.ResponseWriter, code status.Code, message string) (statusCode int) {
	header := writer.Header()
	header["Content-Type"] = plainTextValue
	header["Date"] = nil
	if code == status.Unauthenticated {
		header["Www-Authenticate"] = basicAuthValue
	}
	statusCode = writeErrorHeader(writer, code)
	_, _ = io.WriteString(writer, message) // The client is gone if this fails.
	return statusCode
}

// gitResponse implements smarthttp.ResponseWriter. It contains the request to save an allocation.
type gitResponse struct {
	http.ResponseWriter
	ctx      context.Context
	request  smarthttp.Request
	hasBegun bool
	values   [2]string
}

func (r *gitResponse) Begin(content smarthttp.Header) {
	r.hasBegun = true
	header := r.Header()
	r.values[0] = content.ContentType
	header["Content-Type"] = r.values[:1:1]
	header["Cache-Control"] = noCacheValue
	header["Date"] = nil
	if content.ContentLength >= 0 {
		r.values[1] = strconv.FormatInt(content.ContentLength, 10)
		header["Content-Length"] = r.values[1:]
	}
	if content.CloseConnection {
		header["Connection"] = closeValue
	}
}

func (r *gitResponse) Flush() error { return http.NewResponseController(r.ResponseWriter).Flush() }
