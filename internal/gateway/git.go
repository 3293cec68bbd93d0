package gateway

import (
	"errors"
	"net/http"
	"strconv"

	"gitfleet/api"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/limiter"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

const plainTextType = "text/plain; charset=utf-8"

// One of these responses answers the first request of nearly every Git command, so they are built once.
var (
	challengeHeader, challengeBody = newGitError(status.Unauthenticated, smarthttp.ErrNoCredentials.Error())
	refusalHeader, refusalBody     = newGitError(status.Overloaded, limiter.ErrOverloaded.Error())
)

// gitCall holds the state of a Git request in one allocation.
type gitCall struct {
	timeline timeline.Timeline
	call     gitservice.Call
	request  smarthttp.Request
	response smarthttp.Response
}

// serveGit serves a Git request, and reports its error.
func (s *Server) serveGit(writer http.ResponseWriter, httpRequest *http.Request, operation smarthttp.Operation, name string) {
	c := &gitCall{
		timeline: timeline.Timeline{Context: httpRequest.Context()},
		request:  smarthttp.ParseHead(httpRequest, operation, name), response: smarthttp.NewResponse(writer),
	}
	ctx, request, response := &c.timeline, &c.request, &c.response
	if exchange, isTunneled := writer.(*tunnel.Exchange); isTunneled {
		request.SetTunnel(exchange)
	}
	if operation == smarthttp.Push || operation == smarthttp.AdvertisePush {
		request.Connection = httpserver.GetConnectionState[smarthttp.Connection](writer)
	}
	if operation == smarthttp.AdvertisePush {
		request.RedirectBase = s.getRedirectBase(httpRequest)
	}
	request.ClassifyPush()
	request.ExpectedID, request.IsAdmitted = getExpectedID(httpRequest.Header), httpserver.WasAdmitted(writer)
	request.Input.Body = openBody(ctx, writer, httpRequest)
	record := s.newRequestRecord(httpRequest, operation.GetWorkClass(), &c.call)
	record.repository = name
	response.ReportTiming(ctx, record.start)
	err := panics.CatchPanic(getPanicCode(operation == smarthttp.Push), func() error {
		// A fenced node refuses before the challenge.
		if err := s.config.getFault(); err != nil {
			return err
		}
		return request.Serve(ctx, s.git, &c.call, response)
	})
	refusal := gitservice.GetRefusalCode(err)
	err = gitservice.ConvertRefusal(request, err)
	switch {
	case err == nil:
		record.recordOutcome(ctx, nil)
	case errors.Is(err, smarthttp.ErrNoCredentials):
		challengeCounter.Inc()
		response.Send(challengeHeader, challengeBody)
	case errors.Is(err, limiter.ErrOverloaded):
		header := refusalHeader
		header.CloseConnection = true // This saves the packets and the wake-up of the client's close.
		response.Send(header, refusalBody)
		record.statusCode = header.StatusCode
		record.recordOutcome(ctx, err)
	case response.HasBegun():
		record.recordOutcome(ctx, err)
		panic(http.ErrAbortHandler)
	default:
		record.id = chooseRequestID(record.id)
		header, body := newGitError(status.GetCode(err), err.Error()+" (request "+record.id+")")
		header.Fields = append(header.Fields, smarthttp.Field{Name: api.RequestIDHeader, Value: record.id})
		if request.Tunnel != nil && refusal != "" && header.StatusCode == http.StatusGatewayTimeout {
			header.Fields = append(header.Fields, smarthttp.Field{Name: tunnel.RefusalField, Value: strconv.Itoa(statusCodes[refusal])})
		}
		response.Send(header, body)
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
