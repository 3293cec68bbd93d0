package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/bench/large"
	"gitfleet/bench/large/dataset"
)

type largeRunner struct {
	launcher         launcher
	datasetNames     []string
	datasetDirectory string
	scale            float64
	pushCount        int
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
	flags.StringVar(&r.datasetDirectory, "dataset-dir", filepath.Join(os.TempDir(), "gitfleet-datasets"), "directory that keeps the generated datasets between runs")
	flags.Float64Var(&r.scale, "scale", 1, "size of the datasets as a fraction of the full size")
	addCountFlag(flags, &r.pushCount, "pushes", 1, "simultaneous pushes, each to its own repository")
	r.launcher.addFlags(flags)
	return command
}

func (r *largeRunner) runDataset(ctx context.Context, name string, output io.Writer) error {
	source, err := r.prepareDataset(name)
	if err != nil {
		return err
	}
	return r.launcher.launchTargets(ctx, func(ctx context.Context, t target) error {
		if err := t.deployment.Resolve(time.Minute, nil); err != nil {
			return err
		}
		run := large.Run{Deployment: t.deployment, SourceDirectory: source, CloneDirectory: filepath.Join(r.launcher.directory, "clone.git"), PushCount: r.pushCount}
		result, err := run.Measure(ctx)
		if err == nil {
			fmt.Fprintln(output, result.FormatRow(name, t.name))
		}
		return err
	})
}

// prepareDataset returns the path of the dataset, which it generates unless an earlier run has.
func (r *largeRunner) prepareDataset(name string) (string, error) {
	selected, err := dataset.Find(name)
	if err != nil {
		return "", err
	}
	path := filepath.Join(r.datasetDirectory, fmt.Sprintf("%s-%g.git", name, r.scale))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	partialPath := path + ".partial"
	if err := os.RemoveAll(partialPath); err != nil {
		return "", err
	}
	if err := selected.Generate(partialPath, r.scale); err != nil {
		return "", err
	}
	return path, os.Rename(partialPath, path)
}
