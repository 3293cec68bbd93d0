package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

func newRepoFindObjectsCommand() *cobra.Command {
	const summary = "List the live and restorable repositories that have one of the objects"
	command := newClientCommand("find-objects NAMESPACE ID...", summary, func(s *session, arguments []string) error {
		result, err := s.client.SearchObjects(s.ctx, arguments[0], arguments[1:])
		if err != nil {
			return err
		}
		if err := s.printResult(result, func(table io.Writer) { printObjectSearch(table, result) }); err != nil {
			return err
		}
		if len(result.Unsearched) > 0 {
			return fmt.Errorf("%d repositories could not be searched; run the command again", len(result.Unsearched))
		}
		return nil
	})
	command.Args = cobra.MinimumNArgs(2)
	return command
}

// formatPurgeTarget returns the arguments with which `repo delete --purge` finds exactly repository.
func formatPurgeTarget(repository api.RepositoryReference) string {
	if repository.Deleted {
		return fmt.Sprintf("%s --id %s (deleted)", repository.Name, repository.ID)
	}
	return repository.Name
}

func printObjectSearch(table io.Writer, result *api.ObjectSearchPage) {
	for _, holder := range result.HolderRepos {
		fmt.Fprintf(table, "holder\t%s\n", formatPurgeTarget(holder))
	}
	for _, name := range result.Unsearched {
		fmt.Fprintf(table, "unsearched\t%s\n", name)
	}
	printSetAsideCopies(table, result.SetAside)
	if len(result.SetAside) > 0 {
		fmt.Fprintln(table, "\nThose copies are not searched. Once they are salvaged, remove set-aside from the data directory of each such node.")
	}
	if len(result.Holders)+len(result.Unsearched)+len(result.SetAside) == 0 {
		fmt.Fprintln(table, "no repository has these objects")
	}
}
