package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

func newSlowNodeCommand() *cobra.Command {
	s := scenario.SlowNode{Session: scenario.Session{BaselineCount: 4, FullClonePercent: 10, BatchSetup: true}}
	command := newScenarioCommand("slow-node", "The main job in an open loop, while some nodes lose most of their CPU time", &s, func(flags *pflag.FlagSet) {
		addLoadFlags(flags, &s.Load, 4000)
		flags.Lookup("duration").Usage = "length of the slow phase"
		flags.Lookup("rate").Usage = "Poisson arrivals a second (default: --load times the throughput of a closed loop)"
		addShapeFlags(flags, &s.Shape)
		addCountFlag(flags, &s.SessionCount, "sessions", 10_000, "live sessions")
		flags.Float64Var(&s.ZipfExponent, "zipf", 0, "exponent of the traffic's distribution over sessions; 0 is uniform")
		flags.Float64Var(&s.LoadFraction, "load", 0.6, "rate as a fraction of saturation")
		addCountFlag(flags, &s.SlowCount, "slow-nodes", 1, "nodes that become slow")
		flags.Float64Var(&s.Speed, "speed", 0.4, "fraction of its CPUs that a slow node keeps; below 1 it needs CAP_SYS_NICE")
		flags.DurationVar(&s.HealthyDuration, "healthy-duration", 10*time.Second, "length of the first phase, and of the closed loop")
		flags.DurationVar(&s.OnsetDuration, "onset-duration", 5*time.Second, "time between the slowdown and the slow phase")
		flags.DurationVar(&s.RecoveryDuration, "recovery-duration", 30*time.Second, "length of the last phase, at full speed")
	})
	setFleetDefaults(command)
	setDefault(command, "pin-nodes", "true")
	return command
}
