package main

import "github.com/spf13/cobra"

func newRepoPrewarmCommand() *cobra.Command {
	const summary = "Prepare the depth-1 clones of forks at these commits"
	command := newRepositoryCommand("prewarm NAMESPACE/NAME COMMIT...", summary, func(s *session, name string, commits []string) error {
		return s.client.PrewarmClones(s.ctx, name, commits)
	})
	command.Args = cobra.MinimumNArgs(2)
	return command
}
