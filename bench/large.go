package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/large"
	"gitfleet/bench/large/dataset"
	"gitfleet/bench/scenario"
)

type largeRunner struct {
	launcher       launcher
	datasetNames   []string
	datasets       dataset.Cache
	fetchDistances []int
	pushCount      int
}

func newLargeCommand() *cobra.Command {
	var r largeRunner
	command := &cobra.Command{Use: "large", Short: "Push and clone large repositories with real git", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		fmt.Fprintln(command.OutOrStdout(), large.TableHeader)
		for _, name := range r.datasetNames {
			if err := r.runDataset(command.Context(), name, command.OutOrStdout()); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	}
	flags := command.Flags()
	flags.StringSliceVar(&r.datasetNames, "datasets", []string{"blob", "small-objects", "delta-chain", "history", "refs"},
		"datasets to measure; others are many-objects (5 million) and huge (6 GiB, needs 35 GB of disk)")
	addDatasetFlags(flags, &r.datasets, 1)
	addCountFlag(flags, &r.pushCount, "pushes", 1, "simultaneous pushes, each to its own repository")
	flags.IntSliceVar(&r.fetchDistances, "fetches", nil, "also time fetches that are this many commits behind, and pushes and fetches of one commit")
	r.launcher.addFlags(flags)
	return command
}

func (r *largeRunner) runDataset(ctx context.Context, name string, output io.Writer) error {
	source, err := r.datasets.Prepare(name)
	if err != nil {
		return err
	}
	return r.launcher.launchTargets(ctx, func(ctx context.Context, t target) error {
		if err := t.deployment.Resolve(time.Minute, nil); err != nil {
			return err
		}
		run := large.Run{
			Deployment: t.deployment, SourceDirectory: source, CloneDirectory: filepath.Join(r.launcher.directory, "clone.git"),
			PushCount: r.pushCount, FetchDistances: r.fetchDistances,
		}
		result, err := run.Measure(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(output, result.FormatRow(name, t.name))
		for _, increment := range result.Increments {
			fmt.Fprintf(output, "%s: %.1f ms, server CPU %.1f ms\n", increment.Operation, increment.Elapsed.Seconds()*1e3, increment.ServerCPU.Seconds()*1e3)
		}
		return nil
	})
}

func addDatasetFlags(flags *pflag.FlagSet, datasets *dataset.Cache, defaultScale float64) {
	flags.StringVar(&datasets.Directory, "dataset-dir", filepath.Join(os.TempDir(), "gitfleet-datasets"), "directory that keeps the generated datasets between runs")
	flags.Float64Var(&datasets.Scale, "scale", defaultScale, "size of the datasets as a fraction of the full size")
}

func newLargePushesCommand() *cobra.Command {
	s := scenario.LargePushes{Session: scenario.Session{BaselineCount: 4, ZipfExponent: 0.99, FullClonePercent: 10, BatchSetup: true}}
	return newScenarioCommand("large-pushes", "Sessions with and without simultaneous large pushes to other repositories", &s, func(flags *pflag.FlagSet) {
		addCountFlag(flags, &s.PushCount, "pushes", 8, "simultaneous large pushes")
		addCountFlag(flags, &s.RoundCount, "rounds", 3, "alternations of sessions alone and sessions with large pushes")
		flags.StringVar(&s.DatasetName, "dataset", "blob", "content of a large push, as in the large command")
		addDatasetFlags(flags, &s.Datasets, 0.25)
		flags.DurationVar(&s.Warmup, "warmup", 2*time.Second, "unmeasured load before the first round")
		flags.DurationVar(&s.Duration, "duration", 5*time.Second, "time for which the sessions run alone in a round")
		flags.Float64Var(&s.Rate, "rate", 1000, "Poisson arrivals of session operations a second")
		addCountFlag(flags, &s.ClientCount, "clients", 400, "limit on concurrent session operations")
		addCountFlag(flags, &s.SessionCount, "sessions", 400, "live sessions")
		addShapeFlags(flags, &s.Shape)
	})
}
