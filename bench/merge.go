package main

import (
	"github.com/spf13/cobra"

	"gitfleet/bench/report"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge FILE...", Short: "Combine the --json results of generators that ran together", Args: cobra.MinimumNArgs(1)}
	jsonPath := command.Flags().String("json", "", "write the merged results to this file")
	printsTimeline := command.Flags().Bool("timeline", false, "print a row for each second")
	command.RunE = func(command *cobra.Command, paths []string) error {
		var all []*report.Report
		for _, path := range paths {
			reports, err := report.ReadFile(path)
			if err != nil {
				return err
			}
			all = append(all, reports...)
		}
		merged, err := report.Merge(all)
		if err != nil {
			return err
		}
		printReport(command.OutOrStdout(), merged, *printsTimeline)
		merged.Hosts.Print(command.OutOrStdout(), "generators", 0)
		if *jsonPath == "" {
			return nil
		}
		return report.WriteFile(*jsonPath, []*report.Report{merged})
	}
	return command
}
