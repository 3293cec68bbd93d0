package scenario

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"gitfleet/internal/support/wait"
)

const healthCheckInterval = 100 * time.Millisecond

// peakClientCounts are the closed loops whose best throughput is the peak. More clients give larger batches.
var peakClientCounts = []int{128, 1024}

// Overload measures the peak throughput of sessions, and then offers a multiple of it.
type Overload struct {
	Session
	Factor float64
}

// Execute implements Scenario.
func (s *Overload) Execute(ctx context.Context, run *Run) error {
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		step := func(_ int, start time.Time) error { return sessions.runStep(run, start) }
		var peak float64
		for index, clientCount := range peakClientCounts {
			if index > 0 {
				run.startNextReport(fmt.Sprintf("with %d clients", clientCount))
			}
			closedLoop := Load{Warmup: load.Warmup, Duration: load.Duration, ClientCount: min(clientCount, load.ClientCount)}
			if err := run.applyLoad(ctx, closedLoop, step); err != nil {
				return err
			}
			peak = max(peak, run.Recorder.GetReport().GetThroughput())
		}
		load.Rate = s.Factor * peak
		run.startNextReport(fmt.Sprintf("at %g times the peak of %.0f/s", s.Factor, peak))
		run.Background = append(run.Background, run.checkHealth)
		return run.applyLoad(ctx, load, step)
	})
}

// checkHealth requests /healthz until ctx ends.
func (r *Run) checkHealth(ctx context.Context) {
	for wait.Sleep(ctx, healthCheckInterval) {
		a := r.beginAttempt("health check", "", time.Now())
		a.IsAuxiliary = true
		_, err := a.getAPI().Call(http.MethodGet, "/healthz", nil)
		_ = a.recordResult(err)
	}
}
