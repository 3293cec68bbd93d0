package main

import (
	"github.com/spf13/cobra"

	"gitfleet/api"
)

func newRepoLabelCommand() *cobra.Command {
	return newRepositoryCommand("label NAMESPACE/NAME KEY=VALUE", "Set one label and keep the others", func(s *session, name string, arguments []string) error {
		key, value, err := api.ParseLabel(arguments[0])
		if err != nil {
			return err
		}
		return s.printRepository(s.client.SetLabel(s.ctx, name, key, value))
	})
}

func newRepoUnlabelCommand() *cobra.Command {
	return newRepositoryCommand("unlabel NAMESPACE/NAME KEY", "Remove one label and keep the others", func(s *session, name string, arguments []string) error {
		if err := s.client.DeleteLabel(s.ctx, name, arguments[0]); err != nil {
			return err
		}
		return s.printDone("removed", arguments[0])
	})
}
