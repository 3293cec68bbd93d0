package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/gateway/auth"
)

func newAdminTokenCommand() *cobra.Command {
	var secretFile string
	command := &cobra.Command{
		Use:   "admin-token",
		Short: "Print the newest admin token of the secret file",
		Args:  cobra.NoArgs, PreRunE: applyEnvironment,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := keyring.ReadFile(secretFile)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), auth.DeriveAdminToken(keys.GetNewestKey(api.KeyKindAdminToken).Secret))
			}
			return err
		},
	}
	command.Flags().StringVar(&secretFile, "secret-file", defaultSecretFile, "file with the cluster secret")
	return command
}
