package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"gitfleet/client"
)

func newForceRecoverCommand() *cobra.Command {
	return newDataLossCommand("force-recover", "Make a shard available without its unreachable replicas",
		"acknowledged writes that only the unreachable replicas of shard %d store will be lost", "recovered", (*client.Client).ForceRecover)
}

// newDataLossCommand returns a command that calls send for one shard if the user accepts the loss
// that lossFormat describes.
func newDataLossCommand(name, summary, lossFormat, result string, send func(*client.Client, context.Context, uint32) error) *cobra.Command {
	var acceptsDataLoss bool
	command := newClientCommand(name+" SHARD", summary, func(s *session, arguments []string) error {
		shard, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("SHARD is %q: expected a shard number from `gitfleet status`", arguments[0])
		}
		if !acceptsDataLoss {
			return fmt.Errorf(lossFormat+": confirm with --accept-data-loss", shard)
		}
		if err := send(s.client, s.ctx, uint32(shard)); err != nil {
			return err
		}
		return s.printDone(result, arguments[0])
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that acknowledged writes may be lost")
	return command
}
