package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
)

func newRecreateShardCommand() *cobra.Command {
	var acceptsDataLoss bool
	var survivorCount int
	command := newClientCommand("recreate-shard SHARD", "Recreate a shard empty after the loss of all its replicas", func(s *session, arguments []string) error {
		shard, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("SHARD is %q: expected a shard number from `gitfleet status`", arguments[0])
		}
		if !acceptsDataLoss {
			return fmt.Errorf("every repository of shard %d, and what forks inherit from them, will be lost: confirm with --accept-data-loss", shard)
		}
		if err := s.client.RecreateShard(s.ctx, uint32(shard), survivorCount); err != nil {
			return err
		}
		return s.printDone("recreated", arguments[0])
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, dataLossUsage)
	command.Flags().IntVar(&survivorCount, "survivors", 0, "`COUNT` of running nodes, including those on empty disks; required if shard 0 has no leader")
	return command
}
