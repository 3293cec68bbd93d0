package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"gitfleet/internal/workspace"
)

func newWorkspaceCommand() *cobra.Command {
	return newGroupCommand("workspace", "Save and restore the uncommitted state of a clone",
		newWorkspaceSaveCommand(), newWorkspaceRestoreCommand())
}

func newWorkspaceSaveCommand() *cobra.Command {
	const summary = "Store this clone's branches, HEAD, index and working tree in refs/workspaces/NAME of origin"
	return newLocalCommand("save NAME", summary, func(s *session, arguments []string) error {
		result, err := workspace.Save(s.ctx, workspace.Options{Name: arguments[0], Environment: os.Environ()})
		if err != nil {
			return err
		}
		return s.printWorkspace("saved", result)
	})
}

func newWorkspaceRestoreCommand() *cobra.Command {
	const summary = "Replace this clone's branches, HEAD, index and working tree by those of a saved workspace"
	var force bool
	command := newLocalCommand("restore NAME", summary, func(s *session, arguments []string) error {
		result, err := workspace.Restore(s.ctx, workspace.Options{Name: arguments[0], Environment: os.Environ()}, force)
		if errors.Is(err, workspace.ErrLocalWork) {
			return fmt.Errorf("%w; pass --force to discard it", err)
		} else if err != nil {
			return err
		}
		return s.printWorkspace("restored", result)
	})
	command.Flags().BoolVar(&force, "force", false, "discard local changes, untracked files and unpushed commits")
	return command
}

func (s *session) printWorkspace(action string, result *workspace.Result) error {
	for _, omission := range result.Omitted {
		s.printProgress("not saved: %s", omission)
	}
	for _, warning := range result.Warnings {
		s.printProgress("warning: %s", warning)
	}
	return s.printResult(result, func(table io.Writer) { fmt.Fprintln(table, action, result.Ref, "at", result.Commit) })
}
