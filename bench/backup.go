package main

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/bench/report"
	"gitfleet/bench/scenario"
)

func newBackupCommand() *cobra.Command {
	var s scenario.Backup
	var l launcher
	var sourceShardCount, restoredShardCount int
	command := &cobra.Command{Use: "backup", Short: "Back up forks of a large baseline under load, and restore them into a new cluster", Args: cobra.NoArgs}
	runPhase := func(ctx context.Context, phase scenario.Scenario, shardCount int) error {
		l.targets, l.repeatCount, l.clusterFlags = []string{s.Executable}, 1, []string{"--shards", strconv.Itoa(shardCount)}
		return l.launchTargets(ctx, func(ctx context.Context, t target) error {
			if err := t.deployment.Resolve(time.Minute, nil); err != nil {
				return err
			}
			run := &scenario.Run{Deployment: t.deployment, Recorder: report.NewRecorder("backup", t.name), Seed: 1, SkipCleanup: true}
			return run.Execute(ctx, phase)
		})
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := os.MkdirTemp(l.parentDirectory, "bench-backup-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		s.Output = command.OutOrStdout()
		s.Directory, err = filepath.Abs(directory)
		if err == nil && s.Executable == "" {
			s.Executable, err = buildGitfleet(command.Context(), s.Directory)
		}
		if err == nil {
			err = runPhase(command.Context(), &s, sourceShardCount)
		}
		if err != nil {
			return err
		}
		return runPhase(command.Context(), scenario.Restore{Backup: &s}, restoredShardCount)
	}
	flags := command.Flags()
	flags.StringVar(&s.Executable, "gitfleet", "", "path of the binary to measure (default: built from this checkout)")
	addCountFlag(flags, &s.ForkCount, "forks", 10_000, "forks of the baseline")
	addCountFlag(flags, &s.PushCount, "pushes", 3, "pushes to each fork before the first backup")
	addCountFlag(flags, &s.ForksPerVersion, "forks-per-version", 10, "forks between two pushes to the baseline")
	addCountFlag(flags, &s.PushRate, "rate", 200, "pushes a second during the backups")
	addCountFlag(flags, &s.SampleCount, "samples", 3, "restored forks to clone and check with git fsck")
	flags.DurationVar(&s.CheckpointWait, "checkpoint-wait", 40*time.Second, "idle time in which the nodes finish a checkpoint")
	flags.DurationVar(&s.AloneDuration, "duration", 10*time.Second, "time for which the pushes run alone before each backup")
	addCountFlag(flags, &sourceShardCount, "shards", 24, "shards of the backed-up cluster")
	addCountFlag(flags, &restoredShardCount, "restored-shards", 37, "shards of the new cluster")
	addDatasetFlags(flags, &s.Datasets, 1)
	l.addClusterFlags(flags)
	return command
}
