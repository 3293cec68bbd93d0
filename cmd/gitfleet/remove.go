package main

import "github.com/spf13/cobra"

func newRemoveCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := newClientCommand("remove NODE", "Remove a drained or dead node from the cluster", func(s *session, arguments []string) error {
		removeNode := s.client.RemoveNode
		if acceptsDataLoss {
			removeNode = s.client.ForceRemoveNode
		}
		if err := removeNode(s.ctx, arguments[0]); err != nil {
			return err
		}
		return s.printDone("removed", arguments[0])
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "resume the shards that wait for the node, and lose the writes that only it stores")
	return command
}
