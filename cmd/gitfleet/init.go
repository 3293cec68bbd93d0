package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/node"
)

const shardCountHelp = "data shards of a new cluster, fixed for its lifetime; use 16 for each planned node (default 16 a node, at least 48)"

func newInitCommand() *cobra.Command {
	var (
		addresses  []string
		secretFile string
		shardCount int
		timeout    time.Duration
	)
	command := &cobra.Command{
		Use:   "init --nodes HOST:PORT,...",
		Short: "Create a cluster from running, empty nodes",
		Long:  "Create a cluster from running, empty nodes. It is refused if any of them belongs to a cluster.\n" + environmentHelp,
		Args:  cobra.NoArgs, PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			secret, err := node.ReadSecret(secretFile)
			if err != nil {
				return err
			}
			client, err := placement.NewClient(secret, addresses)
			if err != nil {
				return err
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			shardCount = cmp.Or(shardCount, placement.GetDefaultShardCount(len(addresses)))
			clusterID, err := client.Initialize(ctx, shardCount)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created cluster %s with %d nodes and %d shards.\n", clusterID, len(addresses), shardCount)
			return client.WaitUntilServing(ctx)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&addresses, "nodes", nil, "peer addresses of the initial nodes, including the seeds")
	flags.StringVar(&secretFile, "secret-file", defaultSecretFile, "file with the cluster secret")
	flags.IntVar(&shardCount, "shards", 0, shardCountHelp)
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the nodes")
	return command
}
