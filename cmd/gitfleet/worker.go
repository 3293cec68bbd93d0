package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"gitfleet/internal/support/logqueue"
	"gitfleet/internal/worker"
)

func newWorkerCommand() *cobra.Command {
	var log logOptions
	var nodeName string
	command := &cobra.Command{
		Use:     "worker",
		Short:   "Run repository actors for a node, which starts its workers itself",
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE: func(*cobra.Command, []string) error {
			slog.SetDefault(log.newLogger(nodeName, logqueue.NewWriter(os.Stderr)))
			return worker.Run()
		},
	}
	command.Flags().StringVar(&nodeName, "name", "", "name of the node in the log")
	log.addFlags(command.Flags())
	return command
}
