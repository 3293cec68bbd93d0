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
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

const jsonType = "application/json"

// call is one REST request.
type call struct {
	requestRecord
	ctx     context.Context
	request *http.Request
	writer  http.ResponseWriter
	claims  auth.Claims
	// subject is the validated repository name or namespace in the path, if there is one.
	subject     string
	query       url.Values
	reservation admission.Reservation
	// expectedID is the value of api.RepositoryIDHeader, or zero.
	expectedID model.RepoID
	// input is the decoded request body, if there is one.
	input    any
	hasBegun bool
	// isReplay is set if the response is that of an earlier request with the same Idempotency-Key.
	isReplay bool
	// isRefUnchanged is set if the request sets a ref to its expected_id.
	isRefUnchanged bool
	// issuedToken is the id of the token in the response, if there is one.
	issuedToken model.TokenID
}

// serveCall runs handler and reports its error: as JSON, or by aborting a response that has begun.
func (s *Server) serveCall(writer http.ResponseWriter, request *http.Request, metrics *operationMetrics, handler func(*call) error) {
	ctx := &timeline.Timeline{Context: request.Context()}
	c := &call{ctx: ctx, request: request, writer: writer}
	c.requestRecord = requestRecord{
		config: &s.config, method: request.Method, path: request.URL.Path, remoteAddress: request.RemoteAddr,
		id: chooseRequestID(request.Header.Get(api.RequestIDHeader)), metrics: metrics, start: time.Now(), statusCode: http.StatusOK,
	}
	header := writer.Header()
	header.Set(api.RequestIDHeader, c.id)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	err := panics.CatchPanic(getPanicCode(request.Method != http.MethodGet), func() error { return handler(c) })
	if err != nil && !c.hasBegun {
		c.statusCode = writeJSONError(writer, err)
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

func (s *Server) validateCall(c *call, route *route) error {
	if err := s.authenticateCall(c); err != nil {
		return err
	}
	// The last surviving node cannot confirm a token, and has to serve the status and the recovery of its shards.
	isRecoveryRoute := route.class == nil && route.method == http.MethodGet || route.path == forceRecoverPath ||
		strings.HasPrefix(route.path, "/v1/cluster/shards/")
	if !isRecoveryRoute {
		token, _ := auth.ParseAuthorization(c.request.Header.Get("Authorization"))
		if err := s.authority.ConfirmToken(c.ctx, token); err != nil {
			return err
		}
	}
	if c.request.Header.Get(api.MonitorHeader) != "" && c.claims.CheckPermission(auth.Administer) == nil {
		c.metrics = adminMetrics
	}
	if err := c.authorizePath(route.permission); err != nil {
		return err
	}
	return cmp.Or(c.parseQuery(route.parameters), checkConditionHeaders(c.request.Header))
}

func (s *Server) serveRoute(c *call, route *route) error {
	if err := s.validateCall(c, route); err != nil {
		s.admission.PaceRejection(c.ctx)
		return err
	}
	if err := s.config.Network.GetFault(); err != nil && route.class != nil {
		return err
	}
	key, hasOwner := c.subject, c.subject != "" && route.metrics != forkMetrics
	if !hasOwner {
		// Listings must not delay the creations of the same token, nor forks the pushes to their parent.
		key = cmp.Or(key, c.claims.Subject) + "/" + c.request.Pattern
	}
	if route.class == s.admission.Initial {
		if err := s.admission.CheckCapacity(key); err != nil {
			return err
		}
	}
	if route.metrics == feedMetrics {
		// Thousands reconnect together. Without a reservation, their connections can still be evicted.
		if err := limiter.Get().WaitForCPU(c.ctx, c.getFeedKey(), feedStartCallCount*limiter.RequestCost); err != nil {
			return err
		}
	}
	c.reservation = s.admission.NewReservation(c.ctx, key)
	defer c.reservation.Release()
	if err := c.refuseBodyFields(); err != nil {
		return err
	}
	if route.class == nil {
		return route.handler(c)
	}
	var err error
	if hasOwner {
		err = c.reservation.ChargeRepository(c.ctx, c.countCalls())
	} else {
		err = limiter.Get().AdmitRequest(c.ctx, scheduler.NewKey(key), s.estimateCost(c))
	}
	if err != nil {
		return err
	}
	if err := c.reservation.Enter(c.ctx, route.class); err != nil {
		return err
	}
	return route.handler(c)
}

// authenticateCall accepts Basic credentials only for reads. A browser attaches cached Basic
// credentials to cross-site forms, and the content type of a body is not checked.
func (s *Server) authenticateCall(c *call) (err error) {
	token, isBasic := auth.ParseAuthorization(c.request.Header.Get("Authorization"))
	if token == "" || isBasic && c.request.Method != http.MethodGet {
		return status.Errorf(status.Unauthenticated, "the header 'Authorization: Bearer TOKEN' is required")
	}
	c.claims, err = s.authority.AuthenticateToken(c.ctx, token)
	c.tokenID, c.isAuthenticated = c.claims.ID, err == nil
	return err
}

func (c *call) confirmTokenKey() error {
	return c.config.Authority.ConfirmTokenKey(c.ctx, c.request.Header.Get("Authorization"))
}

func (c *call) authorizePath(permission auth.Permission) error {
	namespace, name := c.request.PathValue("namespace"), c.request.PathValue("name")
	var err error
	switch {
	case name != "":
		c.subject = namespace + "/" + strings.TrimSuffix(name, ".git")
		c.repository = c.subject
		c.expectedID, err = shardapi.ParseExpectedID(c.request.Header.Get(api.RepositoryIDHeader))
		err = cmp.Or(api.ValidateName(c.subject), err)
	case namespace != "":
		c.subject = namespace
		err = api.ValidateNamespace(namespace)
	default:
		return c.claims.CheckPermission(permission)
	}
	if err != nil {
		return markInvalid(err)
	}
	return c.claims.Authorize(permission, c.subject)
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

// getTarget returns the repository in the path.
func (c *call) getTarget() shardapi.Target {
	target := c.claims.NewTarget(c.subject)
	target.ID = c.expectedID
	target.IsAuxiliary = c.metrics == adminMetrics || c.metrics == feedMetrics
	return target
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
	key := sha256.Sum256(slices.Concat(c.claims.ID[:], []byte(header)))
	canonical, _ := json.Marshal([]any{c.request.Pattern, c.subject, c.input}) // input was decoded from JSON.
	fingerprint := sha256.Sum256(append(canonical, c.query.Encode()...))
	return &model.Idempotency{Key: [16]byte(key[:]), Fingerprint: [16]byte(fingerprint[:]), ExpectedID: c.expectedID}
}

func (c *call) beginResponse(statusCode int, contentType string) {
	c.hasBegun, c.statusCode = true, statusCode
	if contentType != "" {
		c.writer.Header().Set("Content-Type", contentType)
	}
	c.writer.WriteHeader(statusCode)
}

func (c *call) sendJSON(statusCode int, body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	isRead := c.request.Method == http.MethodGet
	return c.reservation.SendBytes(c.ctx, c.writer, append(encoded, '\n'), isRead, func() { c.beginResponse(statusCode, jsonType) })
}

// sendEmpty returns err, or sends statusCode without a body if err is nil.
func (c *call) sendEmpty(statusCode int, err error) error {
	if err == nil {
		c.beginResponse(statusCode, "")
	}
	return err
}
