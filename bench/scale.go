package main

import (
	"context"
	"net"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/bench/scenario"
)

// listScaleCommands returns the commands for clusters on separate machines.
func listScaleCommands() []*cobra.Command {
	controlPlane := scenario.ControlPlane{RepositoryCount: 50}
	var recovery scenario.Recovery
	var rebalance scenario.Rebalance
	return []*cobra.Command{
		newScenarioCommand("control-plane", "Listings, revocations and the cluster's status", &controlPlane, func(flags *pflag.FlagSet) {
			addCountFlag(flags, &controlPlane.RepeatCount, "requests", 10, "requests of each kind")
		}),
		newScenarioCommand("recovery", "The time from --start-at until every node and shard serves", &recovery, func(flags *pflag.FlagSet) {
			flags.DurationVar(&recovery.Timeout, "duration", 2*time.Minute, "how long to wait")
		}),
		newScenarioCommand("rebalance", "The cluster's status from --start-at until it is balanced", &rebalance, func(flags *pflag.FlagSet) {
			addCountFlag(flags, &rebalance.LiveNodeCount, "live-nodes", 3, "live nodes to wait for")
			flags.DurationVar(&rebalance.Timeout, "duration", 10*time.Minute, "how long to wait")
			flags.DurationVar(&rebalance.Interval, "interval", 5*time.Second, "time between status requests")
		}),
		newRepairCommand(),
		newEchoCommand(),
	}
}

func newEchoCommand() *cobra.Command {
	return &cobra.Command{
		Use: "echo HOST:PORT", Short: "Answer the control of a scenario's --echo-port, on a server's machine", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp", arguments[0])
			if err != nil {
				return err
			}
			context.AfterFunc(command.Context(), func() { listener.Close() })
			if err := scenario.ServeEchoes(listener); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
}
