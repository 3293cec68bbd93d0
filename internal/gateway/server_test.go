package gateway

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

var adminToken = auth.DeriveAdminToken(nil)

type failingBackend struct {
	shardapi.Backend
	err error
}

func (b failingBackend) Create(context.Context, *shardapi.CreateRequest) (*model.Repository, error) {
	return nil, b.err
}

func (b failingBackend) Push(context.Context, *shardapi.PushRequest) (*model.PushResult, error) {
	return nil, b.err
}

func newTestServer(t *testing.T, backend shardapi.Backend) *Server {
	server, err := New(Config{Authority: auth.NewAuthority(nil), Directory: &transporttest.Cluster{}, Backend: backend, Network: new(transporttest.Cluster).StartNetwork(t, 1)})
	require.NoError(t, err)
	return server
}

func sendAsAdmin(server *Server, method, path, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+adminToken)
	response := httptest.NewRecorder()
	server.ServeHTTP(response, request)
	return response
}

var deletionBody = string(pktline.AppendFlush(pktline.AppendLine(nil, fmt.Sprintf("%040d %040d refs/heads/a\x00report-status", 1, 0))))

// Git resends a push through a proxy, so the original of a refused request may have been applied.
func TestServer_neverRefusesAPushThatCameThroughAProxy(t *testing.T) {
	for _, refusal := range []error{status.Errorf(status.Unavailable, "reason"), status.Errorf(status.Overloaded, "reason"), limiter.ErrOverloaded} {
		server := newTestServer(t, failingBackend{err: refusal})
		for name, value := range map[string]string{"Forwarded": "for=192.0.2.1", "X-Forwarded-For": "192.0.2.1"} {
			request := httptest.NewRequest(http.MethodPost, "/a/b.git/git-receive-pack", strings.NewReader(deletionBody))
			request.Header.Set("Authorization", "Bearer "+adminToken)
			request.Header.Set(name, value)
			response := httptest.NewRecorder()
			server.ServeHTTP(response, request)
			require.Equal(t, http.StatusGatewayTimeout, response.Code, "%s, %v", name, refusal)
			require.Empty(t, response.Header().Get("Retry-After"))
		}
	}
}

func TestServer_distinguishesRefusalFromUnknownOutcome(t *testing.T) {
	for code, expectedStatus := range map[status.Code]int{
		status.Overloaded:     http.StatusTooManyRequests,
		status.Unavailable:    http.StatusServiceUnavailable,
		status.OutcomeUnknown: http.StatusGatewayTimeout,
		status.Corrupt:        http.StatusInternalServerError,
	} {
		server := newTestServer(t, failingBackend{err: status.Errorf(code, "reason")})
		isRefusal := code == status.Overloaded || code == status.Unavailable
		create := sendAsAdmin(server, "POST", "/v1/repos", `{"name": "a/b"}`)
		require.Contains(t, create.Body.String(), fmt.Sprintf(`"retryable":%t`, isRefusal))
		push := sendAsAdmin(server, "POST", "/a/b.git/git-receive-pack", deletionBody)
		require.Contains(t, push.Header().Get("Content-Type"), "text/plain")
		for _, response := range []*httptest.ResponseRecorder{create, push} {
			require.Equal(t, expectedStatus, response.Code)
			require.Equal(t, isRefusal, response.Header().Get("Retry-After") != "")
		}
	}
}

func TestServer_logsRequestIDWithoutTokens(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	response := sendAsAdmin(newTestServer(t, nil), "GET", "/v1/"+adminToken+"?token="+adminToken, "")
	require.Equal(t, http.StatusNotFound, response.Code)
	require.Contains(t, log.String(), `"request_id":"`+response.Header().Get(api.RequestIDHeader)+`"`)
	require.NotContains(t, log.String(), adminToken)
}

func TestOpenAPI_listsEveryRouteAndQueryParameter(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData([]byte(api.OpenAPI))
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	documented, served := map[string]string{}, map[string]string{}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			var parameters []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					parameters = append(parameters, parameter.Value.Name)
				}
			}
			if isAuthenticated := operation.Security == nil; isAuthenticated {
				documented[method+" "+path] = strings.Join(parameters, " ")
			}
		}
	}
	for _, route := range newTestServer(t, nil).listRoutes() {
		served[route.method+" "+strings.ReplaceAll(route.path, "...", "")] = route.parameters
	}
	require.Equal(t, served, documented)
}

// overloadedBackend fails a started command with NotFound, which shows that it was not refused.
type overloadedBackend struct{ shardapi.Backend }

func (overloadedBackend) Advertise(context.Context, shardapi.Target, *shardapi.PushClient, int) (*shardapi.Advertisement, error) {
	return nil, status.Errorf(status.NotFound, "reason")
}

// newOverloadedController returns a controller that refuses new operations on a/b, but has a slot for a started one.
func newOverloadedController(t *testing.T) *admission.Controller {
	load, request := limiter.New(1, func() time.Duration { return 0 }), scheduler.Request{Key: scheduler.NewKey("a/b")}
	for range 2 * load.GetMaxSlots() {
		go func() { _, _ = load.Slots.Acquire(t.Context(), request) }()
	}
	require.Eventually(t, func() bool { return !load.AdmitOperation(request.Key) }, time.Minute, time.Millisecond)
	controller := admission.NewControllerWithLimiter("", load)
	controller.Initial = scheduler.NewQueue(scheduler.Config{Capacity: 1})
	return controller
}

func TestServer_refusesOnlyFirstRequestOfGitCommand(t *testing.T) {
	server := newTestServer(t, overloadedBackend{})
	server.git.Admission = newOverloadedController(t)
	for authorization, expectedStatus := range map[string]int{
		"":                     http.StatusTooManyRequests,
		"Bearer " + adminToken: http.StatusTooManyRequests,
		"Basic " + base64.StdEncoding.EncodeToString([]byte("git:"+adminToken)): http.StatusNotFound,
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/a/b.git/info/refs?service=git-upload-pack", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", authorization)
		server.ServeHTTP(response, request)
		require.Equal(t, expectedStatus, response.Code)
		require.Equal(t, expectedStatus == http.StatusTooManyRequests, response.Header().Get("Retry-After") != "")
	}
}

func TestMonitorServer_servesOnlyHealthAndMetrics(t *testing.T) {
	handler := newTestServer(t, nil).NewMonitorServer().Handler
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/metrics": http.StatusOK, "/v1/repos": http.StatusNotFound} {
		require.HTTPStatusCode(t, handler.ServeHTTP, "GET", path, nil, expectedStatus)
	}
}
