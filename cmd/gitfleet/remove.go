package main

import "github.com/spf13/cobra"

func newRemoveCommand() *cobra.Command {
	return newClientCommand("remove NODE", "Remove a drained or dead node from the cluster", func(s *session, arguments []string) error {
		if err := s.client.RemoveNode(s.ctx, arguments[0]); err != nil {
			return err
		}
		return s.printDone("removed", arguments[0])
	})
}
