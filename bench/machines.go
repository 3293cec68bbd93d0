package main

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/bench/machine"
	"gitfleet/bench/report"
)

func newSampleCommand() *cobra.Command {
	return &cobra.Command{
		Use: "sample", Short: "Print this machine's CPU, disk and network counters each second", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return machine.Record(command.Context(), command.OutOrStdout())
		},
	}
}

func newMachinesCommand() *cobra.Command {
	command := &cobra.Command{Use: "machines FILE...", Short: "Compare the output of sample from several machines", Args: cobra.MinimumNArgs(1)}
	start := command.Flags().Int64("start-at", 0, "Unix time at which the compared window starts")
	duration := command.Flags().Duration("duration", time.Minute, "length of the compared window")
	command.RunE = func(command *cobra.Command, paths []string) error {
		rates := report.Distributions{}
		for _, path := range paths {
			recording, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if err := machine.AddRates(rates, bytes.NewReader(recording), time.Unix(*start, 0), time.Unix(*start, 0).Add(*duration)); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
		}
		machine.PrintRates(command.OutOrStdout(), rates)
		return nil
	}
	return command
}
