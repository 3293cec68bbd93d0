package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

func newRepairCommand() *cobra.Command {
	s := scenario.Repair{Session: scenario.Session{BaselineCount: 4, FullClonePercent: 10, BatchSetup: true}}
	command := newScenarioCommand("repair", "Sessions at half load while a node with many replicas restarts, is replaced and returns", &s, func(flags *pflag.FlagSet) {
		flags.DurationVar(&s.Warmup, "warmup", 2*time.Second, "unmeasured load before the window at saturation")
		flags.DurationVar(&s.Duration, "duration", 5*time.Second, "length of the windows at saturation and at half load")
		addCountFlag(flags, &s.ClientCount, "clients", 256, "concurrent requests at saturation")
		addCountFlag(flags, &s.SessionCount, "sessions", 1000, "live sessions")
		addShapeFlags(flags, &s.Shape)
		addCountFlag(flags, &s.ForkCount, "forks", 270_000, "forks with one push; each of 4 nodes holds three quarters")
		flags.DurationVar(&s.Timeout, "phase-timeout", 15*time.Minute, "timeout of each wait for the cluster")
	})
	setDefault(command, "nodes", "4")
	excludePeerTarget(command)
	return command
}
