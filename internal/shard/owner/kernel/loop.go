package kernel

import (
	"time"

	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/wait"
)

const (
	// MaintenanceInterval is the period of an idle loop. MaintenanceDelay lets several signals share a round.
	MaintenanceInterval = 30 * time.Second
	MaintenanceDelay    = 20 * time.Millisecond
	RetryInterval       = time.Second
)

// RunLeaderLoop calls runRound while the replica of s leads: after a signal, and after the interval
// that the last round returned. Every step of a round is a log command that is safe to repeat,
// so a new leader continues where the last one stopped.
func (f Feature[L]) RunLeaderLoop(s *Shard, task string, signal wait.Signal, runRound func(L) (time.Duration, error)) {
	ctx, reporter := s.Replica.Context(), s.Replica.NewTaskReporter(task)
	backoff := replica.TaskBackoff
	for interval := MaintenanceInterval; signal.WaitWithTimeout(ctx, interval) && wait.Sleep(ctx, MaintenanceDelay); {
		l, err := s.GetLeader()
		if err != nil {
			interval = MaintenanceInterval
			continue
		}
		interval, err = runRound(f.Bind(l))
		if err != nil {
			interval = backoff.NextDelay()
		} else {
			backoff.Reset()
		}
		if !l.HasTermEnded() {
			reporter.ReportResult(err)
		}
	}
}
