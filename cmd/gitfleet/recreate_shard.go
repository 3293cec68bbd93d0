package main

import (
	"github.com/spf13/cobra"

	"gitfleet/client"
)

func newRecreateShardCommand() *cobra.Command {
	return newDataLossCommand("recreate-shard", "Recreate a shard empty after the loss of all its replicas",
		"every repository of shard %d, and what forks inherit from them, will be lost", "recreated", (*client.Client).RecreateShard)
}
