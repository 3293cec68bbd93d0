package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/api"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/gateway/auth"
)

// maxListedNodes bounds the node names in one line of output.
const maxListedNodes = 10

func newSecretCommand() *cobra.Command {
	return newGroupCommand("secret", "Replace the cluster secret or the admin token of a running cluster", newSecretRotateCommand(), newSecretPruneCommand())
}

// addSecretFileFlag adds --secret-file and its environment variable to command.
func addSecretFileFlag(command *cobra.Command, path *string) {
	flags := pflag.NewFlagSet("secret", pflag.ContinueOnError)
	flags.StringVar(path, "secret-file", defaultSecretFile, "file with the cluster secret, which is rewritten (or GITFLEET_SECRET_FILE)")
	command.Flags().AddFlagSet(flags)
	command.PersistentPreRunE = func(*cobra.Command, []string) error { return applyVariables(flags) }
}

func newSecretRotateCommand() *cobra.Command {
	var (
		path             string
		overlap          time.Duration
		isAdminTokenOnly bool
	)
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Add a new secret and admin token to the secret file",
		Long: "Add a new secret and admin token to the secret file. Then copy that file to every node, in any order and without a restart.\n" +
			"The cluster switches to the new keys when every node has them, and refuses the old ones after --overlap.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("overlap") {
				return errors.New("--overlap is required: 720h outlasts every token with the default lifetime, and 0s is for a key that has leaked")
			}
			if overlap < 0 || overlap > auth.MaxLifetime {
				return fmt.Errorf("--overlap is %s: expected 0s to %s", overlap, auth.MaxLifetime)
			}
			kinds := keyring.Kinds
			if isAdminTokenOnly {
				kinds = []string{api.KeyKindAdminToken}
			}
			return rotateKeys(command.OutOrStdout(), path, kinds, overlap)
		},
	}
	addSecretFileFlag(command, &path)
	command.Flags().DurationVar(&overlap, "overlap", 0, "how long the old tokens stay valid after the switch, such as 24h (required)")
	command.Flags().BoolVar(&isAdminTokenOnly, "admin-token-only", false, "replace the admin token, and keep every other token valid")
	return command
}

func rotateKeys(output io.Writer, path string, kinds []string, overlap time.Duration) error {
	keys, err := keyring.ReadFile(path)
	if err != nil {
		return err
	}
	for _, kind := range kinds {
		keys.AddKey(kind, overlap)
	}
	if err := keys.ReplaceFile(path); err != nil {
		return err
	}
	for _, kind := range kinds {
		fmt.Fprintf(output, "added %s key %s\n", kind, keys.GetNewestID(kind))
	}
	fmt.Fprintf(output, "Copy %s to every node. `gitfleet status` shows when the keys are active, and `gitfleet admin-token` prints the new admin token.\n", path)
	return nil
}

func newSecretPruneCommand() *cobra.Command {
	var path string
	var endsOverlap bool
	command := newClientCommand("prune", "Remove the expired keys from the secret file", func(s *session, _ []string) error {
		keys, err := keyring.ReadFile(path)
		if err != nil {
			return err
		}
		cluster, err := s.client.GetCluster(s.ctx)
		if err != nil {
			return err
		}
		for _, kind := range keyring.Kinds {
			if err := checkRotationFinished(cluster, kind, keys.GetNewestID(kind), endsOverlap); err != nil {
				return fmt.Errorf("%s is unchanged: %w", path, err)
			}
			keys[kind] = []keyring.Key{keys.GetNewestKey(kind)}
		}
		if err := keys.ReplaceFile(path); err != nil {
			return err
		}
		s.printProgress("Copy %s to every node.", path)
		return s.printDone("pruned", path)
	})
	addSecretFileFlag(command, &path)
	command.Flags().BoolVar(&endsOverlap, "end-overlap", false, "also remove the keys whose overlap has not ended; each node refuses them once it has the file")
	return command
}

// checkRotationFinished fails unless the key newestID is the only one of kind that the cluster needs.
func checkRotationFinished(cluster *api.Cluster, kind, newestID string, endsOverlap bool) error {
	if !slices.ContainsFunc(cluster.Keys, func(key api.Key) bool { return key.ID == newestID }) {
		return fmt.Errorf("no node has its newest %s key %s", kind, newestID)
	}
	for _, key := range cluster.Keys {
		if key.ID == newestID && key.State != api.KeyActive {
			return fmt.Errorf("its newest %s key %s is %s: expected active", kind, key.ID, describeKey(key))
		}
		if key.Kind == kind && key.State == api.KeyExpiring && !endsOverlap {
			return fmt.Errorf("the %s key %s is %s: wait, or pass --end-overlap", kind, key.ID, describeKey(key))
		}
	}
	return nil
}

func describeKey(key api.Key) string {
	description := key.State
	if key.ExpiresAt != nil {
		description += " at " + key.ExpiresAt.Format(time.RFC3339)
	}
	if count := len(key.MissingNodes); count > 0 {
		description += ", missing on " + strings.Join(key.MissingNodes[:min(count, maxListedNodes)], ",")
		if count > maxListedNodes {
			description += fmt.Sprintf(" and %d more", count-maxListedNodes)
		}
	}
	return description
}

func printKeys(table io.Writer, cluster *api.Cluster) {
	for _, key := range cluster.Keys {
		fmt.Fprintf(table, "%s key\t%s %s\n", strings.ReplaceAll(key.Kind, "_", " "), key.ID, describeKey(key))
	}
	for _, node := range cluster.Nodes {
		if node.SecretFileError != "" {
			fmt.Fprintf(table, "secret file of %s\t%s\n", node.ID, node.SecretFileError)
		}
	}
}
