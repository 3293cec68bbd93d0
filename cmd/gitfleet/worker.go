package main

import (
	"github.com/spf13/cobra"

	"gitfleet/internal/worker"
)

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "worker",
		Short: "Run repository actors for a node, which starts its workers itself",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return worker.Run() },
	}
}
