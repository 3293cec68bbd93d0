package scenario

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/deployment"
	"gitfleet/bench/report"
)

func TestRun_applyLoad_keepsItsDurationAfterASlowScrape(t *testing.T) {
	const duration = 100 * time.Millisecond
	delayFirstScrape := sync.OnceFunc(func() { time.Sleep(2 * duration) })
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { delayFirstScrape() }))
	defer server.Close()
	run := &Run{Deployment: &deployment.Deployment{Nodes: []*deployment.Node{{URL: server.URL}}}, Recorder: report.NewRecorder("", "")}
	require.NoError(t, run.Deployment.Resolve(time.Minute, nil))
	require.NoError(t, run.applyLoad(t.Context(), Load{Duration: duration, ClientCount: 1}, func(int, time.Time) error { return nil }))
	require.GreaterOrEqual(t, run.Recorder.GetReport().GetSeconds(), duration.Seconds())
}
