package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"gitfleet/client"
)

// session is the state of one client-side subcommand.
type session struct {
	ctx           context.Context
	config        client.Config
	client        *client.Client
	dataDirectory string
	printsJSON    bool
	input         io.Reader
	// output receives the result and diagnostics receives progress, so --json output stays parsable.
	output, diagnostics io.Writer
	// cloneDirectory is the temporary bare clone of an import, or empty.
	cloneDirectory string
}

// newClientCommand returns a subcommand that calls the REST API. usage is its name followed by
// its arguments, with optional ones in brackets.
func newClientCommand(usage, summary string, run func(s *session, arguments []string) error) *cobra.Command {
	s := &session{}
	// Only these flags have variables. A stray GITFLEET_NAMESPACE must not select what is deleted.
	flags := pflag.NewFlagSet("connection", pflag.ContinueOnError)
	command := &cobra.Command{
		Use:         usage,
		Short:       summary,
		Args:        checkArguments,
		Annotations: map[string]string{strictInputAnnotation: "true"},
		PreRunE: func(command *cobra.Command, _ []string) error {
			if err := checkEmptyInput(command.Flags()); err != nil {
				return err
			}
			return applyVariables(flags)
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			s.ctx = cancelOnSignal(command.Context())
			s.input, s.output, s.diagnostics = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
			if err := s.completeConfig(command); err != nil {
				return err
			}
			if s.client, err = client.New(s.config); err != nil {
				return err
			}
			if err := s.resolveNameFlags(command.Flags()); err != nil {
				return err
			}
			return run(s, arguments)
		},
	}
	flags.StringSliceVar(&s.config.URLs, "url", nil, "URLs of nodes, separated by commas (or GITFLEET_URL)")
	flags.StringVar(&s.config.Token, "token", "", "token (or GITFLEET_TOKEN, which other users cannot see in the process list)")
	flags.StringVar(&s.dataDirectory, "data-dir", "gitfleet-data", "directory whose cluster.json supplies a missing URL and token (or GITFLEET_DATA_DIR)")
	flags.DurationVar(&s.config.RetryTimeout, "retry-timeout", 10*time.Second, "how long to retry a request after transient failures (or GITFLEET_RETRY_TIMEOUT)")
	command.Flags().AddFlagSet(flags)
	command.Flags().BoolVar(&s.printsJSON, "json", false, "print the result as JSON")
	return command
}

func checkArguments(command *cobra.Command, arguments []string) error {
	maxCount := len(strings.Fields(command.Use)) - 1
	if len(arguments) > maxCount || len(arguments) < maxCount-strings.Count(command.Use, "[") {
		return fmt.Errorf("usage: %s", command.UseLine())
	}
	return nil
}

// newGroupCommand returns a parent command that rejects unknown subcommands.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}
