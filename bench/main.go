// Command bench measures gitfleet beside stock git. docs/performance.md explains its use.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	// The live heap is small, so the default setting would collect many times a second.
	debug.SetGCPercent(300)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "bench",
		Short:             "Measure gitfleet beside stock git, and check every answer",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newMixedCommand(), newFleetCommand(), newSessionCommand(), newOverloadCommand(), newColdCommand(), newHotRepositoryCommand(), newHotBranchCommand(), newLandingCommand(), newBurstCommand(), newGrowthCommand(),
		newEvaluationCommand(), newSoakCommand(), newBackupCommand(), newPopulateCommand(), newOperationsCommand(), newLargeCommand(), newLargePushesCommand(), newPackSizesCommand(), newPinnedVersionsCommand(), newStorageGrowthCommand(), newNeighboursCommand(), newNeighbourCommand(), newMergeCommand(), newPeerCommand())
	root.AddCommand(listScaleCommands()...)
	root.AddCommand(listLFSCommands()...)
	root.AddCommand(newSampleCommand(), newMachinesCommand(), newSlowNodeCommand())
	return root
}
