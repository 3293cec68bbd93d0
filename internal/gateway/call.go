package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

const jsonType = "application/json"

// call is one REST request.
type call struct {
	requestRecord
	gitservice.Call
	ctx      context.Context
	timeline *timeline.Timeline
	request  *http.Request
	writer   http.ResponseWriter
	query    url.Values
	// input is the decoded request body, if there is one.
	input    any
	hasBegun bool
	// isReplay is set if the response is that of an earlier request with the same Idempotency-Key.
	isReplay bool
	// isRefUnchanged is set if the request sets a ref to its expected_id.
	isRefUnchanged bool
	// issuedToken is the id of the token in the response, if there is one.
	issuedToken model.TokenID
	writeError  func(http.ResponseWriter, error) (statusCode int)
}

// serveCall runs handler and reports its error: as JSON, or by aborting a response that has begun.
func (s *Server) serveCall(writer http.ResponseWriter, request *http.Request, class *gitservice.WorkClass, handler func(*call) error) {
	ctx := &timeline.Timeline{Context: request.Context()}
	c := &call{ctx: ctx, timeline: ctx, request: request, writer: writer, writeError: writeJSONError}
	c.requestRecord = s.newRequestRecord(request, class, &c.Call)
	c.id = chooseRequestID(c.id)
	header := writer.Header()
	header.Set(api.RequestIDHeader, c.id)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	err := panics.CatchPanic(getPanicCode(request.Method != http.MethodGet), func() error { return handler(c) })
	if err != nil && !c.hasBegun {
		c.setServerTiming()
		c.statusCode = c.writeError(writer, err)
	}
	c.recordOutcome(ctx, err)
	if err != nil && c.hasBegun {
		panic(http.ErrAbortHandler)
	}
}

func writeJSONError(writer http.ResponseWriter, err error) (statusCode int) {
	code := status.GetCode(err)
	writer.Header().Set("Content-Type", jsonType)
	if code == status.Unauthenticated {
		writer.Header().Set("WWW-Authenticate", `Bearer realm="gitfleet"`)
	}
	statusCode = writeErrorHeader(writer, code)
	_ = json.NewEncoder(writer).Encode(newErrorResponse(err)) // The client is gone if this fails.
	return statusCode
}

// admitRoute ends the wait of a read whose client has disconnected. Its backlog would delay or refuse the repository's later requests.
func (c *call) admitRoute() error {
	if c.request.Method == http.MethodGet && !c.Class.IsFeed { // The connection of a waiting feed can be evicted.
		defer httpserver.CancelOnDisconnect(c.writer)()
	}
	return c.Admit(c.ctx, gitservice.Load{SharedCost: estimateCost(c)})
}

func (s *Server) serveRoute(c *call, route *route) error {
	if err := s.authorizeCall(c, route); err != nil {
		return err
	}
	if err := cmp.Or(c.parseQuery(route.parameters), checkConditionHeaders(c.request.Header)); err != nil {
		return s.git.PaceError(c.ctx, err)
	}
	defer c.Release()
	if err := c.admitRoute(); err != nil {
		return err
	}
	if err := c.refuseBodyFields(); err != nil {
		return err
	}
	// These requests reach no owner, which would check the revocation.
	if route.permission == auth.Monitor && c.Claims.Scope == auth.MonitorScope {
		if err := s.backend.CheckToken(c.ctx, c.Claims.ID); err != nil {
			return err
		}
	}
	return route.handler(c)
}

// authorizeCall accepts Basic credentials only for reads. A browser attaches cached Basic
// credentials to cross-site forms, and the content type of a body is not checked.
func (s *Server) authorizeCall(c *call, route *route) error {
	token, isBasic := auth.ParseAuthorization(c.request.Header.Get("Authorization"))
	if token == "" || isBasic && c.request.Method != http.MethodGet {
		return s.git.PaceError(c.ctx, status.Errorf(status.Unauthenticated, "the header 'Authorization: Bearer TOKEN' is required"))
	}
	request := gitservice.Request{Class: route.class, Token: token, Permission: route.permission, Scope: auth.AdminScope, Endpoint: c.request.Pattern}
	if namespace, name := c.request.PathValue("namespace"), c.request.PathValue("name"); name != "" {
		c.repository = namespace + "/" + strings.TrimSuffix(name, ".git")
		request.Scope, request.Subject, request.ExpectedID = auth.RepositoryScope, c.repository, c.request.Header.Get(api.RepositoryIDHeader)
	} else if namespace != "" {
		request.Scope, request.Subject = auth.NamespaceScope, namespace
	}
	err := s.git.Authorize(c.ctx, request, &c.Call)
	if c.request.Header.Get(api.MonitorHeader) != "" && c.Claims.CheckPermission(auth.Monitor) == nil {
		c.class, c.Target.IsAuxiliary = gitservice.OperatorWork, true
	}
	return err
}

// parseQuery rejects unknown parameters, because ignoring a misspelt one gives a wrong answer.
func (c *call) parseQuery(parameters string) (err error) {
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return status.Errorf(status.Invalid, "parse query: %v", err)
	}
	return checkQuery(c.query, parameters)
}

// parseFlag returns the value of a Boolean query parameter, which defaults to false.
func (c *call) parseFlag(name string) (bool, error) {
	value, err := api.ParseFlag(c.query, name)
	return value, markInvalid(err)
}

// trackReplay returns the context of the write whose result is the response.
func (c *call) trackReplay() context.Context { return shardapi.WithReplayFlag(c.ctx, &c.isReplay) }

// getIdempotency returns nil if the request has no Idempotency-Key. The key is private to the
// caller's token, so nobody obtains another caller's result by guessing a key. The fingerprint
// covers the decoded body, so field order and white space do not matter.
func (c *call) getIdempotency() *model.Idempotency {
	header := c.request.Header.Get(api.IdempotencyKeyHeader)
	if header == "" {
		return nil
	}
	key := sha256.Sum256(slices.Concat(c.Claims.ID[:], []byte(header)))
	canonical, _ := json.Marshal([]any{c.request.Pattern, c.Subject, c.input}) // input was decoded from JSON.
	fingerprint := sha256.Sum256(append(canonical, c.query.Encode()...))
	return &model.Idempotency{Key: [16]byte(key[:]), Fingerprint: [16]byte(fingerprint[:]), ExpectedID: c.Target.ID}
}

func (c *call) beginResponse(statusCode int, contentType string) {
	c.hasBegun, c.statusCode = true, statusCode
	if contentType != "" {
		c.writer.Header().Set("Content-Type", contentType)
	}
	c.setServerTiming()
	c.writer.WriteHeader(statusCode)
}

func (c *call) setServerTiming() {
	c.writer.Header().Set(timeline.ServerTimingHeader, c.timeline.FormatServerTiming(time.Since(c.start)))
}

func (c *call) sendJSON(statusCode int, body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	isRead := c.request.Method == http.MethodGet
	return c.Reservation.SendBytes(c.ctx, c.writer, append(encoded, '\n'), isRead, func() { c.beginResponse(statusCode, jsonType) })
}

// sendEmpty returns err, or sends statusCode without a body if err is nil.
func (c *call) sendEmpty(statusCode int, err error) error {
	if err == nil {
		c.beginResponse(statusCode, "")
	}
	return err
}
