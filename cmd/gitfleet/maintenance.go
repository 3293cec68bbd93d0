package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

const leadershipTransferTimeout = time.Minute

func newMaintenanceCommand() *cobra.Command {
	var duration time.Duration
	command := newClientCommand("maintenance NODE", "Prepare a node for a planned stop", func(s *session, arguments []string) error {
		node := arguments[0]
		if err := s.client.SetMaintenance(s.ctx, node, duration); err != nil {
			return err
		}
		if duration == 0 {
			return s.printDone("resumed", node)
		}
		if err := s.waitUntilNodeLeadsNoShard(node); err != nil {
			return fmt.Errorf("the maintenance of %s has begun, but %w", node, err)
		}
		return s.printDone("maintaining", node)
	})
	command.Flags().DurationVar(&duration, "duration", 0, "how long the node's replicas are not rebuilt, such as 30m; 0 ends the maintenance")
	cobra.CheckErr(command.MarkFlagRequired("duration"))
	return command
}

func (s *session) waitUntilNodeLeadsNoShard(name string) error {
	for start := time.Now(); ; time.Sleep(drainPollInterval) {
		cluster, err := s.client.GetCluster(s.ctx)
		if err != nil {
			return fmt.Errorf("its leaderships are unknown: %w", err)
		}
		index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == name })
		switch {
		case index < 0 || cluster.Nodes[index].LeaderCount == 0:
			return nil
		case !cluster.Nodes[index].Maintenance:
			return fmt.Errorf("it ended while the node still led %d shards", cluster.Nodes[index].LeaderCount)
		case time.Since(start) > leadershipTransferTimeout:
			return fmt.Errorf("no other replica has taken over %d of its shards in %s; check gitfleet status before you stop it",
				cluster.Nodes[index].LeaderCount, leadershipTransferTimeout)
		}
	}
}
