package gateway

import (
	"errors"
	"net/http"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/limiter"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

const plainTextType = "text/plain; charset=utf-8"

var gitMetrics = [...]*operationMetrics{
	smarthttp.AdvertiseFetch: advertiseMetrics,
	smarthttp.AdvertisePush:  advertiseMetrics,
	smarthttp.DumbAdvertise:  advertiseMetrics,
	smarthttp.Fetch:          fetchMetrics,
	smarthttp.Push:           pushMetrics,
}

// One of these responses answers the first request of nearly every Git command, so they are built once.
var (
	challengeHeader, challengeBody = newGitError(status.Unauthenticated, smarthttp.ErrNoCredentials.Error())
	refusalHeader, refusalBody     = newGitError(status.Overloaded, limiter.ErrOverloaded.Error())
)

// serveGit serves a Git request, and reports its error.
func (s *Server) serveGit(ctx *timeline.Timeline, request *smarthttp.Request, response smarthttp.ResponseWriter) {
	record := requestRecord{
		method: request.Method, path: request.Path, remoteAddress: request.RemoteAddress, id: request.RequestID,
		config: &s.config, repository: request.Name, metrics: gitMetrics[request.Operation], start: time.Now(), statusCode: http.StatusOK,
	}
	serve := func() error {
		if err := s.config.Network.GetFault(); err != nil {
			return err
		}
		return s.git.Serve(ctx, request, response)
	}
	err := panics.CatchPanic(getPanicCode(request.Operation == smarthttp.Push), serve)
	record.tokenID, record.isAuthenticated, record.rejection = request.TokenID, request.IsAuthenticated, request.Rejection
	err = request.ConvertRefusal(err)
	switch {
	case err == nil:
		record.recordOutcome(ctx, nil)
	case errors.Is(err, smarthttp.ErrNoCredentials):
		challengeCounter.Inc()
		sendGitResponse(response, challengeHeader, challengeBody)
	case errors.Is(err, limiter.ErrOverloaded):
		header := refusalHeader
		header.CloseConnection = true // This saves the packets and the wake-up of the client's close.
		sendGitResponse(response, header, refusalBody)
		record.statusCode = header.StatusCode
		record.recordOutcome(ctx, err)
	case response.HasBegun():
		record.recordOutcome(ctx, err)
		panic(http.ErrAbortHandler)
	default:
		record.id = chooseRequestID(record.id)
		header, body := newGitError(status.GetCode(err), err.Error()+" (request "+record.id+")")
		header.Fields = append(header.Fields, smarthttp.Field{Name: api.RequestIDHeader, Value: record.id})
		sendGitResponse(response, header, body)
		record.statusCode = header.StatusCode
		record.recordOutcome(ctx, err)
	}
}

// newGitError returns message as text/plain, the only type of error body that Git displays.
func newGitError(code status.Code, message string) (smarthttp.Header, []byte) {
	body := []byte(message + "\n")
	header := smarthttp.Header{StatusCode: statusCodes[getPublicCode(code)], ContentType: plainTextType, ContentLength: int64(len(body))}
	if code == status.Unauthenticated {
		header.Fields = []smarthttp.Field{{Name: "Www-Authenticate", Value: `Basic realm="gitfleet"`}}
	} else if isRetryable(code) {
		header.Fields = []smarthttp.Field{{Name: "Retry-After", Value: retryAfterSeconds}}
	}
	return header, body
}

func sendGitResponse(response smarthttp.ResponseWriter, header smarthttp.Header, body []byte) {
	response.Begin(header)
	_, _ = response.Write(body) // The client is gone if this fails.
}
