package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
)

func newForceRecoverCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := newClientCommand("force-recover SHARD", "Make a shard available without its unreachable replicas", func(s *session, arguments []string) error {
		shard, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("SHARD is %q: expected a shard number from `gitfleet status`", arguments[0])
		}
		if !acceptsDataLoss {
			return fmt.Errorf("acknowledged writes that only the unreachable replicas of shard %d store will be lost: confirm with --accept-data-loss", shard)
		}
		if err := s.client.ForceRecover(s.ctx, uint32(shard)); err != nil {
			return err
		}
		return s.printDone("recovered", arguments[0])
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that acknowledged writes may be lost")
	return command
}
