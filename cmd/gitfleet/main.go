// Command gitfleet runs and administers a clustered Git service.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// version is set by the release script with -ldflags.
var version = "development"

func main() {
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "gitfleet:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "gitfleet",
		Short:         "A clustered Git service for many short-lived repositories",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newWorkerCommand())
	root.AddCommand(newClusterCommand(), newNodeCommand(), newProxyCommand(), newInitCommand(), newAdminTokenCommand(), newSecretCommand())
	root.AddCommand(newRepoCommand(), newRefCommand(), newTokenCommand(), newCredentialCommand(), newBackupCommand(), newSalvageCommand())
	root.AddCommand(newWorkspaceCommand())
	root.AddCommand(newStatusCommand(), newMaintenanceCommand(), newDrainCommand(), newRemoveCommand(), newForceRecoverCommand(), newRecreateShardCommand())
	requireDecimalFlags(root)
	refuseRepeatedFlags(root)
	return root
}
