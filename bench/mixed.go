package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

func newMixedCommand() *cobra.Command {
	s := scenario.Mixed{Session: scenario.Session{BaselineCount: 4, FullClonePercent: 10}}
	command := newScenarioCommand("mixed", "Sessions at half of their saturation beside a burst of forks, a race and a large push", &s, func(flags *pflag.FlagSet) {
		flags.DurationVar(&s.Warmup, "warmup", 10*time.Second, "time for which the sessions run alone before each measured window")
		flags.DurationVar(&s.Duration, "duration", 30*time.Second, "length of the closed loop that finds the saturation")
		flags.Float64Var(&s.Rate, "rate", 0, "Poisson arrivals of session operations a second (default: half of the saturation)")
		addCountFlag(flags, &s.ClientCount, "clients", 2000, "limit of concurrent session operations")
		addCountFlag(flags, &s.SessionCount, "sessions", 30_000, "live sessions")
		flags.BoolVar(&s.BatchSetup, "batch-setup", false, "stagger each session with one push instead of 27 on average")
		addShapeFlags(flags, &s.Shape)
		addDatasetFlags(flags, &s.Datasets, 1)
		addCountFlag(flags, &s.Burst.ForkCount, "forks", 10_000, "forks of the burst, each of which is cloned at depth 1")
		flags.DurationVar(&s.BurstDuration, "burst-duration", time.Minute, "time over which the forks of the burst start")
		addCountFlag(flags, &s.Burst.ClientCount, "clone-clients", 256, "limit of concurrent clones of the burst")
		flags.Float64Var(&s.Burst.PushRate, "push-rate", 30, "pushes a second to the parent of the burst")
		flags.IntVar(&s.WriterCount, "writers", 64, "writers that race on one branch")
	})
	setFleetDefaults(command)
	return command
}
