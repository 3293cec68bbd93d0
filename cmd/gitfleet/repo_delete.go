package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
)

func newRepoDeleteCommand() *cobra.Command {
	var namespace, id string
	var options client.NamespaceDeletionOptions
	var command *cobra.Command
	command = newClientCommand("delete [NAMESPACE/NAME]", "Delete a repository, or all of a namespace", func(s *session, arguments []string) error {
		if (namespace == "") == (len(arguments) == 0) {
			return errors.New("expected either a repository name or --namespace")
		}
		if command.Flags().Changed("id") && (id == "" || namespace != "") {
			return errors.New("--id needs a repository id, and excludes --namespace")
		}
		if namespace != "" {
			return s.deleteNamespace(strings.TrimSuffix(namespace, "/"), options)
		}
		name, err := s.resolveRepositoryName(arguments[0])
		if err != nil {
			return err
		}
		target := s.client.WithRepositoryID(id)
		deleteRepository := target.DeleteRepository
		if options.Purge {
			deleteRepository = target.PurgeRepository
		}
		if err := deleteRepository(s.ctx, name); err != nil {
			return err
		}
		return s.printDone("deleted", name)
	})
	flags := command.Flags()
	flags.StringVar(&namespace, "namespace", "", "delete every unprotected repository in this namespace")
	flags.StringVar(&id, "id", "", "delete only the repository with this id; with --purge, it can be a deleted one whose name was reused")
	flags.BoolVar(&options.Force, "force", false, "with --namespace, also delete the repositories that are read-only or deny force pushes")
	flags.BoolVar(&options.Purge, "purge", false, "delete without a restore window, and end the window of a deleted repository")
	return command
}

func (s *session) deleteNamespace(namespace string, options client.NamespaceDeletionOptions) error {
	options.OnProgress = func(count int) { s.printProgress("%d repositories deleted so far", count) }
	deletion, err := s.client.DeleteNamespaceWithOptions(s.ctx, namespace, options)
	if err != nil {
		return err
	}
	return s.printResult(deletion, func(table io.Writer) {
		fmt.Fprintf(table, "repositories deleted in %s: %d\n", namespace, deletion.DeletedCount)
		if deletion.SkippedCount > 0 {
			fmt.Fprintf(table, "protected repositories skipped: %d (--force deletes them)\n", deletion.SkippedCount)
		}
	})
}

func newRepoRestoreCommand() *cobra.Command {
	var input api.RestoreRequest
	command := newRepositoryCommand("restore NAMESPACE/NAME", "Restore a deleted or expired repository", func(s *session, name string, _ []string) error {
		return s.printRepository(s.client.RestoreRepository(s.ctx, name, input))
	})
	command.Flags().Var((*ttlSeconds)(&input.TTLSeconds), "ttl", ttlHelp)
	return command
}
