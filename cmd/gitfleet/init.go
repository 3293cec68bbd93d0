package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/cluster/placement"
)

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
		Long: "Create a cluster from running, empty nodes. Up to a tenth of them may be absent, and join when they start.\n" +
			"Repeat the command to complete an interrupted one. It is refused if the nodes already serve a cluster.\n" + environmentHelp,
		Args: cobra.NoArgs, PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := keyring.ReadFile(secretFile)
			if err != nil {
				return err
			}
			client, err := placement.NewClient(keys.GetNewestKey(api.KeyKindSecret).Secret, addresses)
			if err != nil {
				return err
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			client.MaxOmittedCount = placement.GetMaxOmittedCount(len(addresses))
			return initializeCluster(ctx, command, client, cmp.Or(shardCount, placement.DefaultShardCount))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&addresses, "nodes", nil, "peer addresses of the initial nodes, including the seeds")
	flags.StringVar(&secretFile, "secret-file", defaultSecretFile, "file with the cluster secret")
	flags.IntVar(&shardCount, "shards", placement.DefaultShardCount, "data shards, fixed for the cluster's lifetime; a cluster can grow to one node for 8 shards")
	flags.DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the nodes")
	return command
}

func initializeCluster(ctx context.Context, command *cobra.Command, client *placement.Client, shardCount int) error {
	created, err := client.Initialize(ctx, shardCount)
	if err != nil {
		return err
	}
	action := "Created"
	if created.IsResumed {
		action = "Resumed the creation of"
	}
	fmt.Fprintf(command.OutOrStdout(), "%s cluster %s with %d nodes and %d shards.\n", action, created.ClusterID, created.NodeCount, created.ShardCount)
	err = client.WaitUntilServing(ctx)
	for _, failure := range client.Omitted {
		fmt.Fprintf(command.ErrOrStderr(), "Continued without a node, which joins when it reaches a seed: %v\n", failure)
	}
	if err != nil {
		return fmt.Errorf("the cluster exists but does not serve yet; start or remove any node that has stopped, and repeat this command:\n%w", err)
	}
	return nil
}
