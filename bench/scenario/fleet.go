package scenario

import (
	"context"
	"errors"
	"syscall"
	"time"

	"gitfleet/internal/support/wait"
)

// Fleet is Cold with a window of its own length for the open loop, and a last one in which a node is killed.
type Fleet struct {
	Cold
	// A window whose duration is 0 is omitted.
	OpenLoopDuration, KillDuration time.Duration
}

// Execute implements Scenario.
func (s *Fleet) Execute(ctx context.Context, run *Run) error {
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		if err := s.measureActivations(ctx, sessions, load); err != nil {
			return err
		}
		load = s.deriveOpenLoop(run, load)
		if load.Duration = s.OpenLoopDuration; load.Duration > 0 {
			run.startNextReport(openLoopLabel)
			if err := s.measureActivations(ctx, sessions, load); err != nil {
				return err
			}
		}
		if load.Duration = s.KillDuration; load.Duration == 0 {
			return nil
		}
		return s.measureKill(ctx, sessions, load)
	})
}

// measureKill kills the last node after a tenth of the window, and reports its repositories apart.
func (s *Fleet) measureKill(ctx context.Context, sessions *sessionRun, load Load) error {
	run := sessions.run
	victim := run.Deployment.Nodes[len(run.Deployment.Nodes)-1]
	if victim.PID <= 1 {
		return errors.New("only a node on this machine can be killed: pass --kill-duration 0")
	}
	if err := sessions.separateOwner(ctx, victim.ID); err != nil {
		return err
	}
	run.startNextReport(openLoopLabel + " while " + victim.ID + " is killed")
	var killErr error
	run.Background = append(run.Background, func(ctx context.Context) {
		if wait.Sleep(ctx, load.Duration/10) {
			killErr = syscall.Kill(-victim.PID, syscall.SIGKILL)
		}
	})
	err := run.applyLoad(ctx, load, func(_ int, start time.Time) error { return sessions.runStep(run, start) })
	return errors.Join(err, killErr)
}
