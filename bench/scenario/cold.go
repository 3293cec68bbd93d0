package scenario

import (
	"context"
	"time"

	"gitfleet/bench/report"
)

const (
	// coldLoadFraction is the rate of the open loop relative to the throughput of the closed one.
	coldLoadFraction = 0.7
	// coldClientFactor gives the open loop enough clients that arrivals rarely wait for one.
	coldClientFactor = 4
	openLoopLabel    = "at 70% of saturation"
)

// Cold is the main job with uniform traffic over more sessions than the workers hold. It reports
// a closed loop, and then an open loop on the same sessions at 70% of that throughput.
type Cold struct{ Session }

// Execute implements Scenario.
func (s *Cold) Execute(ctx context.Context, run *Run) error {
	return s.runSessions(ctx, run, func(sessions *sessionRun, load Load) error {
		if err := s.measureActivations(ctx, sessions, load); err != nil {
			return err
		}
		load = s.deriveOpenLoop(run, load)
		run.startNextReport(openLoopLabel)
		return s.measureActivations(ctx, sessions, load)
	})
}

// deriveOpenLoop follows the window of the closed loop load.
func (s *Cold) deriveOpenLoop(run *Run, load Load) Load {
	load.Rate = coldLoadFraction * run.Recorder.GetReport().GetThroughput()
	load.ClientCount = min(coldClientFactor*load.ClientCount, s.SessionCount)
	load.Warmup = 0
	return load
}

func (s *Cold) measureActivations(ctx context.Context, sessions *sessionRun, load Load) error {
	run := sessions.run
	earlierActivations := make(chan int64, 1)
	start, err := run.Start.getTime(ctx)
	if err != nil {
		return err
	}
	timer := time.AfterFunc(max(0, time.Until(start))+load.Warmup, func() {
		_, activationCount := run.Deployment.CountActors()
		earlierActivations <- activationCount
	})
	defer timer.Stop()
	if err := run.applyLoad(ctx, load, func(_ int, start time.Time) error { return sessions.runStep(run, start) }); err != nil {
		return err
	}
	activeCount, activationCount := run.Deployment.CountActors()
	run.Recorder.GetReport().Actors = &report.Actors{
		RepositoryCount: s.SessionCount, ActiveCount: activeCount, ActivationCount: activationCount - <-earlierActivations,
	}
	return nil
}
