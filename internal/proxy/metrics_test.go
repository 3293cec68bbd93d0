package proxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
)

func TestFailureCounter_ignoresClientDisconnection(t *testing.T) {
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	p, _ := startInspectableProxy(t, func(*tunnel.Exchange, *http.Request) {
		disconnect()
		panic(http.ErrAbortHandler)
	})
	p.serveREST(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/namespaces/team/events", nil))

	counters := make(chan prometheus.Metric, 16)
	p.metrics.failures.Collect(counters)
	require.Empty(t, counters)
}
