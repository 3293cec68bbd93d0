package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/node"
)

func newAdminTokenCommand() *cobra.Command {
	var secretFile string
	command := &cobra.Command{
		Use:   "admin-token",
		Short: "Print the admin token, which is derived from the cluster secret",
		Args:  cobra.NoArgs, PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			secret, err := node.ReadSecret(secretFile)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), auth.DeriveAdminToken(secret))
			}
			return err
		},
	}
	command.Flags().StringVar(&secretFile, "secret-file", defaultSecretFile, "file with the cluster secret")
	return command
}
