package gateway

import (
	"crypto/rand"
	"log/slog"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
	"gitfleet/internal/support/timeline"
)

var latencyBounds = []float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 15, 60}

var (
	latencyHistograms = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "gitfleet_http_request_duration_seconds", Help: "Duration of client requests.", Buckets: latencyBounds,
	}, []string{"operation"})
	errorCounters = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "gitfleet_http_errors_total", Help: "Failed client requests by HTTP status; 200 is an aborted response.",
	}, []string{"operation", "status"})
	challengeCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "gitfleet_http_challenges_total", Help: "Git requests without credentials, answered with 401.",
	})
)

// operationMetrics are the series of one value of the operation label.
type operationMetrics struct {
	name    string
	latency prometheus.Histogram
	// serverErrorCount is api.OperationTraffic.ErrorCount.
	serverErrorCount atomic.Uint64
}

// metricsByOperation has the series of each gitservice.WorkClass.Operation.
var metricsByOperation = func() map[string]*operationMetrics {
	metrics := map[string]*operationMetrics{}
	for _, name := range append(trafficOperations, "lfs", "feed", "backup", "admin") {
		metrics[name] = &operationMetrics{name: name, latency: latencyHistograms.WithLabelValues(name).(prometheus.Histogram)}
	}
	return metrics
}()

// Failures are logged at a bounded rate, because an overloaded node refuses thousands of
// requests a second. Client errors cannot use up the rate of server errors.
var (
	clientErrorLogLimiter = rate.NewLimiter(10, 100)
	serverErrorLogLimiter = rate.NewLimiter(10, 100)
	rejectionLogLimiter   = rate.NewLimiter(10, 100)
	slowRequestLogLimiter = rate.NewLimiter(10, 100)
)

var requestIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// chooseRequestID returns the client's request id if that is valid, or a new one.
func chooseRequestID(id string) string {
	if id != "" && requestIDPattern.MatchString(id) {
		return id
	}
	return rand.Text()[:16]
}

// requestRecord is what metrics and logs record of a request. Headers, query and body are
// never logged.
type requestRecord struct {
	config       *Config
	method, path string
	// repository is the name in the path, which may be empty or invalid.
	repository    string
	remoteAddress string
	// class selects the metrics.
	class      *gitservice.WorkClass
	call       *gitservice.Call
	start      time.Time
	id         string
	statusCode int
}

func (s *Server) newRequestRecord(request *http.Request, class *gitservice.WorkClass, call *gitservice.Call) requestRecord {
	return requestRecord{
		config: &s.config, method: request.Method, path: request.URL.Path, remoteAddress: request.RemoteAddr, class: class, call: call,
		id: smarthttp.GetField(request.Header, api.RequestIDHeader), start: time.Now(), statusCode: http.StatusOK,
	}
}

// recordOutcome records the request. A fast success is logged only at the debug level.
func (r *requestRecord) recordOutcome(ctx *timeline.Timeline, err error) {
	duration, metrics := time.Since(r.start), metricsByOperation[r.class.Operation]
	metrics.latency.Observe(duration.Seconds())
	level := slog.LevelDebug
	if err != nil {
		errorCounters.WithLabelValues(metrics.name, strconv.Itoa(r.statusCode)).Inc()
		isClientError := r.statusCode/100 == 4 || ctx.Err() != nil
		if !isClientError || r.statusCode == http.StatusTooManyRequests {
			metrics.serverErrorCount.Add(1)
		}
		if isClientError && clientErrorLogLimiter.Allow() {
			level = slog.LevelInfo
		} else if !isClientError && serverErrorLogLimiter.Allow() {
			level = slog.LevelWarn
		}
	} else if duration >= r.config.SlowRequestThreshold && !r.class.IsFeed && slowRequestLogLimiter.Allow() ||
		r.call.Rejection != "" && rejectionLogLimiter.Allow() {
		level = slog.LevelInfo
	}
	if !slog.Default().Enabled(ctx, level) {
		return
	}
	attributes := []any{
		"request_id", chooseRequestID(r.id), "method", r.method, "path", auth.RedactTokens(r.path), "status", r.statusCode,
		"duration", duration, "remote_address", r.remoteAddress,
	}
	if shardCount := r.config.Directory.GetShardCount(); shardCount > 0 && api.ValidateName(r.repository) == nil {
		attributes = append(attributes, "repository", auth.RedactTokens(r.repository), "shard", model.FindShard(r.repository, shardCount))
	}
	if spans := ctx.ListStages(); len(spans) > 0 {
		attributes = append(attributes, "stages", spans.String())
	}
	if r.call.Claims.Scope != 0 {
		attributes = append(attributes, "token_id", formatTokenID(r.call.Claims.ID))
	}
	if err != nil {
		attributes = append(attributes, "error", auth.RedactTokens(err.Error()))
	} else if r.call.Rejection != "" {
		attributes = append(attributes, "error", auth.RedactTokens(r.call.Rejection))
	}
	slog.Log(ctx, level, "request", attributes...)
}
