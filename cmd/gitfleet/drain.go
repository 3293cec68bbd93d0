package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

const drainPollInterval = 250 * time.Millisecond

func newDrainCommand() *cobra.Command {
	var returnsAtOnce bool
	command := newClientCommand("drain NODE", "Move every replica off a node", func(s *session, arguments []string) error {
		node := arguments[0]
		if err := s.client.DrainNode(s.ctx, node); err != nil {
			return err
		}
		if returnsAtOnce {
			return s.printDone("draining", node)
		}
		if err := s.waitUntilDrained(node); err != nil {
			return err
		}
		return s.printDone("drained", node)
	})
	command.Flags().BoolVar(&returnsAtOnce, "no-wait", false, "return when the drain has started")
	return command
}

func (s *session) waitUntilDrained(name string) error {
	for reportedCount := -1; ; time.Sleep(drainPollInterval) {
		cluster, err := s.client.GetCluster(s.ctx)
		if err != nil {
			return fmt.Errorf("the drain of %s continues, but waiting for it failed: %w", name, err)
		}
		index := slices.IndexFunc(cluster.Nodes, func(node api.Node) bool { return node.ID == name })
		if index < 0 {
			return fmt.Errorf("node %s was removed during the drain", name)
		}
		node := cluster.Nodes[index]
		if node.ReplicaCount == 0 && node.State != api.NodeDraining {
			return nil
		}
		if node.ReplicaCount != reportedCount {
			reportedCount = node.ReplicaCount
			s.printProgress("%s is %s, replicas left: %d", name, node.State, reportedCount)
		}
	}
}
