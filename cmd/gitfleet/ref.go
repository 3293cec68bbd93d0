package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"gitfleet/api"
)

func newRefCommand() *cobra.Command {
	return newGroupCommand("ref", "List, create, move and delete refs", newRefListCommand(), newRefSetCommand(), newRefDeleteCommand())
}

func formatRef(ref api.Ref) string { return ref.ID + " " + ref.Name }

func newRefListCommand() *cobra.Command {
	return newRepositoryCommand("list NAMESPACE/NAME", "List the refs of a repository", func(s *session, name string, _ []string) error {
		return printLines(s, s.client.ListRefs(s.ctx, name, ""), formatRef)
	})
}

func newRefSetCommand() *cobra.Command {
	var expectedID string
	command := newRepositoryCommand("set NAMESPACE/NAME REF TARGET", "Create or move a ref such as heads/main or tags/v1", func(s *session, name string, arguments []string) error {
		ref, err := s.client.SetRef(s.ctx, name, arguments[0], api.RefRequest{Target: arguments[1], ExpectedID: expectedID})
		if err != nil {
			return err
		}
		return s.printResult(ref, func(table io.Writer) { fmt.Fprintln(table, formatRef(*ref)) })
	})
	command.Flags().StringVar(&expectedID, "expected-id", "", "the full id that the ref has now; without it, the ref must not exist")
	return command
}

func newRefDeleteCommand() *cobra.Command {
	var expectedID string
	command := newRepositoryCommand("delete NAMESPACE/NAME REF", "Delete a ref such as heads/topic", func(s *session, name string, arguments []string) error {
		if err := s.client.DeleteRef(s.ctx, name, arguments[0], expectedID); err != nil {
			return err
		}
		return s.printDone("deleted", arguments[0])
	})
	command.Flags().StringVar(&expectedID, "expected-id", "", "the full id that the ref has now")
	_ = command.MarkFlagRequired("expected-id") // Fails only for an unknown flag.
	return command
}
