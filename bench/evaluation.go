package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

func newEvaluationCommand() *cobra.Command {
	var s scenario.Evaluation
	command := newScenarioCommand("evaluation", "Fork, clone, fetch and push at many commits of a real repository", &s, func(flags *pflag.FlagSet) {
		flags.StringVar(&s.RepositoryPath, "repository", "", "path of a local repository; the history of its HEAD is the baseline")
		flags.StringSliceVar(&s.Cases, "cases", scenario.ListEvaluationCases(), "cases to measure")
		addCountFlag(flags, &s.SampleCount, "samples", 10, "repetitions of an operation that is timed alone")
		flags.StringSliceVar(&s.CloneKinds, "clones", scenario.ListCloneKinds(), "kinds of clone of the session case")
		addCountFlag(flags, &s.RoundCount, "rounds", 3, "rounds of git commands in each clone of the session case")
		addCountFlag(flags, &s.DiffForkCount, "diff-forks", 100, "forks of the sparse-diff case")
		addCountFlag(flags, &s.AdvertisedForkCount, "listed-forks", 450, "forks of the ls-remote and clone-flood cases")
		addCountFlag(flags, &s.BaselinePushCount, "baseline-pushes", 1, "pushes that carry the baseline")
		addCountFlag(flags, &s.ComparedPushCount, "pushes", 30, "pushes that carry the history in the many-pushes case")
		flags.DurationVar(&s.IdleDuration, "idle", 10*time.Minute, "pause before the pushes of the idle-push case")
		addCountFlag(flags, &s.ForkCount, "forks", 10_000, "forks of the batch case")
		addCountFlag(flags, &s.CommitCount, "commits", 500, "distinct commits of the batch case")
		addCountFlag(flags, &s.ClientCount, "clients", 32, "concurrent requests")
		flags.Float64Var(&s.PushRate, "push-rate", 10, "pushes to the parent a second in the batch case")
	})
	_ = command.MarkFlagRequired("repository") // The flag exists.
	return command
}
